package io.tidemark.origin.ledger;

import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Erased;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.TakeoverStatus;
import java.util.List;

/** Reads a {@link IdempotencyKey} as releases up to 0.3.0 stored it. */
final class PositionalIdempotencyKey {
  private PositionalIdempotencyKey() {}

  static IdempotencyKey decode(Decoder in) {
    return switch (in.u8()) {
      // As release 0.1 wrote it.
      case 0 ->
          new IdempotencyKey.Offsets(
              in.string(), in.varint(), in.varint(), in.varint(), in.string());
      case 1 -> new IdempotencyKey.Numbered(in.string(), in.varint(), in.i64());
      case 40 ->
          new IdempotencyKey.Offsets(
              in.string(),
              in.varint(),
              in.varint(),
              in.varint(),
              in.string(),
              FeedNotes.decode(in));
      case 41 -> new IdempotencyKey.Resolve(in.string(), in.list(Decoder::varint));
      case 50 -> marked(in, /* old= */ true);
      case 51 -> marked(in, /* old= */ false).following(new Follows(in.i64()));
      // As release 0.2.0 wrote it, with no mark.
      case 60 ->
          new IdempotencyKey.Copied(
              new IdempotencyKey.Offsets(in.string(), in.varint(), in.varint(), 0, in.string()),
              in.list(Copy.Reach::decodeUnmarked));
      case 61 -> {
        if (!(decode(in) instanceof IdempotencyKey.Offsets own)) {
          throw new MalformedException("a copy moves no source");
        }
        yield new IdempotencyKey.Copied(
            own,
            in.list(Copy.Reach::decode),
            in.list(Cursors.Bookmark::decode),
            in.bool(),
            in.optional(each -> each.list(TakeoverStatus::decode)),
            in.varint(),
            in.list(each -> new Copy.Retired(each.string(), "")),
            List.of());
      }
      default -> throw new MalformedException("unknown kind of claim");
    };
  }

  /**
   * @param old whether it lacks the choice for erased keys
   */
  static IdempotencyKey.Marked marked(Decoder in, boolean old) {
    return new IdempotencyKey.Marked(
        in.string(),
        in.varint(),
        in.string(),
        in.i64(),
        null,
        old ? Erased.ASK : in.constant(Erased.values()));
  }
}
