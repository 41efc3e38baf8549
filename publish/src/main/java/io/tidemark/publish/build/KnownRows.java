package io.tidemark.publish.build;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.core.Digest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an upload need not send. Which rows these are decides only its size: one is used
 * solely where the command names it by its print. Reads are safe on any thread, and repeatable.
 *
 * @param received holds the rows of earlier attempts, if there were any
 * @param baseline the table that the job is likely to have read
 */
public record KnownRows(Received received, @Nullable Baseline baseline) {
  /** A row, and its hash as an upload has it. */
  record Known(EncodedRow row, Digest hash) {}

  /** A partition's rows by their prints. */
  Map<Long, Known> read(int partition) {
    var rows = new HashMap<Long, Known>();
    BiConsumer<EncodedRow, Digest> add =
        (row, hash) -> rows.put(Fingerprints.of(hash), new Known(row, hash));
    if (baseline != null) {
      baseline.read(partition, add);
    }
    readEarlier(partition, add);
    return rows;
  }

  private void readEarlier(int partition, BiConsumer<EncodedRow, Digest> reader) {
    received
        .spill()
        .readEarlier(
            partition,
            records -> {
              for (var record = received.records(records); record.next(); ) {
                EncodedRow row = record.row();
                if (row != null) {
                  reader.accept(row, record.hash());
                }
              }
            });
  }

  /** A partition's prints. Only rows whose prints were asked for can be read. */
  public long[] prints(int partition) {
    var prints = LongStream.builder();
    if (baseline != null) {
      Arrays.stream(baseline.print(partition)).forEach(prints);
    }
    readEarlier(partition, (_, hash) -> prints.add(Fingerprints.of(hash)));
    return prints.build().toArray();
  }

  /** About how large the rows are together. */
  public long bytes() {
    return received.spill().earlierRawBytes() + (baseline == null ? 0 : baseline.bytes());
  }
}
