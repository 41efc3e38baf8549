package io.tidemark.core.codec;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Bytes that are too many to copy, as a row of arrays that others may share. Nobody may write to
 * the shared part of an array afterwards.
 */
public final class Rope {
  /** By the offset of their first byte. Each counts up to where the next begins. */
  private final NavigableMap<Integer, byte[]> pieces;

  private final int from;
  private final int to;

  private Rope(NavigableMap<Integer, byte[]> pieces, int from, int to) {
    this.pieces = pieces;
    this.from = from;
    this.to = to;
  }

  public static Rope of(byte[] bytes) {
    return new Builder().share(bytes, bytes.length).build();
  }

  public int length() {
    return to - from;
  }

  /** At most {@code most} bytes from the offset on. Copies nothing. */
  public Rope slice(int offset, int most) {
    int start = from + Objects.checkIndex(offset, length() + 1);
    return new Rope(pieces, start, start + Math.min(most, to - start));
  }

  /** All in one array, which may be a shared one. */
  public byte[] toBytes() {
    byte[] first = pieces.get(from);
    if (first != null && first.length == length() && end(from) == to) {
      return first;
    }
    var bytes = new byte[length()];
    for (int at = from; at < to; at = end(at)) {
      var piece = pieces.floorEntry(at);
      System.arraycopy(piece.getValue(), at - piece.getKey(), bytes, at - from, end(at) - at);
    }
    return bytes;
  }

  /** Where the piece with this offset ends, or the rope if that comes first. */
  private int end(int at) {
    return Math.min(to, Objects.requireNonNullElse(pieces.higherKey(at), to));
  }

  /** Makes one rope. */
  public static final class Builder {
    private final NavigableMap<Integer, byte[]> pieces = new TreeMap<>();
    private final Encoder tail = new Encoder();
    private int length;

    /** Takes the small parts between the shared ones. It is the same at every call. */
    public Encoder encoder() {
      return tail;
    }

    /** Appends the start of an array without copying it. */
    public Builder share(byte[] bytes, int count) {
      seal();
      add(bytes, count);
      return this;
    }

    /** Appends a rope, copying only a piece that a slice has cut. */
    public Builder share(Rope rope) {
      for (int at = rope.from; at < rope.to; at = rope.end(at)) {
        int count = rope.end(at) - at;
        byte[] piece = rope.pieces.get(at);
        share(piece != null ? piece : rope.slice(at - rope.from, count).toBytes(), count);
      }
      return this;
    }

    public int length() {
      return length + tail.length();
    }

    public Rope build() {
      seal();
      return new Rope(pieces, 0, length);
    }

    private void seal() {
      add(tail.toBytes(), tail.length());
      tail.length(0);
    }

    private void add(byte[] bytes, int count) {
      if (count > 0) {
        pieces.put(length, bytes);
        length = Math.addExact(length, count);
      }
    }
  }
}
