package io.tidemark.formats.table;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.RowBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A Parquet file, whose pieces are runs of row groups. */
final class ParquetPart implements Part {
  /** Each piece reads the footer again, so a file of many small groups is not cut at every one. */
  private static final int MOST_PIECES = 64;

  private final Path path;
  private final HardwoodContext context;
  private final LongConsumer progress;
  private final long bytes;
  private final ParquetLayout layout;
  private final ColumnProjection projection;
  private final Iterator<RowGroup> groups;
  private final long rows;
  private long nextRow;

  /** Reads the footer. {@code progress} is told of {@code bytes} in all. */
  ParquetPart(
      Path path, TableOptions options, HardwoodContext context, long bytes, LongConsumer progress)
      throws IOException {
    this.path = path;
    this.context = context;
    this.bytes = bytes;
    this.progress = progress;
    String tags = options.tagsColumn();
    projection =
        tags == null ? ColumnProjection.all() : ColumnProjection.columns(options.keyColumn(), tags);
    try (ParquetFileReader file = open()) {
      layout = new ParquetLayout(file.getFileSchema().getRootNode().children(), options);
      groups = file.getFileMetaData().rowGroups().iterator();
      rows = file.getFileMetaData().numRows();
    }
  }

  private ParquetFileReader open() throws IOException {
    try {
      return ParquetFileReader.open(InputFile.of(path), context);
    } catch (IOException | RuntimeException e) {
      throw new FormatException("it is cut off, or not Parquet (" + e.getMessage() + ")", e);
    }
  }

  @Override
  public @Nullable Piece next() {
    long first = nextRow;
    while (groups.hasNext() && nextRow - first <= rows / MOST_PIECES) {
      nextRow += groups.next().numRows();
    }
    long end = nextRow;
    if (first == end && end != rows) {
      throw new FormatException("its row groups do not add up to its %d rows".formatted(rows));
    }
    return first == end ? null : out -> read(first, end, out);
  }

  private void read(long first, long end, Output out) throws IOException {
    long done = first;
    try (ParquetFileReader file = open();
        RowReader reader = rows(file, first, end)) {
      for (; done < end; done++) {
        out.row(done + 1, next(reader, out.tags()));
      }
    } catch (IllegalArgumentException e) {
      throw FormatException.at("row " + (done + 1), e);
    }
    progress.accept((long) ((double) bytes * (end - first) / rows));
  }

  private RowReader rows(ParquetFileReader file, long first, long end) {
    try {
      return file.buildRowReader().projection(projection).skip(first).head(end - first).build();
    } catch (RuntimeException e) {
      throw damaged(e);
    }
  }

  private byte[] next(RowReader reader, RowBuilder tags) {
    try {
      if (!reader.hasNext()) {
        throw new FormatException("the file ends before the rows that its footer counts");
      }
      reader.next();
      return layout.read(reader, tags);
    } catch (IllegalArgumentException e) {
      throw e;
    } catch (RuntimeException e) {
      throw damaged(e);
    }
  }

  private static FormatException damaged(RuntimeException cause) {
    return new FormatException("the data cannot be decoded (" + cause.getMessage() + ")", cause);
  }

  @Override
  public void close() {}
}
