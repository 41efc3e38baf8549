package io.tidemark.origin.writes;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table server is asked of one row.
 *
 * @param counters the names whose tags are wanted, in order: none for the size alone, and null for
 *     all
 */
public record WantedRow(byte[] key, @Nullable List<byte[]> counters) {
  public static WantedRow whole(byte[] key) {
    return new WantedRow(key, null);
  }

  public void write(FieldWriter out) {
    out.bytes(1, key).bool(2, counters == null);
    out.values(3, counters == null ? List.of() : counters, (name, to) -> to.bytes(name));
  }

  public static WantedRow read(FieldReader in) {
    return new WantedRow(in.bytes(1), in.bool(2) ? null : in.values(3, Decoder::bytes));
  }
}
