package io.tidemark.origin.ledger;

import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Erased;
import io.tidemark.core.Cursors;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Standing;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A write's place in a sequence, which lets the ledger tell a retry from a new write. */
public sealed interface IdempotencyKey {
  /** The longest name of a writer or source. */
  int NAME_BYTES = 256;

  /**
   * The write numbered {@code seq} of a writer.
   *
   * @param fingerprint a hash of the changes as they were sent
   */
  record Numbered(String writer, long seq, long fingerprint) implements IdempotencyKey {
    public boolean isGenerated() {
      return writer.startsWith(Writers.GENERATED_PREFIX);
    }
  }

  /**
   * Moves a source from one offset to another: back, if its feed has lost records.
   *
   * @param setAside how many records in the range the feed could not use
   * @param identity what the offsets count in, such as a topic's id; empty if the feed does not say
   */
  record Offsets(
      String source, long after, long through, long setAside, String identity, FeedNotes notes)
      implements IdempotencyKey {
    public Offsets(String source, long after, long through, long setAside, String identity) {
      this(source, after, through, setAside, identity, FeedNotes.NONE);
    }
  }

  /** Ends the wait of records that a source has set aside. Any changes take their place. */
  record Resolve(String source, List<Long> ids) implements IdempotencyKey {}

  /**
   * Moves a bookmark to the number {@code seq}.
   *
   * @param fingerprint a hash of the write as it was sent, and of its sender
   * @param follows null from release 0.2.0, and once the write is saved
   */
  record Marked(
      String name,
      long seq,
      String note,
      long fingerprint,
      @Nullable Follows follows,
      Erased erased)
      implements IdempotencyKey {
    public Marked(String name, long seq, String note, long fingerprint, @Nullable Follows follows) {
      this(name, seq, note, fingerprint, follows, Erased.ASK);
    }

    Marked following(@Nullable Follows before) {
      return new Marked(name, seq, note, fingerprint, before, erased);
    }

    void encodeFields(Encoder out, boolean old) {
      out.string(name).varint(seq).string(note).i64(fingerprint);
      if (!old) {
        out.constant(erased);
      }
    }

    /** {@code old} is as release 0.2.0 wrote it. */
    static Marked decodeFields(Decoder in, boolean old) {
      return new Marked(
          in.string(),
          in.varint(),
          in.string(),
          in.i64(),
          null,
          old ? Erased.ASK : in.constant(Erased.values()));
    }
  }

  /**
   * A stretch of a followed cluster's log. That cluster has saved it, so no check of rows may
   * refuse it.
   *
   * @param own moves the source that counts that log's positions
   * @param standings see {@link Copy#standings}
   * @param startsBy see {@link Copy#startsBy}
   */
  record Copied(
      Offsets own,
      List<Copy.Reach> sources,
      List<Cursors.Bookmark> bookmarks,
      boolean allowsDoubles,
      @Nullable List<Standing> standings,
      long startsBy,
      List<String> retired)
      implements IdempotencyKey {
    public Copied(
        Offsets own,
        List<Copy.Reach> sources,
        List<Cursors.Bookmark> bookmarks,
        boolean allowsDoubles,
        @Nullable List<Standing> standings,
        long startsBy) {
      this(own, sources, bookmarks, allowsDoubles, standings, startsBy, List.of());
    }

    public Copied(Offsets own, List<Copy.Reach> sources) {
      this(own, sources, List.of(), false, null, 0);
    }
  }

  /** Whether the ledger will take this if it takes that one just before. False if unsure. */
  default boolean comesAfter(IdempotencyKey before) {
    return switch (this) {
      case Numbered c -> before instanceof Numbered b && c.seq == b.seq + 1;
      case Offsets c ->
          before instanceof Offsets b
              && c.after == b.through
              && b.through >= b.after
              && c.identity.equals(b.identity)
              && Objects.equals(c.notes.generation(), b.notes.generation());
      case Copied c -> before instanceof Copied b && c.own.comesAfter(b.own);
      case Marked _, Resolve _ -> false;
    };
  }

  default void encode(Encoder out) {
    switch (this) {
      case Numbered c -> out.u8(1).string(c.writer).varint(c.seq).i64(c.fingerprint);
      case Offsets c -> {
        out.u8(40).string(c.source).varint(c.after).varint(c.through).varint(c.setAside);
        c.notes.encode(out.string(c.identity));
      }
      case Marked c -> {
        c.encodeFields(out.u8(c.follows == null ? 50 : 51), c.follows == null);
        if (c.follows != null) {
          out.i64(c.follows.hash());
        }
      }
      case Copied c -> {
        c.own.encode(out.u8(61));
        out.list(c.sources, Copy.Reach::encode)
            .list(c.bookmarks, Cursors.Bookmark::encode)
            .bool(c.allowsDoubles);
        out.optional(c.standings, (all, to) -> to.list(all, Standing::encode)).varint(c.startsBy);
        out.list(c.retired, (name, to) -> to.string(name));
      }
      case Resolve c -> out.u8(41).string(c.source).list(c.ids, (id, to) -> to.varint(id));
    }
  }

  static IdempotencyKey decode(Decoder in) {
    return switch (in.u8()) {
      // As release 0.1 wrote it.
      case 0 -> new Offsets(in.string(), in.varint(), in.varint(), in.varint(), in.string());
      case 1 -> new Numbered(in.string(), in.varint(), in.i64());
      case 40 ->
          new Offsets(
              in.string(),
              in.varint(),
              in.varint(),
              in.varint(),
              in.string(),
              FeedNotes.decode(in));
      case 41 -> new Resolve(in.string(), in.list(Decoder::varint));
      case 50 -> Marked.decodeFields(in, /* old= */ true);
      case 51 -> Marked.decodeFields(in, /* old= */ false).following(new Follows(in.i64()));
      // As release 0.2.0 wrote it, with no mark.
      case 60 ->
          new Copied(
              new Offsets(in.string(), in.varint(), in.varint(), 0, in.string()),
              in.list(Copy.Reach::decodeUnmarked));
      case 61 -> {
        if (!(decode(in) instanceof Offsets own)) {
          throw new MalformedException("a copy moves no source");
        }
        yield new Copied(
            own,
            in.list(Copy.Reach::decode),
            in.list(Cursors.Bookmark::decode),
            in.bool(),
            in.optional(each -> each.list(Standing::decode)),
            in.varint(),
            in.list(Decoder::string));
      }
      default -> throw new MalformedException("unknown kind of claim");
    };
  }
}
