package io.tidemark.peers;

import io.tidemark.net.Address;
import io.tidemark.rig.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisException;

/**
 * A primary and two replicas that may succeed it in the origins' places, each with a Sentinel, and
 * a replica that is never promoted in each relay's.
 */
final class ValkeyServers {
  private static final String GROUP = "table";
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** About what one change adds to the replication stream. */
  private static final int CHANGE_BYTES = 170;

  private final Setup setup;
  private final List<Place> sentinels;

  ValkeyServers(Setup setup) {
    this.setup = setup;
    sentinels = setup.origins().stream().map(origin -> origin.beside("sentinel", 1)).toList();
  }

  List<Node> here() {
    var nodes = new ArrayList<Node>();
    setup.here(setup.origins()).forEach(place -> nodes.add(new Server(place)));
    setup.here(setup.relays()).forEach(place -> nodes.add(new Server(place)));
    setup.here(sentinels).forEach(place -> nodes.add(new Sentinel(place)));
    return nodes;
  }

  /** As the first Sentinel gives it; empty until that one runs. */
  Optional<Address> primary() {
    try {
      List<String> found =
          ask(sentinels.getFirst(), sentinel -> sentinel.sentinelGetMasterAddrByName(GROUP));
      return Optional.of(new Address(found.get(0), Integer.parseInt(found.get(1))));
    } catch (JedisException _) {
      return Optional.empty();
    }
  }

  static Jedis connect(Address address, Duration timeout) {
    return new Jedis(address.host(), address.port(), (int) timeout.toMillis());
  }

  static <T> T ask(Place place, Function<Jedis, T> question) {
    try (Jedis server = connect(place.address(), PATIENCE)) {
      return question.apply(server);
    }
  }

  /**
   * The command for a server or a leaf. Nothing is saved, not even the copy that it starts from.
   */
  static List<String> server(Path folder, Address address, String settings) throws IOException {
    String common =
        """
        save ""
        repl-diskless-load swapdb
        repl-diskless-sync-delay 0
        repl-timeout 10
        repl-ping-replica-period 1
        """;
    return command("valkey-server", folder, address, common + settings);
  }

  private static List<String> command(String program, Path folder, Address address, String settings)
      throws IOException {
    String common =
        "bind %s\nport %d\ndir \"%s\"\nprotected-mode no\n"
            .formatted(address.host(), address.port(), folder);
    return List.of(
        program, Files.writeString(folder.resolve("valkey.conf"), common + settings).toString());
  }

  static String replicaOf(Address parent) {
    return "replicaof " + parent.host() + " " + parent.port() + "\n";
  }

  private final class Server extends Program {
    Server(Place place) {
      super(setup, place);
    }

    @Override
    List<String> command() throws IOException {
      Address own = place().address();
      Address primary = primary().orElse(setup.origins().getFirst().address());
      // The backlog lets a moved replica resume without a full copy.
      String settings =
          """
          repl-backlog-size %d
          replica-priority %d
          replica-announce-ip %s
          """
              .formatted(
                  setup.retention.toSeconds() * setup.rate * CHANGE_BYTES,
                  place().role().equals(Place.RELAY) ? 0 : 100,
                  own.host());
      return server(folder, own, settings + (own.equals(primary) ? "" : replicaOf(primary)));
    }

    @Override
    public boolean leads() {
      return primary().equals(Optional.of(place().address()));
    }
  }

  private final class Sentinel extends Program {
    Sentinel(Place place) {
      super(setup, place);
    }

    @Override
    List<String> command() throws IOException {
      // It would look for further replicas only every 10 s.
      Place first = setup.origins().getFirst();
      String all = "connected_slaves:" + (2 * Place.ZONES - 1);
      Tasks.await("the replicas", () -> ask(first, Jedis::info).contains(all));
      String settings =
          """
          sentinel announce-ip %2$s
          sentinel monitor %1$s %3$s %4$d 2
          sentinel down-after-milliseconds %1$s %5$d
          sentinel failover-timeout %1$s %6$d
          sentinel parallel-syncs %1$s 1000
          """
              .formatted(
                  GROUP,
                  place().address().host(),
                  first.address().host(),
                  first.address().port(),
                  setup.timeoutMillis(),
                  4 * setup.timeoutMillis());
      return ValkeyServers.command("valkey-sentinel", folder, place().address(), settings);
    }

    /**
     * Sentinel dials a new primary no sooner than one ping period after the old. At the default of
     * a second, it may call the new one down first, and fail over again.
     */
    @Override
    void started(long pid, Recorder trace) {
      String[] words = {"DEBUG", "PING-PERIOD", Integer.toString(setup.timeoutMillis() / 2)};
      Tasks.await(
          place().name(),
          () -> ask(place(), to -> to.sendCommand(Command.SENTINEL, words)) != null);
    }
  }
}
