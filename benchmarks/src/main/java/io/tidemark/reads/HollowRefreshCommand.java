package io.tidemark.reads;

import com.netflix.hollow.core.index.HollowPrimaryKeyIndex;
import com.netflix.hollow.core.read.HollowBlobInput;
import com.netflix.hollow.core.read.engine.HollowBlobReader;
import com.netflix.hollow.core.read.engine.HollowReadStateEngine;
import com.netflix.hollow.core.write.HollowBlobWriter;
import com.netflix.hollow.core.write.HollowWriteStateEngine;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.row.RowEditor;
import io.tidemark.formats.table.RowSink;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import io.tidemark.formats.table.TableReader;
import io.tidemark.reads.stores.HollowLists;
import io.tidemark.reads.stores.HollowStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Hollow is given every advantage: both ends are warm and share a process and a disk, no changes
 * flow, and the producer writes no snapshot or reverse delta and checks nothing.
 */
@Command(
    name = "hollow-refresh",
    description =
        "Times Hollow's producer and consumer as 1%% and then 10%% of a table's rows gain a tag.")
final class HollowRefreshCommand implements Callable<Integer> {
  /** As many as {@code tidemark publish} reads on. */
  private static final int THREADS = 12;

  @Parameters(description = "The table's files, as `rig table` writes them.")
  private Path table;

  @Option(names = "--opaque", description = "Keep a row's tags as one field, and not as lists.")
  private boolean opaque;

  private final HollowWriteStateEngine producer = new HollowWriteStateEngine();
  private final HollowReadStateEngine consumer = new HollowReadStateEngine();

  @Override
  public Integer call() throws IOException {
    Path blob = Files.createTempFile("hollow", "");
    try {
      addRows(table, producer, opaque, 0);
      try (var out = new BufferedOutputStream(Files.newOutputStream(blob), 1 << 20)) {
        new HollowBlobWriter(producer).writeSnapshot(out);
      }
      try (var in = open(blob)) {
        new HollowBlobReader(consumer).readSnapshot(in);
      }
      new HollowPrimaryKeyIndex(consumer, "Row", "key").listenForDeltaUpdates();
      refresh(0, 1, blob);
      refresh(1, 11, blob);
    } finally {
      Files.delete(blob);
    }
    return 0;
  }

  static HollowBlobInput open(Path blob) throws IOException {
    return HollowBlobInput.serial(new BufferedInputStream(Files.newInputStream(blob), 1 << 20));
  }

  private void refresh(int percentBefore, int percent, Path blob) throws IOException {
    producer.prepareForNextCycle();
    long start = System.nanoTime();
    addRows(table, producer, opaque, percent);
    try (var out = new BufferedOutputStream(Files.newOutputStream(blob), 1 << 20)) {
      new HollowBlobWriter(producer).writeDelta(out);
    }
    long produced = System.nanoTime();
    try (var in = open(blob)) {
      new HollowBlobReader(consumer).applyDelta(in);
    }
    System.out.printf(
        Locale.ROOT,
        "%d%%: producer %.1f s, consumer %.1f s, delta %.1f MB, table %.1f GB%n",
        percent - percentBefore,
        (produced - start) / 1e9,
        (System.nanoTime() - produced) / 1e9,
        Files.size(blob) / 1e6,
        consumer.calcApproxDataSize() / 1e9);
  }

  /** Adds every row, of which this share have the new tag. */
  static void addRows(Path table, HollowWriteStateEngine producer, boolean opaque, int percent)
      throws IOException {
    new TableReader(TableFile.find(List.of(table), null), TableOptions.DEFAULTS)
        .read(THREADS, () -> sink(producer, opaque, percent));
  }

  private static RowSink sink(HollowWriteStateEngine producer, boolean opaque, int percent) {
    BiConsumer<byte[], byte[]> adder =
        opaque ? HollowStore.adder(producer) : HollowLists.adder(producer);
    var editor = new RowEditor();
    return (_, _, row, length) -> {
      var in = new Decoder(row, 0, length);
      byte[] key = in.bytes();
      long hash = Shards.hash(key, 0, key.length) >>> 34;
      if (hash % 100 < percent) {
        editor.load(row, 0, length);
        editor.apply(Change.setTags(key, Tags.of(Map.of("model", Long.toString(hash)))));
        adder.accept(key, Arrays.copyOfRange(editor.array(), in.offset(), editor.length()));
      } else {
        adder.accept(key, Arrays.copyOfRange(row, in.offset(), length));
      }
    };
  }
}
