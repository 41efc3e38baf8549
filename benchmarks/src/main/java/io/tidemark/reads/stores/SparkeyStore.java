package io.tidemark.reads.stores;

import com.spotify.sparkey.Sparkey;
import com.spotify.sparkey.SparkeyReader;
import com.spotify.sparkey.SparkeyWriter;
import io.tidemark.core.RowChunk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An uncompressed Sparkey log and hash file, mapped, with a reader for each thread. */
final class SparkeyStore implements Contender {
  private final File file;
  private @Nullable SparkeyReader opened;

  SparkeyStore(Path folder) {
    file = folder.resolve("table.spi").toFile();
  }

  @Override
  public void load(Iterator<RowChunk> chunks) throws Exception {
    try (SparkeyWriter writer = Sparkey.createNew(file)) {
      Rows.forEach(chunks, writer::put);
      writer.writeHash();
    }
    opened = Sparkey.openSingleThreadedReader(file);
    // Touches every page, so that the measurement takes no faults.
    for (SparkeyReader.Entry entry : opened) {
      entry.getValue();
    }
  }

  @Override
  public boolean takesChanges() {
    return false;
  }

  @Override
  public Reader reader() {
    SparkeyReader own = Objects.requireNonNull(opened).duplicate();
    return new Reader() {
      @Override
      public boolean has(byte[] key) throws IOException {
        return own.getAsEntry(key) != null;
      }

      @Override
      public int row(byte[] key, byte[] into) throws IOException {
        SparkeyReader.Entry entry = own.getAsEntry(key);
        return entry == null
            ? -1
            : entry.getValueAsStream().readNBytes(into, 0, (int) entry.getValueLength());
      }
    };
  }

  @Override
  public void close() {
    Objects.requireNonNull(opened).close();
  }
}
