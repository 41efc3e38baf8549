package io.tidemark.core.source;

import io.tidemark.core.BatchId;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A batch with an erase or unerase. A list of erased keys that has the same one shares the history
 * up to there.
 *
 * @param end the batch's last position
 */
public record Erasing(long end, BatchId batch) {
  private static final int MAX = 128;

  /** These and one more. All the latest are kept, and ever fewer of the older. */
  public static List<Erasing> append(List<Erasing> all, long end, BatchId batch) {
    boolean full = all.size() >= MAX;
    Stream<Erasing> kept =
        IntStream.range(0, all.size())
            .filter(i -> !full || i >= MAX / 2 || i % 2 == 0)
            .mapToObj(all::get);
    return Stream.concat(kept, Stream.of(new Erasing(end, batch))).toList();
  }

  public void write(FieldWriter out) {
    out.uint(1, end).fixed(2, batch.chain()).uint(3, batch.savedAtMillis());
  }

  public static Erasing read(FieldReader in) {
    return new Erasing(in.uint(1), new BatchId(in.fixed(2), in.uint(3)));
  }

  /** As releases up to 0.3.0 stored it. */
  public void encode(Encoder out) {
    batch.encode(out.varint(end));
  }

  public static Erasing decode(Decoder in) {
    return new Erasing(in.varint(), BatchId.decode(in));
  }
}
