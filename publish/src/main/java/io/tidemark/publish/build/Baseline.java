package io.tidemark.publish.build;

import io.tidemark.api.publish.Block;
import io.tidemark.api.publish.Fingerprints;
import io.tidemark.core.Decoder;
import io.tidemark.core.Digest;
import io.tidemark.core.Encoder;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * The table that a job is likely to have read, with each row's hash as an upload has it. That takes
 * the row's text, so it is worked out once and spilled. Safe on any thread.
 */
public final class Baseline implements Closeable {
  private final RolledSnapshot table;
  private final Spill hashes;

  /** Takes over the spill, which is empty. The table must outlive this. */
  public Baseline(RolledSnapshot table, Spill hashes) {
    this.table = table;
    this.hashes = hashes;
  }

  /** Hashes a partition's rows, and gives their prints. */
  long[] print(int partition) {
    var block = new Block();
    var text = new Encoder();
    var rows = table.read(partition).all();
    var prints = new long[rows.size()];
    int count = 0;
    for (EncodedRow row : rows) {
      Digest hash = Fingerprints.hash(row.held().spell(text.length(0)).array(), 0, row.length());
      hash.encode(block.records(partition).bytes(row.key()));
      prints[count++] = Fingerprints.of(hash);
    }
    try {
      for (byte[] slice : block.pack()) {
        hashes.append(slice);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return prints;
  }

  /** See {@link Spill#flush}. */
  public void flush() {
    try {
      hashes.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the rows of a partition with their hashes, if it has been printed. */
  void read(int partition, BiConsumer<EncodedRow, Digest> reader) {
    Rows rows = table.read(partition);
    hashes.read(
        partition,
        records -> {
          for (var in = new Decoder(records); in.hasMore(); ) {
            reader.accept(
                Objects.requireNonNull(rows.get(EncodedRow.ofKey(in.bytes()))), Digest.decode(in));
          }
        });
  }

  long bytes() {
    return table.bytes();
  }

  @Override
  public void close() throws IOException {
    hashes.close();
  }
}
