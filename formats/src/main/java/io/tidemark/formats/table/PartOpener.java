package io.tidemark.formats.table;

import dev.hardwood.HardwoodContext;
import io.tidemark.formats.FormatException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Opens the files of one table, and owns what they share until all have been read. */
final class PartOpener implements Closeable {
  private final TableOptions options;
  private final int threads;
  private final LongConsumer progress;
  private final ConcurrentLinkedQueue<Path> unpacked = new ConcurrentLinkedQueue<>();
  private @Nullable HardwoodContext parquet;

  PartOpener(TableOptions options, int threads, LongConsumer progress) {
    this.options = options;
    this.threads = threads;
    this.progress = progress;
  }

  Part open(TableFile file) throws IOException {
    if (options.tagsColumn() != null && file.format() == TableFile.Format.CSV) {
      throw new FormatException("--tags-column is for Parquet; in CSV every other column is a tag");
    }
    return switch (file.format()) {
      case JSONL -> new JsonLinesPart(file.open(progress));
      case CSV -> new CsvPart(file.open(progress), options);
      case PARQUET -> new ParquetPart(plain(file), options, parquet(), file.bytes(), progress);
    };
  }

  /** Parquet is read from its end, which a compressed stream does not allow. */
  private Path plain(TableFile file) throws IOException {
    if (file.packing() == TableFile.Packing.PLAIN) {
      return file.path();
    }
    Path copy = Files.createTempFile("tidemark-", ".parquet");
    copy.toFile().deleteOnExit();
    unpacked.add(copy);
    try (InputStream in = file.open(_ -> {});
        OutputStream out = Files.newOutputStream(copy)) {
      in.transferTo(out);
    }
    return copy;
  }

  private synchronized HardwoodContext parquet() {
    if (parquet == null) {
      parquet = HardwoodContext.create(threads);
    }
    return parquet;
  }

  @Override
  public synchronized void close() throws IOException {
    if (parquet != null) {
      parquet.close();
    }
    for (Path copy : unpacked) {
      Files.deleteIfExists(copy);
    }
  }
}
