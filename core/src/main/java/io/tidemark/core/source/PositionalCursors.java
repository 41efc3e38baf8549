package io.tidemark.core.source;

import io.tidemark.core.Epoch;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.source.Cursors.Bookmark;
import io.tidemark.core.source.Cursors.Source;
import io.tidemark.core.source.Cursors.Writer;
import java.util.List;

/**
 * {@link Cursors} as releases up to 0.3.0 stored them. They are still written so when an entry of
 * such a release is applied again, as its batch must keep its bytes. Nothing here may change.
 */
public final class PositionalCursors {
  /** Written where it says all. */
  private static final int PLAIN_FORMAT = 1;

  private static final int FORMAT = 2;

  private PositionalCursors() {}

  public static void encode(Cursors cursors, Encoder out) {
    boolean plain =
        cursors.sourceless() == null
            && cursors.erasings().isEmpty()
            && cursors.epochs().isEmpty()
            && cursors.feeds().isEmpty()
            && cursors.standings().isEmpty()
            && cursors.builtMillis() == null
            && cursors.sources().stream().allMatch(each -> each.past() == null);
    out.u8(plain ? PLAIN_FORMAT : FORMAT).varint(cursors.position());
    out.list(cursors.sources(), (source, to) -> encodeSource(source, to, plain));
    out.list(
        cursors.writers(),
        (each, to) -> to.string(each.name()).varint(each.seq()).bytes(each.fingerprints()));
    out.list(cursors.bookmarks(), Bookmark::encode);
    out.optional(cursors.lastErasure(), (end, to) -> to.varint(end));
    if (!plain) {
      out.optional(cursors.sourceless(), (any, to) -> to.bool(any));
      out.list(cursors.erasings(), Erasing::encode).list(cursors.epochs(), Epoch::encodeStart);
      out.list(cursors.feeds(), DeclaredFeed::encode)
          .list(cursors.standings(), TakeoverStatus::encode);
      out.optional(cursors.builtMillis(), (millis, to) -> to.i64(millis));
    }
  }

  public static Cursors decode(Decoder in) {
    return decode(in, in.format("cursors", PLAIN_FORMAT, FORMAT));
  }

  /** Reads what follows the byte of the format. */
  public static Cursors decode(Decoder in, int format) {
    boolean plain = format == PLAIN_FORMAT;
    return new Cursors(
        in.varint(),
        in.list(each -> decodeSource(each, plain)),
        in.list(each -> new Writer(each.string(), each.varint(), each.bytes(), false, 0L)),
        in.list(Bookmark::decode),
        in.optional(Decoder::varint),
        plain ? null : in.optional(Decoder::bool),
        plain ? List.of() : in.list(Erasing::decode),
        plain ? List.of() : in.list(Epoch::decodeStart),
        plain ? List.of() : in.list(DeclaredFeed::decode),
        plain ? List.of() : in.list(TakeoverStatus::decode),
        plain ? null : in.optional(Decoder::i64),
        0L,
        false);
  }

  private static void encodeSource(Source source, Encoder out, boolean plain) {
    out.string(source.name()).string(source.identity());
    out.varint(source.offset() + 1).varint(source.offset() - source.lastChange());
    out.varint(source.setAside())
        .bool(source.retired())
        .string(source.mark())
        .string(source.feed());
    out.list(source.waiting(), Unusable::encode);
    if (!plain) {
      out.optional(source.past(), SourcePast::encode);
    }
  }

  private static Source decodeSource(Decoder in, boolean plain) {
    String name = in.string();
    String identity = in.string();
    long offset = in.varint() - 1;
    return new Source(
        name,
        identity,
        offset,
        offset - in.varint(),
        in.varint(),
        in.bool(),
        in.string(),
        in.string(),
        in.list(Unusable::decode),
        plain ? null : in.optional(SourcePast::decode));
  }
}
