package io.tidemark.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.Point;
import io.tidemark.core.Role;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.simkit.SimHost;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Stands in for the origins: versions as plain maps that follow one log, stored as chains. */
final class Versions {
  final WholeLog feed = new WholeLog();
  List<String> features = Features.supported();

  /** Into how many chunks it cuts what it stores. */
  int chunksEach = 1;

  /** Whether the origins are heard. */
  boolean ticking = true;

  final Env env;
  final Chunks chunks;
  private final RandomGenerator random;
  private final NavigableMap<Long, Map<String, Map<String, String>>> rows = new TreeMap<>();
  private final NavigableMap<Long, Version> published = new TreeMap<>();

  Versions(SimHost store, RandomGenerator random) {
    this.random = random;
    var self = new Node("s", Role.SUBSCRIBER, "z", "", "");
    env = store.env();
    chunks = new Bulk(env, store.disk().folder("chunks"), self, BulkSettings.defaults());
    var first = new TreeMap<String, Map<String, String>>();
    for (int i = 0; i < 200; i++) {
      first.put(key(), tags());
    }
    rows.put(1L, first);
    list(new Version(1, store(1, 0), List.of()));
    env.every(ofMillis(100), this::tick);
  }

  private void tick() {
    if (ticking) {
      feed.tick = new Tick(feed.head(), feed.chain(), env.clock().nanos());
    }
  }

  private String key() {
    return "k" + random.nextInt(200);
  }

  private Map<String, String> tags() {
    var tags = new TreeMap<String, String>();
    for (int i = random.nextInt(30) == 0 ? 40 : random.nextInt(6); i > 0; i--) {
      tags.put("t" + random.nextInt(40), ("" + random.nextInt(100)).repeat(i > 6 ? 3000 : 1));
    }
    return tags;
  }

  /** Saves some batches of every kind of change. */
  void write() {
    for (int batch = 0; batch < 20; batch++) {
      append(
          Change.increment(key(), "n", 1),
          Change.increment(key(), "n", 1),
          Change.setTags(key(), tags()),
          Change.removeTags(key(), "t" + random.nextInt(40)),
          random.nextBoolean() ? Change.put(key(), tags()) : Change.delete(key()));
    }
    agree();
  }

  void save(Change... changes) {
    append(changes);
    agree();
  }

  private void append(Change... changes) {
    feed.save(List.of(changes));
    rows.values().forEach(table -> List.of(changes).forEach(change -> apply(change, table)));
  }

  private static void apply(Change change, Map<String, Map<String, String>> table) {
    String key = new String(change.key(), UTF_8);
    var row = new TreeMap<>(table.getOrDefault(key, Map.of()));
    switch (change.op()) {
      case PUT -> table.put(key, change.tags().toMap());
      case DELETE, ERASE -> table.remove(key);
      case SET_TAGS -> {
        row.putAll(change.tags().toMap());
        table.put(key, row);
      }
      case REMOVE_TAGS -> {
        row.keySet().removeAll(change.tags().toMap().keySet());
        table.replace(key, row);
      }
      case INCREMENT -> {
        row.put("n", "" + (Long.parseLong(row.getOrDefault("n", "0")) + change.by()));
        table.put(key, row);
      }
      default -> throw new IllegalArgumentException(change.op().name());
    }
  }

  /** Publishes a build that changes some rows of the latest version, by its delta alone. */
  Version publish() {
    return publish(table -> {
      for (int i = 0; i < 60; i++) {
        table.put(key(), tags());
        table.computeIfPresent(key(), (_, row) -> random.nextInt(6) == 0 ? null : row);
      }
    });
  }

  Version publish(Consumer<Map<String, Map<String, String>>> build) {
    Version base = latest();
    var next = new TreeMap<>(rows.get(base.number()));
    build.accept(next);
    rows.put(base.number() + 1, next);
    Transfer delta = store(base.number() + 1, base.number());
    return list(
        new Version(base.number() + 1, base.chain().plus(delta), List.of(delta), Point.NONE, 0));
  }

  /** Publishes an earlier version again: its chain, and a delta with no rows. */
  Version rollBack(long to) {
    long number = latest().number() + 1;
    rows.put(number, new TreeMap<>(rows.get(to)));
    VersionChain chain = published.get(to).chain().plus(store(number, to));
    return list(new Version(number, chain, List.of(), Point.NONE, to));
  }

  /** Gives the latest version a snapshot of its own, and drops its deltas. */
  Version cutSnapshot() {
    Version last = latest();
    var chain = new VersionChain(store(last.number(), 0));
    return list(new Version(last.number(), chain, List.of(), Point.NONE, last.restores()));
  }

  Version latest() {
    return published.lastEntry().getValue();
  }

  private Version list(Version version) {
    published.put(version.number(), version);
    feed.catalog =
        new Catalog(
                WholeLog.ID,
                feed.catalog.revision() + 1,
                List.of(),
                List.of(version),
                version.number(),
                null,
                0,
                0)
            .withFeatures(features);
    agree();
    return version;
  }

  private void agree() {
    feed.agreed =
        Stream.concat(
                feed.agreed.stream().filter(earlier -> earlier.position() < feed.head()),
                rows.keySet().stream()
                    .map(number -> new StateDigest(number, feed.head(), digest(number))))
            .toList();
  }

  Map<String, Map<String, String>> rows(long version) {
    return rows.get(version);
  }

  /** A version's size now, with no digests. */
  ShardDigests size(long version) {
    long rowBytes = encoded(version).mapToLong(row -> row.length).sum();
    return new ShardDigests(version, feed.head(), List.of(), rows.get(version).size(), rowBytes);
  }

  Digest digest(long version) {
    return encoded(version)
        .map(row -> Digest.ofRow(row, 0, row.length))
        .reduce(Digest.ZERO, Digest::plus);
  }

  private Stream<byte[]> encoded(long version) {
    return rows.get(version).entrySet().stream().map(row -> encode(row.getKey(), row.getValue()));
  }

  private static byte[] encode(String key, Map<String, String> tags) {
    return new Encoder().string(key).raw(Tags.of(tags).encoded()).toBytes();
  }

  private Transfer store(long version, long base) {
    long rowBytes = encoded(version).mapToLong(row -> row.length).sum();
    var to =
        new Manifest.Table(
            WholeLog.ID,
            version,
            base,
            feed.head(),
            feed.chain(),
            digest(version),
            rows.get(version).size(),
            rowBytes);
    try (Chunks.Writer writer = chunks.write()) {
      var added = new ArrayList<Manifest.Chunk>();
      for (int shard = 0; shard < Shards.COUNT; shard += Shards.COUNT / chunksEach) {
        added.add(
            writer.add(difference(rows.getOrDefault(base, Map.of()), rows.get(version), shard)));
      }
      var manifest = new Manifest(to, added);
      ChunkId id = writer.finish(manifest);
      chunks.retain(id.toString(), Set.of(id));
      return new Transfer(id, base, feed.head(), manifest.bytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RowChunk difference(
      Map<String, Map<String, String>> from, Map<String, Map<String, String>> to, int firstShard) {
    int endShard = firstShard + Shards.COUNT / chunksEach;
    var keys =
        new TreeSet<>(
            Comparator.<String>comparingInt(key -> Shards.of(key.getBytes(UTF_8)))
                .thenComparing(key -> key));
    for (String key : Stream.concat(from.keySet().stream(), to.keySet().stream()).toList()) {
      int shard = Shards.of(key.getBytes(UTF_8));
      if (shard >= firstShard && shard < endShard) {
        keys.add(key);
      }
    }
    var out = new Encoder();
    for (String key : keys) {
      Map<String, String> was = from.get(key);
      Map<String, String> now = to.get(key);
      if (now == null) {
        RowChunk.addTombstone(out, key.getBytes(UTF_8));
      } else if (was == null || (!now.equals(was) && random.nextInt(3) == 0)) {
        byte[] row = encode(key, now);
        RowChunk.addRow(out, row, 0, row.length);
      } else if (!now.equals(was)) {
        var set = new TreeMap<>(now);
        set.entrySet().removeAll(was.entrySet());
        var removed = new TreeMap<>(was);
        removed.keySet().removeAll(now.keySet());
        removed.replaceAll((_, _) -> "");
        RowChunk.addEdit(out, encode(key, set), Tags.of(removed).encoded());
      }
    }
    return new RowChunk(firstShard, endShard, out.toBytes());
  }

  /** Requires that the table shows exactly this version, row by row. */
  void assertShows(Table table, long version) {
    try (TableView view = table.newView().open()) {
      assertThat(view.version()).isEqualTo(version);
      assertThat(view.position()).isEqualTo(feed.head());
      assertThat(view.rows()).isEqualTo(rows.get(version).size());
      rows.get(version)
          .forEach((key, tags) ->
              assertThat(view.get(key.getBytes(UTF_8)).tags().toMap()).isEqualTo(tags));
    }
  }
}
