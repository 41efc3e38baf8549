package io.tidemark.reads;

import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.core.version.Footprint;
import io.tidemark.core.version.Manifest;
import io.tidemark.net.SystemClock;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.WorkloadOptions;
import io.tidemark.store.Scan;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "sizes",
    description = "A table's size on the wire, in memory, and through a rewrite of every row.")
final class SizesCommand implements Runnable {
  @Mixin private WorkloadOptions options;

  @Override
  public void run() {
    var data = new Dataset(options.workload());
    var packed = new ArrayList<byte[]>();
    var lines = new ArrayList<Manifest.Chunk>();
    long raw = 0;
    long canonicalWire = 0;
    long packNanos = 0;
    // A table cuts the chunks, so that they are as large as a snapshot's.
    try (Table table = newTable()) {
      load(table, data.snapshot());
      try (Scan scan = table.scan()) {
        for (RowChunk chunk; (chunk = scan.next()) != null; ) {
          raw += rawBytes(chunk);
          var plain = new Encoder();
          Compression.pack(chunk.entries(), chunk.length(), plain);
          canonicalWire += plain.length();
          packNanos -= cpuNanos();
          packed.add(chunk.pack());
          packNanos += cpuNanos();
          lines.add(chunk.describe(packed.getLast()));
        }
      }
    }
    try (Table table = newTable()) {
      long loadNanos = -cpuNanos();
      Stage stage = table.stage(1, 0);
      var entries = new Encoder();
      var rows = new Encoder();
      for (byte[] chunk : packed) {
        stage.startReplacing(table.prepare(PackedChunk.open(chunk, entries), rows));
        stage.fill(Integer.MAX_VALUE);
      }
      stage.switchOver();
      loadNanos += cpuNanos();
      long wire = packed.stream().mapToLong(chunk -> chunk.length).sum();
      packed.clear();
      long memory = table.memoryBytes();
      int names = table.names();
      long compact = lines.stream().mapToLong(Manifest.Chunk::rawBytes).sum();
      long peak = load(table, data.rebuilt(new Churn(1, 1, true)));
      while (table.work(1000)) {}
      System.out.printf(
          Locale.ROOT,
          "raw %,d MB. x raw: wire %.3f (canonical rows %.3f)  memory %.3f (forecast %.3f)  in a rewrite %.3f  after it %.3f. %,d names. CPU s/GB: pack %.2f  load %.2f%n",
          raw / 1_000_000,
          (double) wire / raw,
          (double) canonicalWire / raw,
          (double) memory / raw,
          (double) Footprint.memoryBytes(table.rows(), compact) / raw,
          (double) peak / raw,
          (double) table.memoryBytes() / raw,
          names,
          (double) packNanos / raw,
          (double) loadNanos / raw);
    }
  }

  private static Table newTable() {
    return new Table(TableSettings.defaults(), SystemClock.INSTANCE);
  }

  /** Loads the next version, and returns the memory just before the switch. */
  private static long load(Table table, Iterator<RowChunk> chunks) {
    Stage stage = table.stage(table.version() + 1, 0);
    chunks.forEachRemaining(stage::replace);
    long peak = table.memoryBytes();
    stage.switchOver();
    return peak;
  }

  static long rawBytes(RowChunk chunk) {
    long bytes = 0;
    var tag = new TagCursor();
    for (var at = chunk.cursor(); at.next(); ) {
      bytes += at.keyLength();
      for (tag.reset(chunk.entries(), at.tagsOffset(), at.tagsLength()); tag.next(); ) {
        bytes += tag.nameLength() + tag.valueLength();
      }
    }
    return bytes;
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
