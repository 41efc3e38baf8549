package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.HexFormat;

/**
 * One entry of one history of the log. Origins that go back to old copies of their disks use
 * indexes, positions and version numbers again, but never an epoch. {@link EpochHistory#relate}
 * says whether two points lie on one history.
 *
 * @param epoch the random number that the entry's leader drew; 0 before release 0.4.0
 * @param index the entry's index in the Raft log
 */
public record Point(long epoch, long index) {
  /** No point is known. */
  public static final Point NONE = new Point(0, 0);

  public boolean hasEpoch() {
    return epoch != 0;
  }

  public void write(FieldWriter out) {
    out.fixed(1, epoch).uint(2, index);
  }

  public static Point read(FieldReader in) {
    return new Point(in.fixed(1), in.uint(2));
  }

  public void encode(Encoder out) {
    out.i64(epoch).varint(index);
  }

  public static Point decode(Decoder in) {
    return new Point(in.i64(), in.varint());
  }

  /** The epoch as 16 hexadecimal digits, a hyphen, and the index. */
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(epoch) + "-" + index;
  }

  /** Reads what {@link #toString} gave, or throws {@link IllegalArgumentException}. */
  public static Point parse(String text) {
    if (!text.matches("[0-9a-f]{16}-[0-9]{1,18}")) {
      throw new IllegalArgumentException("a point looks like 5f3a9c0e12b47d68-1042");
    }
    return new Point(
        HexFormat.fromHexDigitsToLong(text, 0, 16), Long.parseLong(text.substring(17)));
  }
}
