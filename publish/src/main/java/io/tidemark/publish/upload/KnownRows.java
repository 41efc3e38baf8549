package io.tidemark.publish.upload;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.digest.Digest;
import io.tidemark.publish.rows.EncodedRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an upload need not send. Which rows these are decides only its size: one is used
 * solely where the command names it by its print. Reads are safe on any thread, and repeatable.
 *
 * @param received from each uploader. A lone one's holds the rows of earlier attempts, if there
 *     were any
 * @param baseline the table that the job is likely to have read
 */
public record KnownRows(List<Received> received, @Nullable Baseline baseline) {
  /** A row, and its hash as an upload has it. */
  record Known(EncodedRow row, Digest hash) {}

  /** The rows that earlier attempts sent, by their prints. */
  Map<Long, Known> earlier(int partition) {
    var rows = new HashMap<Long, Known>();
    received
        .getFirst()
        .spill()
        .readEarlier(
            partition,
            received
                .getFirst()
                .reader(record -> {
                  if (record.kind() == UploadBlock.Kind.ROW) {
                    rows.put(
                        Fingerprints.of(record.hash()), new Known(record.row(), record.hash()));
                  }
                }));
    return rows;
  }

  /** Null unless the baseline has this partition. */
  @Nullable FingerprintedRows printed(int partition) {
    return baseline == null ? null : baseline.printed(partition);
  }

  public long[] earlierPrints(int partition) {
    return earlier(partition).keySet().stream().mapToLong(Long::longValue).toArray();
  }

  public LongStream baselinePrints(int partition) {
    FingerprintedRows printed = printed(partition);
    return printed == null ? LongStream.empty() : printed.prints();
  }
}
