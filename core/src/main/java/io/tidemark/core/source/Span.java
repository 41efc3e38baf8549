package io.tidemark.core.source;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import org.jspecify.annotations.Nullable;

/** Offsets of one source. Both ends are in it. */
public record Span(long from, long through) {
  public boolean contains(long offset) {
    return from <= offset && offset <= through;
  }

  /** The least span that has both. */
  public Span joined(@Nullable Span other) {
    return other == null
        ? this
        : new Span(Math.min(from, other.from), Math.max(through, other.through));
  }

  public void write(FieldWriter out) {
    out.uint(1, from).uint(2, through);
  }

  public static Span read(FieldReader in) {
    return new Span(in.uint(1), in.uint(2));
  }

  /** As releases up to 0.3.0 stored it. */
  public void encode(Encoder out) {
    out.varint(from).varint(through);
  }

  public static Span decode(Decoder in) {
    return new Span(in.varint(), in.varint());
  }
}
