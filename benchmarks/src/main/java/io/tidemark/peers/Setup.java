package io.tidemark.peers;

import io.tidemark.net.Address;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.roles.ClockClient;
import io.tidemark.rig.workload.Workload;
import io.tidemark.rig.workload.WorkloadOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every machine of a run is told, and the places that follow from it. */
final class Setup {
  private static final List<InetAddress> LOOPBACK = List.of(InetAddress.getLoopbackAddress());

  @Mixin private WorkloadOptions workloadOptions;

  @Option(names = "--readers", description = "Consumers, leaf replicas or subscribers.")
  int readers = 30;

  @Option(names = "--rate", description = "Changes a second.")
  int rate = 2000;

  @Option(names = "--tick", description = "The time between a peer's writes.")
  Duration tick = Duration.ofMillis(5);

  @Option(names = "--pace", description = "Rows that a peer's refresh sends in a second.")
  int pace = 500;

  @Option(names = "--timeout", description = "The silence after which a peer's server is dead.")
  Duration timeout = Duration.ofMillis(500);

  @Option(names = "--relay-timeout", description = "The same for a Valkey leaf's relay.")
  Duration relayTimeout = Duration.ofMillis(80);

  @Option(names = "--from-followers", description = "Kafka's consumers fetch in their own zone.")
  boolean fromFollowers;

  @Option(names = "--compression", description = "Kafka's compression.type.")
  String compression = "zstd";

  @Option(names = "--log-retention", description = "How far behind a reader can resume from.")
  Duration retention = Duration.ofMinutes(15);

  @Option(names = "--here", description = "This machine, as the next four flags name it.")
  private InetAddress here = LOOPBACK.getFirst();

  @Option(names = "--driver", description = "The writer's machine.")
  private InetAddress driverHost = LOOPBACK.getFirst();

  @Option(names = "--origins", split = ",", description = "One machine, or one in each zone.")
  private List<InetAddress> originHosts = LOOPBACK;

  @Option(names = "--relays", split = ",", description = "The same for the relays.")
  private List<InetAddress> relayHosts = LOOPBACK;

  @Option(
      names = "--fleet",
      split = ",",
      description = "The readers' machines, in zones 1, 2, 3, 1 and so on.")
  private List<InetAddress> readerHosts = LOOPBACK;

  @Option(names = "--port-base", description = "The first port; a run takes 40, and one a reader.")
  private int port = 12_000;

  @Option(names = "--out", required = true, description = "A new folder for traces and logs.")
  Path out;

  @Option(names = "--work", required = true, description = "A new folder for the nodes' data.")
  Path work;

  Workload workload() {
    return workloadOptions.workload();
  }

  int timeoutMillis() {
    return (int) timeout.toMillis();
  }

  /** Its port tells the time. */
  Place driver() {
    return places("driver", 1, List.of(driverHost), 30, 1).getFirst();
  }

  List<Place> origins() {
    return places(Place.ORIGIN, Place.ZONES, originHosts, 0, 5);
  }

  List<Place> relays() {
    return places(Place.RELAY, Place.ZONES, relayHosts, 15, 5);
  }

  List<Place> fleet() {
    return places(Trace.SUBSCRIBER, readers, readerHosts, 40, 1);
  }

  private List<Place> places(
      String role, int count, List<InetAddress> hosts, int firstPort, int portsEach) {
    return IntStream.range(0, count)
        .mapToObj(index -> {
          String host = hosts.get(index % hosts.size()).getHostAddress();
          return new Place(role, index, new Address(host, port + firstPort + index * portsEach));
        })
        .toList();
  }

  boolean isHere(Place place) {
    return place.address().host().equals(here.getHostAddress());
  }

  List<Place> here(List<Place> places) {
    return places.stream().filter(this::isHere).toList();
  }

  /** Whether the driver and the readers share this machine. */
  boolean alone() {
    return isHere(driver()) && fleet().stream().allMatch(this::isHere);
  }

  /** Starts a trace, which the report can put on the driver's clock. */
  Recorder trace(String role, String name) {
    try {
      var recorder = new Recorder(out, role, name);
      if (!isHere(driver())) {
        ClockClient.follow(driver().address(), recorder::add);
      }
      return recorder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
