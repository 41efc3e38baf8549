package io.tidemark.core.source;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions whose tables hold the records that a publish started a source past. The log never
 * has those, so each rollback may take them away or bring them back.
 *
 * @param since this version and all later ones do. It is 0 if no publish started the source, and
 *     {@link SourcePast#LACKING} if the newest does not
 * @param earlier the stretches that a rollback has ended. One that is forgotten counts as lacking
 */
public record Holders(long since, List<Span> earlier) {
  public static final Holders ALL = from(0);

  /**
   * Includes every version as {@link #ALL} does, but some were copied from a cluster that did not
   * say whether they hold the records. No version is 0, so its stretch only tells the two apart.
   */
  public static final Holders UNTOLD = new Holders(0, List.of(new Span(0, 0)));

  private static final int KEPT = 16;

  public Holders {
    earlier = List.copyOf(earlier);
  }

  public static Holders from(long version) {
    return new Holders(version, List.of());
  }

  public boolean include(long version) {
    return version >= since || earlier.stream().anyMatch(span -> span.contains(version));
  }

  public boolean lacking() {
    return since == SourcePast.LACKING;
  }

  /** After a version whose table holds the records. */
  public Holders with(long version) {
    return lacking() ? new Holders(version, earlier) : this;
  }

  /** After a version that has the table of this build. */
  public Holders restored(long build, long version) {
    if (include(build)) {
      return with(version);
    } else if (lacking()) {
      return this;
    }
    var next = new ArrayList<>(earlier.subList(earlier.size() < KEPT ? 0 : 1, earlier.size()));
    next.add(new Span(since, version - 1));
    return new Holders(SourcePast.LACKING, next);
  }

  public void write(FieldWriter out) {
    out.uint(1, since).messages(2, earlier, Span::write);
  }

  public static Holders read(FieldReader in) {
    return new Holders(in.uint(1), in.messages(2, Span::read));
  }

  /** As releases up to 0.3.0 stored it. */
  public void encode(Encoder out) {
    out.varint(since).list(earlier, Span::encode);
  }

  public static Holders decode(Decoder in) {
    return new Holders(in.varint(), in.list(Span::decode));
  }
}
