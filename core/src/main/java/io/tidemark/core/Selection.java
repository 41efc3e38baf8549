package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/**
 * The part of the log that a node takes, or that a batch holds.
 *
 * @param groups whose changes. Every sweep comes with them
 * @param outline whether it includes the changes' positions, and their writes' sources, offsets and
 *     writers. Only those who build need that
 */
public record Selection(Groups groups, boolean outline) {
  public static final Selection WHOLE = new Selection(Groups.ALL, true);

  /** What a host takes. Batches cost a relay least as they are, so a whole table takes them so. */
  public static Selection of(Slice slice) {
    return slice.isWhole() ? WHOLE : new Selection(slice.groups(), false);
  }

  public boolean isWhole() {
    return outline && groups.isAll();
  }

  /** Whether the other can be cut from this one. */
  public boolean covers(Selection other) {
    return groups.hasAll(other.groups) && (outline || !other.outline);
  }

  /** The groups go as the places where they begin or end, so a range takes three bytes in all. */
  public void encode(Encoder out) {
    long edges = groups.bits() ^ groups.bits() << 1;
    out.u8(2 * Long.bitCount(edges) + (outline ? 1 : 0));
    for (; edges != 0; edges &= edges - 1) {
      out.u8(Long.numberOfTrailingZeros(edges));
    }
  }

  public static Selection decode(Decoder in) {
    int first = in.u8();
    long bits = 0;
    for (int left = first / 2, previous = -1; left > 0; left--) {
      int edge = in.u8();
      Decoder.require(edge > previous && edge < Groups.COUNT, "groups out of order");
      bits ^= -1L << edge;
      previous = edge;
    }
    Decoder.require(bits != 0, "a selection of no groups");
    return new Selection(new Groups(bits), first % 2 == 1);
  }

  /** An absent field stands for the whole. */
  public void write(FieldWriter out, int field) {
    if (!isWhole()) {
      out.value(field, this, Selection::encode);
    }
  }

  public static Selection read(FieldReader in, int field) {
    return in.has(field) ? in.value(field, Selection::decode) : WHOLE;
  }
}
