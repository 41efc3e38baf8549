package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.PositionalCursors;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * The raw bytes of a batch before {@link Features#RELEASE_5}: its writes, and then any cursors and
 * times. The chain takes in one hash of them all, so such a batch has no excerpts. It has no
 * writers either.
 */
public final class PlainLayout {
  /**
   * Begins the numbered fields that may follow the writes. Field 2 has the writes' times. Lower
   * formats are those of {@link PositionalCursors}.
   */
  private static final int TRAILER_FORMAT = 3;

  private PlainLayout() {}

  /** The batch that release 0.4.0 or 0.4.1 makes. */
  public static Batch batch(
      long after, long chainBefore, long savedAtMillis, Batch.Contents contents) {
    var raw = new Encoder().list(contents.writes(), Write::encodeSaved);
    List<Long> times = Write.timeSteps(contents.writes());
    boolean states = contents.stated().statesAny();
    if (states || !times.isEmpty()) {
      new FieldWriter(raw.u8(TRAILER_FORMAT))
          .message(1, states ? contents.stated() : null, Cursors::write)
          .uints(2, times);
    }
    return Batch.packed(after, Write.count(contents.writes()), chainBefore, savedAtMillis, raw);
  }

  /** The same with the cursors in an earlier release's layout, for an entry that it wrote. */
  public static Batch batch(
      long after,
      long chainBefore,
      long savedAtMillis,
      Batch.Contents contents,
      BiConsumer<Cursors, Encoder> trailer) {
    var raw = new Encoder().list(contents.writes(), Write::encode);
    if (contents.stated().statesAny()) {
      trailer.accept(contents.stated(), raw);
    }
    return Batch.packed(after, Write.count(contents.writes()), chainBefore, savedAtMillis, raw);
  }

  static Batch.Contents decode(Decoder in, long through) {
    List<Write> writes = in.list(Write::decode);
    if (!in.hasMore()) {
      return new Batch.Contents(writes, Cursors.none(through));
    }
    int format = in.format("batch", 1, TRAILER_FORMAT);
    if (format != TRAILER_FORMAT) {
      return new Batch.Contents(writes, PositionalCursors.decode(in, format));
    }
    FieldReader fields = Features.checked(in.fields());
    return new Batch.Contents(
        Write.timed(writes, fields.uints(2)),
        Objects.requireNonNullElseGet(
            fields.optionalMessage(1, Cursors::read), () -> Cursors.none(through)));
  }
}
