package io.tidemark.rig.harder;

import io.tidemark.net.Address;
import io.tidemark.rig.cluster.Host;
import io.tidemark.rig.cluster.Jvms;
import io.tidemark.rig.fleet.Cores;
import io.tidemark.rig.fleet.Layout;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.fleet.Member.Place;
import io.tidemark.rig.fleet.Part;
import io.tidemark.rig.roles.HeldTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that say which nodes there are and where they run. */
final class Plan {
  static final List<String> REGIONS = List.of("r1", "r2", "r3");

  /** That of the writers and the preferred leaders. */
  static final String HOME = REGIONS.getFirst();

  /** The relay that dies during the rewrite. It carries the stream into a far region. */
  static final String DOOMED_RELAY = "r2-relay-1";

  /** The table server that dies while the rewrite is built, for good. */
  static final String DOOMED_SERVER = "r2-server-1";

  /** How long the relays, and then the leader's region, stay lost. */
  static final Duration OUTAGE = Duration.ofSeconds(20);

  static final int CLOCK_PORT = 7500;

  private static final int FIRST_PORT = 8000;
  private static final int ONE_COLD_IN = 5;

  @Mixin Tables tables;

  @Option(
      names = "--origins",
      split = ",",
      paramLabel = "MACHINE",
      description = "The machine of each origin. Each list goes round the three regions.")
  private List<String> origins = List.of();

  @Option(
      names = "--relays",
      split = ",",
      paramLabel = "MACHINE",
      description = "That of each relay.")
  private List<String> relays = List.of();

  @Option(
      names = "--table-servers",
      split = ",",
      paramLabel = "MACHINE",
      description = "That of each table server, for --placed.")
  private List<String> servers = List.of();

  @Option(
      names = "--uploaders",
      split = ",",
      paramLabel = "MACHINE",
      description = "Those that each write and publish a part of the placed tables.")
  List<String> uploaders = List.of();

  @Option(names = "--server-dies-after", description = "From the start of the rewrite's upload.")
  Duration serverDiesAfter = Duration.ofSeconds(30);

  @Option(
      names = "--fleet",
      split = ",",
      paramLabel = "MACHINE",
      description = "Those that share the hosts: a multiple of three.")
  private List<String> fleet = List.of();

  @Option(
      names = "--driver",
      paramLabel = "MACHINE",
      description = "That of the writers and the pipeline, in the first region.")
  String driver = "";

  @Option(names = "--hosts", description = "How many hosts hold the tables.")
  int hosts = 15;

  @Option(
      names = "--agent-every",
      description =
          "One host in so many is an agent with an attached reader. The rest embed, and with 0 all do.")
  private int agentEvery = 3;

  @Option(names = "--may-lose", description = "Go on after 30 s without up to this many hosts.")
  int mayLose;

  @Option(names = "--steady", description = "The calm time before each fault and after the last.")
  Duration steady = Duration.ofSeconds(30);

  @Option(names = "--patience", description = "How long any one step may take.")
  Duration patience = Duration.ofMinutes(10);

  @Option(
      names = "--pki",
      description =
          "For TLS: what `tidemark credentials --shared origin relay table-server subscriber driver=admin+write+publish+read` wrote.")
  private @Nullable Path pki;

  @Option(names = "--one-clock", description = "The machines are only namespaces of one.")
  private boolean oneClock;

  @Option(names = "--crowded", description = "Give hosts small heaps, and no optimising compiler.")
  private boolean crowded;

  @Option(names = "--origin-flag", description = "One more flag for each origin. Repeatable.")
  private List<String> originFlags = List.of();

  @Option(
      names = "--subscriber-flag",
      description = "One more for each `rig subscriber`. Repeatable.")
  private List<String> subscriberFlags = List.of();

  static boolean isIn(String region, String node) {
    return node.startsWith(region + "-");
  }

  /** Throws if the machines make no cluster, or this one has no part in it. */
  void validate(String machine) {
    int regions = REGIONS.size();
    if (origins.size() < regions
        || relays.size() < regions
        || hosts < regions
        || agentEvery < 0
        || fleet.isEmpty()
        || fleet.size() % regions != 0
        || driver.isEmpty()) {
      throw new IllegalArgumentException(
          "give a --driver, three or more --origins, --relays and --hosts, and a --fleet of 3, 6, 9... machines");
    }
    if (tables.placed && (servers.size() < regions || uploaders.isEmpty())) {
      throw new IllegalArgumentException(
          "--placed needs three or more --table-servers, and --uploaders");
    }
    if (Stream.of(origins, relays, servers, uploaders, fleet, List.of(driver))
        .noneMatch(it -> it.contains(machine))) {
      throw new IllegalArgumentException(machine + " is in no list of machines");
    }
    if (pki != null && !Files.isDirectory(pki)) {
      throw new IllegalArgumentException(pki + " must hold the same credentials on every machine");
    }
  }

  Layout layout(Path out, Path work, Path shared) {
    List<String> hostJvm = crowded ? Jvms.flags("subscriber", "crowded") : Jvms.flags("subscriber");
    var readerFlags = new ArrayList<>(subscriberFlags);
    if (!oneClock) {
      readerFlags.add("--clock=" + clock());
    }
    return new Layout(
        Map.of(),
        1,
        pki == null ? null : pki.toAbsolutePath(),
        tables.all().getFirst().workload(),
        out,
        work,
        work,
        shared,
        Map.of(Kind.ORIGIN, originFlags, Kind.EMBEDDED, readerFlags),
        Map.of(
            Kind.ORIGIN,
            Jvms.flags("origin"),
            Kind.RELAY,
            Jvms.flags("relay"),
            Kind.TABLE_SERVER,
            Jvms.flags("table-server"),
            Kind.SIDECAR,
            hostJvm,
            Kind.EMBEDDED,
            hostJvm),
        Cores.SHARED);
  }

  Part partOf(String machine, Layout layout) {
    List<Place> all = places(layout);
    return new Part(on(machine, all), all.subList(0, origins.size()), oneClock ? null : clock());
  }

  /** Those of all machines, the origins first. */
  List<Place> places(Layout layout) {
    var all = new ArrayList<Place>();
    for (int i = 0; i < origins.size(); i++) {
      all.add(place(Kind.ORIGIN, name("origin", i), origins.get(i), List.of(), all, layout));
    }
    for (int i = 0; i < relays.size(); i++) {
      all.add(place(Kind.RELAY, name("relay", i), relays.get(i), List.of(), all, layout));
    }
    for (int i = 0; i < servers.size(); i++) {
      all.add(place(Kind.TABLE_SERVER, name("server", i), servers.get(i), List.of(), all, layout));
    }
    for (int i = 0; i < hosts; i++) {
      int inRegion = i / REGIONS.size();
      Kind kind = agentEvery > 0 && inRegion % agentEvery == 0 ? Kind.SIDECAR : Kind.EMBEDDED;
      all.add(
          place(
              kind,
              name("host", i),
              fleet.get(i % fleet.size()),
              tables.heldBy(i % REGIONS.size(), inRegion),
              all,
              layout));
    }
    return all;
  }

  /** The names of the hosts that start cold during the rewrite. */
  List<String> coldHosts() {
    return IntStream.range(0, hosts)
        .filter(i -> i % ONE_COLD_IN == 0)
        .mapToObj(i -> name("host", i))
        .toList();
  }

  private Address clock() {
    return new Address(driver, CLOCK_PORT);
  }

  private static String name(String role, int index) {
    return REGIONS.get(index % REGIONS.size()) + "-" + role + "-" + (index / REGIONS.size() + 1);
  }

  /** Each region is one zone. */
  private static Place place(
      Kind kind,
      String name,
      String machine,
      List<HeldTable> held,
      List<Place> earlier,
      Layout layout) {
    String region = name.substring(0, name.indexOf('-'));
    var flags = new ArrayList<>(List.of("--region=" + region));
    if (kind == Kind.ORIGIN && region.equals(HOME)) {
      flags.add("--preferred-leader");
    }
    var host = new Host(machine, null, true, FIRST_PORT + 3 * on(machine, earlier).size());
    return new Place(kind, name, region, host, layout.dataFolder(kind, name), flags, held);
  }

  private static List<Place> on(String machine, List<Place> places) {
    return places.stream().filter(place -> place.host().address().equals(machine)).toList();
  }
}
