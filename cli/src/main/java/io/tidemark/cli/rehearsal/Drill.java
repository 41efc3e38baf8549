package io.tidemark.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.net.SystemClock;
import io.tidemark.store.ImageChunk;
import io.tidemark.store.ImageNames;
import io.tidemark.store.ImageWriter;
import io.tidemark.store.Prepared;
import io.tidemark.store.Replay;
import io.tidemark.store.Scan;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a table through what a host does at its start: it loads a snapshot or an image, and replays
 * a log. The JVM notes which code is hot and how it runs, so later ones compile it without first
 * running it slowly to find out. See journal/starting-a-host.md.
 */
final class Drill {
  private static final int ROWS = 30_000;
  private static final int NAMES = 8000;
  private static final int BATCHES = 150;
  private static final int CHANGES_A_BATCH = 200;
  private static final int PIECE = 150;

  private final SplittableRandom random = new SplittableRandom(1);
  private final int mostTags;

  Drill(int mostTags) {
    this.mostTags = mostTags;
  }

  void run() {
    Table source = newTable();
    Stage empty = source.stage(1, 0);
    empty.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
    empty.switchOver();
    for (int first = 0; first < ROWS; first += CHANGES_A_BATCH) {
      IntStream rows = IntStream.range(first, first + CHANGES_A_BATCH);
      source.apply(rows.mapToObj(row -> Change.put(key(row), tags(mostTags))).toList(), first + 1);
    }
    List<Batch> log = Stream.generate(this::batch).limit(BATCHES).toList();
    loadSnapshot(source, log);
    loadImage(source, log);
    source.close();
  }

  private static Table newTable() {
    return new Table(TableSettings.defaults(), SystemClock.INSTANCE);
  }

  private static void loadSnapshot(Table source, List<Batch> log) {
    Table table = newTable();
    try (Scan scan = source.scan()) {
      load(
          table,
          scan::next,
          bytes -> table.plan(table.prepare(PackedChunk.open(bytes, new Encoder()), new Encoder())),
          log);
    }
  }

  private static void loadImage(Table source, List<Batch> log) {
    Table table = newTable();
    try (Scan scan = source.scan()) {
      var writer = new ImageWriter(scan);
      var chunks =
          new ArrayDeque<>(Stream.generate(writer::next).takeWhile(Objects::nonNull).toList());
      table.adopt(ImageNames.open(writer.names().pack()));
      load(table, chunks::poll, ImageChunk::new, log);
    }
  }

  private static void load(
      Table table,
      Supplier<@Nullable UnpackedChunk> chunks,
      Function<byte[], Prepared> opener,
      List<Batch> log) {
    Stage stage = table.stage(1, 0);
    for (UnpackedChunk chunk; (chunk = chunks.get()) != null; stage.linkCopies()) {
      stage.startReplacing(opener.apply(chunk.pack()), _ -> true);
      while (stage.fill(PIECE)) {}
      Optional.ofNullable(stage.nextTask()).ifPresent(Runnable::run);
    }
    stage.seal();
    Replay replay = stage.startReplay();
    replay.add(replay.sort(log.stream().map(BatchIndex::of).toList()));
    replay.endAt(1);
    while (!replay.isLinked()) {
      Optional.ofNullable(replay.nextTask(1)).ifPresent(Runnable::run);
      replay.work(PIECE);
    }
    while (!replay.finish(PIECE)) {}
    stage.switchOver();
    table.close();
  }

  private Batch batch() {
    List<Change> changes = Stream.generate(this::change).limit(CHANGES_A_BATCH).toList();
    return Batch.of(0, Batch.FIRST_CHAIN, 0, List.of(Write.of(changes)));
  }

  /** A few keys are far busier than the rest. */
  private Change change() {
    byte[] key = key((int) Math.pow(ROWS, random.nextDouble()));
    return switch (random.nextInt(20)) {
      case 0 -> random.nextBoolean() ? Change.put(key, tags(mostTags)) : Change.delete(key);
      case 1, 2 -> Change.removeTags(key, List.of(name().getBytes(UTF_8)));
      case 3, 4, 5, 6, 7 -> Change.increment(key, "seen".getBytes(UTF_8), 1);
      default -> Change.setTags(key, tags(Math.min(mostTags, 5)));
    };
  }

  private static byte[] key(int row) {
    return Long.toHexString(row * 0x9E3779B97F4A7C15L).getBytes(UTF_8);
  }

  private String name() {
    return "segment." + random.nextInt(NAMES);
  }

  private Tags tags(int most) {
    var tags = new HashMap<String, String>();
    for (int left = 1 + random.nextInt(most); left > 0; left--) {
      int number = 1_800_000_000 + random.nextInt(2_000_000);
      tags.put(name(), Integer.toString(number, random.nextInt(200) == 0 ? 36 : 10));
    }
    return Tags.of(tags);
  }
}
