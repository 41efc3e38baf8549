package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.fleet.Invitation;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionState;
import io.tidemark.core.version.VersionStates;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;

/** Random values of core's types, leaning towards the edges of their encodings. */
final class Samples {
  private static final long[] EDGES = {
    0, 1, -1, 127, 128, 16_383, 16_384, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };
  private static final List<String> VALUES =
      List.of(
          "",
          "0",
          "-0",
          "+7",
          "007",
          "-",
          "+",
          " 1",
          "1.0",
          "1e3",
          "\u0663",
          "9223372036854775807",
          "9223372036854775808",
          "-9223372036854775808",
          "-9223372036854775809");

  final SplittableRandom random;

  /** Takes a new seed each run, unless {@code -Dseed} replays one. */
  Samples() {
    long seed = Long.getLong("seed", System.nanoTime());
    System.out.println("-Dseed=" + seed);
    random = new SplittableRandom(seed);
  }

  long anyLong() {
    return random.nextBoolean()
        ? EDGES[random.nextInt(EDGES.length)]
        : random.nextLong() >> random.nextInt(64);
  }

  long position() {
    return random.nextLong(1L << random.nextInt(1, 50));
  }

  byte[] bytes(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Few enough to collide, with prefixes of each other and bytes on both sides of the sign bit. */
  byte[] name() {
    var name = new byte[random.nextInt(20) == 0 ? 127 + random.nextInt(2) : random.nextInt(3)];
    for (int i = 0; i < Math.min(2, name.length); i++) {
      name[i] = new byte[] {0, 0x7F, (byte) 0x80}[random.nextInt(3)];
    }
    return name;
  }

  byte[] value() {
    return switch (random.nextInt(4)) {
      case 0 -> bytes(random.nextInt(20) == 0 ? random.nextInt(3000) : random.nextInt(12));
      case 1 -> VALUES.get(random.nextInt(VALUES.size())).getBytes(UTF_8);
      default -> Long.toString(anyLong()).getBytes(UTF_8);
    };
  }

  Tags tags() {
    var tags = new Tags.Builder();
    for (int i = random.nextInt(6); i > 0; i--) {
      tags.put(name(), value());
    }
    return tags.build();
  }

  Change change(byte[] key) {
    return switch (random.nextInt(10)) {
      case 0 -> Change.put(key, tags());
      case 1 -> key.length % 2 == 0 ? Change.delete(key) : Change.erase(key);
      case 2, 3, 4 -> Change.setTags(key, tags());
      case 5, 6 -> Change.removeTags(key, list(this::name));
      default -> Change.increment(key, name(), anyLong());
    };
  }

  Write write() {
    List<Change> changes = list(() -> change(name()));
    return random.nextBoolean()
        ? Write.of(changes)
        : new Write(changes, "feed" + text(), changes.stream().map(_ -> anyLong()).toList());
  }

  Batch batch() {
    var writes = new ArrayList<>(list(this::write));
    writes.add(
        Write.of(List.of(Change.put("k", Map.of("v", "packs well ".repeat(random.nextInt(200)))))));
    return Batch.of(position(), anyLong(), position(), writes);
  }

  RowChunk chunk() {
    var entries = new Encoder();
    for (int i = random.nextInt(30); i > 0; i--) {
      byte[] row = new Encoder().bytes(name()).raw(tags().encoded()).toBytes();
      switch (random.nextInt(3)) {
        case 0 -> RowChunk.addRow(entries, row, 0, row.length);
        case 1 -> RowChunk.addTombstone(entries, name());
        default ->
            RowChunk.addEdit(
                entries, row, Change.removeTags(name(), list(this::name)).tags().encoded());
      }
    }
    int first = random.nextInt(Shards.COUNT);
    return new RowChunk(first, random.nextInt(first, Shards.COUNT) + 1, entries.toBytes());
  }

  Manifest manifest() {
    var table =
        new Manifest.Table(
            uuid(),
            position(),
            position(),
            position(),
            anyLong(),
            digest(),
            position(),
            position());
    return new Manifest(
        random.nextBoolean() ? table : null,
        list(() ->
            new Manifest.Chunk(
                chunkId(),
                random.nextInt(1 << 28),
                random.nextInt(1 << 28),
                position(),
                position())));
  }

  Catalog catalog() {
    var rollout =
        new Catalog.Rollout(
            position(), list(this::text), random.nextInt(1_000_001) / 1e6, random.nextInt(101));
    return new Catalog(
            uuid(),
            position(),
            list(this::node),
            list(() ->
                new Catalog.Version(
                    position(),
                    random.nextBoolean() ? transfer() : null,
                    list(this::transfer),
                    point())),
            position(),
            random.nextBoolean() ? rollout : null,
            position(),
            random.nextDouble(),
            versionStates())
        .at(
            history(),
            new Invitation(
                point(),
                list(this::uuid),
                list(this::anyLong),
                new HeldState(uuid(), history(), 3, 7)));
  }

  private VersionStates versionStates() {
    VersionStates states = VersionStates.NONE;
    for (long first : list(() -> random.nextLong(1, 1000))) {
      states = states.then(first, first + random.nextInt(3), pick(VersionState.values()));
    }
    return states;
  }

  Point point() {
    return new Point(anyLong(), position());
  }

  EpochHistory history() {
    return new EpochHistory(
        list(() -> new Epoch(anyLong(), position(), position())),
        random.nextBoolean(),
        position(),
        position());
  }

  Health health() {
    return new Health(
        pick(Health.State.values()),
        random.nextBoolean() ? uuid() : null,
        position() - 1,
        position() - 1,
        position() - 1,
        position() - 1,
        random.nextBoolean(),
        position() - 1,
        position() - 1,
        text(),
        Health.NONE,
        position() - 1,
        random.nextBoolean(),
        pick(Problem.Kind.values()).of(text()),
        history(),
        point(),
        random.nextBoolean() ? new MemoryUse(position(), position()) : null,
        anyLong(),
        position() - 1);
  }

  Digest digest() {
    return new Digest(anyLong(), anyLong());
  }

  private Catalog.Transfer transfer() {
    return new Catalog.Transfer(chunkId(), position(), position(), position());
  }

  private Node node() {
    String region = random.nextBoolean() ? Node.DEFAULT_REGION : "r" + text();
    return new Node("n" + text(), pick(Role.values()), region, "z" + text(), text(), text());
  }

  private ChunkId chunkId() {
    return ChunkId.of(bytes(4));
  }

  private UUID uuid() {
    return new UUID(anyLong(), anyLong());
  }

  private String text() {
    return pick(new String[] {"", "relay-1", "\u00e9\ud83c\udf0a", "\0\n"});
  }

  private <T> T pick(T[] values) {
    return values[random.nextInt(values.length)];
  }

  <T> List<T> list(Supplier<T> item) {
    var items = new ArrayList<T>();
    for (int i = random.nextInt(4); i > 0; i--) {
      items.add(item.get());
    }
    return items;
  }
}
