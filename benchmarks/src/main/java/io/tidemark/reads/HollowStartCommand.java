package io.tidemark.reads;

import com.netflix.hollow.core.index.HollowPrimaryKeyIndex;
import com.netflix.hollow.core.read.engine.HollowBlobReader;
import com.netflix.hollow.core.read.engine.HollowReadStateEngine;
import com.netflix.hollow.core.write.HollowBlobWriter;
import com.netflix.hollow.core.write.HollowWriteStateEngine;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The consumer has no changes to replay, and checks nothing. */
@Command(
    name = "hollow-start",
    description = "Times Hollow's consumer as it loads a snapshot and indexes its keys.")
final class HollowStartCommand implements Callable<Integer> {
  @Parameters(description = "The snapshot's file.")
  private Path snapshot;

  @Option(names = "--from", description = "Only writes the snapshot, from this table's files.")
  private @Nullable Path table;

  @Override
  public Integer call() throws IOException {
    if (table != null) {
      var producer = new HollowWriteStateEngine();
      HollowRefreshCommand.addRows(table, producer, false, 0);
      try (var out = new BufferedOutputStream(Files.newOutputStream(snapshot), 1 << 20)) {
        new HollowBlobWriter(producer).writeSnapshot(out);
      }
      return 0;
    }
    long start = System.nanoTime();
    var consumer = new HollowReadStateEngine();
    try (var in = HollowRefreshCommand.open(snapshot)) {
      new HollowBlobReader(consumer).readSnapshot(in);
    }
    long read = System.nanoTime();
    var _ = new HollowPrimaryKeyIndex(consumer, "Row", "key");
    System.out.printf(
        Locale.ROOT,
        "read %.1f s, index %.1f s, %d MB%n",
        (read - start) / 1e9,
        (System.nanoTime() - read) / 1e9,
        Files.size(snapshot) / 1_000_000);
    return 0;
  }
}
