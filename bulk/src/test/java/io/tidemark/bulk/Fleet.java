package io.tidemark.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Bulk nodes on the simulated reference network, and tables to move between them. */
final class Fleet {
  static final long SUBSCRIBER_BITS_PER_SECOND = 200_000_000;
  static final Duration LIMIT = Duration.ofMinutes(3);

  record Table(ChunkId id, Manifest manifest, List<byte[]> chunks) {
    long bytes() {
      return manifest.bytes();
    }

    double wireSeconds() {
      return bytes() * 8.0 / SUBSCRIBER_BITS_PER_SECOND;
    }
  }

  final class Member {
    final SimHost host;
    final Node node;
    BulkSettings settings = BulkSettings.defaults();
    UnaryOperator<Env> tamper = env -> env;
    Bulk bulk;

    Member(String name, Role role, String zone, boolean listens) {
      this(name, role, Node.DEFAULT_REGION, zone, listens);
    }

    Member(String name, Role role, String region, String zone, boolean listens) {
      host = sim.host(name).credentials(role);
      host.linkRate(SUBSCRIBER_BITS_PER_SECOND * (role == Role.SUBSCRIBER ? 1 : 5));
      node = new Node(name, role, region, zone, listens ? host.address() : "", "");
      members.add(this);
      restart();
    }

    Member restart() {
      host.restart();
      bulk = new Bulk(tamper.apply(host.env()), host.disk(), node, settings);
      if (catalog != null) {
        bulk.catalog(catalog);
      }
      return this;
    }

    Member with(BulkSettings other) {
      settings = other;
      return restart();
    }

    Download fetch(Table table) {
      return bulk.fetch(table.id, Chunks.Fetch.TABLE, _ -> true);
    }

    Load load(Table table) {
      return new Load(this, table, fetch(table), table.chunks.size());
    }

    void write(Table table) {
      try (Chunks.Writer writer = bulk.write()) {
        for (int i = 0; i < table.chunks.size(); i++) {
          writer.add(table.manifest.chunks().get(i), table.chunks.get(i));
        }
        assertThat(writer.finish(table.manifest)).isEqualTo(table.id);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Takes a download's chunks as they come, and checks that each is right and comes once. */
  final class Load {
    final Member member;
    final Download download;
    final BitSet taken = new BitSet();
    private final Table table;
    private final int expected;
    private final long startedAt = sim.nanos();
    double seconds = Double.NaN;

    Load(Member member, Table table, Download download, int expected) {
      this.member = member;
      this.table = table;
      this.download = download;
      this.expected = expected;
      take();
      take();
    }

    boolean isDone() {
      return !Double.isNaN(seconds);
    }

    private void take() {
      download
          .next()
          .whenComplete(
              (piece, failure) -> sim.schedule(Duration.ZERO, () -> check(piece, failure)));
    }

    private void check(Optional<Download.Piece> piece, Throwable failure) {
      if (failure != null) {
        throw new AssertionError(member.node.name() + " failed", failure);
      }
      if (piece.isEmpty()) {
        assertThat(taken.cardinality()).isEqualTo(expected);
        seconds = isDone() ? seconds : (sim.nanos() - startedAt) / 1e9;
        return;
      }
      int index = (int) piece.get().chunk().from();
      if (taken.get(index) || !Arrays.equals(piece.get().bytes(), table.chunks.get(index))) {
        throw new AssertionError("chunk " + index + " is wrong or came twice");
      }
      taken.set(index);
      if (member.host.isUp()) {
        take();
      }
    }
  }

  final Simulation sim;
  final List<Member> members = new ArrayList<>();
  private Catalog catalog;

  Fleet(long seed) {
    System.out.println("seed " + seed);
    sim = new Simulation(seed);
  }

  List<Member> add(Role role, int count, int zones) {
    return add(role, count, Node.DEFAULT_REGION, zones);
  }

  List<Member> add(Role role, int count, String region, int zones) {
    int first = all(role).size();
    return IntStream.range(first, first + count)
        .mapToObj(i -> new Member(role.word() + i, role, region, "zone" + i % zones, true))
        .toList();
  }

  /** Adds subscribers that do not listen. */
  List<Member> quietSubscribers(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Member("quiet" + i, Role.SUBSCRIBER, "zone0", false))
        .toList();
  }

  Member subscriber() {
    return add(Role.SUBSCRIBER, 1, 1).getFirst();
  }

  List<Member> all(Role role) {
    return members.stream().filter(member -> member.node.role() == role).toList();
  }

  Table table(int chunks, int chunkBytes) {
    var contents = new ArrayList<byte[]>();
    var entries = new ArrayList<Manifest.Chunk>();
    for (int i = 0; i < chunks; i++) {
      byte[] bytes = new byte[chunkBytes - sim.random().nextInt(chunkBytes / 10 + 1)];
      sim.random().nextBytes(bytes);
      contents.add(bytes);
      entries.add(new Manifest.Chunk(ChunkId.of(bytes), bytes.length, bytes.length, i, i + 1));
    }
    var manifest = new Manifest(null, entries);
    return new Table(ChunkId.of(manifest.toBytes()), manifest, contents);
  }

  /** Puts a new table on every origin, and makes it the only one in the catalog. */
  Table publish(int chunks, int chunkBytes) {
    Table table = table(chunks, chunkBytes);
    for (Member origin : all(Role.ORIGIN)) {
      origin.write(table);
      origin.bulk.retain(Bulk.VERSIONS_OWNER, Set.of(table.id));
    }
    announce(table);
    return table;
  }

  void announce(Table... tables) {
    List<Node> tree =
        members.stream()
            .map(member -> member.node)
            .filter(node -> node.role() != Role.SUBSCRIBER)
            .toList();
    List<Catalog.Version> versions =
        Arrays.stream(tables)
            .map(table ->
                new Catalog.Version(
                    1, new Catalog.Transfer(table.id, 0, 0, table.bytes()), List.of()))
            .toList();
    catalog = new Catalog(new UUID(1, 1), 1, tree, versions, 1, null, 0, 0);
    members.forEach(member -> member.bulk.catalog(catalog));
  }

  void announce(Catalog.Coming coming) {
    catalog = catalog.with(coming);
    members.forEach(member -> member.bulk.catalog(catalog));
  }

  List<Load> load(List<Member> loaders, Table table) {
    return loaders.stream().map(member -> member.load(table)).toList();
  }

  /** Runs until the loads are done, and returns the simulated seconds that the last one took. */
  double finish(List<Load> loads) {
    for (Load load : loads) {
      sim.runUntil(load::isDone, LIMIT);
    }
    return loads.stream().mapToDouble(load -> load.seconds).max().orElseThrow();
  }

  double finish(Load load) {
    return finish(List.of(load));
  }

  void runUntilShare(Load load, double share) {
    sim.runUntil(() -> load.download.progress() >= share, LIMIT);
  }

  /** How many copies of the table one role has sent to another. */
  double copies(Role from, Role to, Table table) {
    return (double) all(from).stream().mapToLong(member -> member.bulk.bytesSent(to)).sum()
        / table.bytes();
  }
}
