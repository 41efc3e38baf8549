package io.tidemark.formats.table;

import io.tidemark.formats.FormatException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

/** Opens the files of one table, and owns what they share until all have been read. */
final class PartOpener implements Closeable {
  private final TableOptions options;
  private final LongConsumer progress;
  private final ConcurrentLinkedQueue<Path> unpacked = new ConcurrentLinkedQueue<>();

  PartOpener(TableOptions options, LongConsumer progress) {
    this.options = options;
    this.progress = progress;
  }

  Part open(TableFile file) throws IOException {
    if (options.tagsColumn() != null && file.format() == TableFile.Format.CSV) {
      throw new FormatException("--tags-column is for Parquet; in CSV every other column is a tag");
    }
    if (!options.prefixes().isEmpty() && options.tagsColumn() != null) {
      throw new FormatException(
          "--prefix is for lists beside other columns, so leave out --tags-column");
    }
    if (options.expiresColumn() != null && options.valuesAreDeadlines()) {
      throw new FormatException("give either --expires-column or --values-are-deadlines");
    }
    return switch (file.format()) {
      case JSONL -> JsonLinesPart.open(file, options, progress);
      case CSV -> new CsvPart(file.open(progress), options);
      case PARQUET -> new ParquetPart(plain(file), options, file.bytes(), progress);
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

  @Override
  public void close() throws IOException {
    for (Path copy : unpacked) {
      Files.deleteIfExists(copy);
    }
  }
}
