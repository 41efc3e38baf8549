package io.tidemark.origin.ledger;

import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Erased;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.TakeoverStatus;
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
      Erased erased,
      boolean knowsEvictions)
      implements IdempotencyKey {
    public Marked(
        String name,
        long seq,
        String note,
        long fingerprint,
        @Nullable Follows follows,
        Erased erased) {
      this(name, seq, note, fingerprint, follows, erased, false);
    }

    public Marked(String name, long seq, String note, long fingerprint, @Nullable Follows follows) {
      this(name, seq, note, fingerprint, follows, Erased.ASK);
    }

    /** The form that is kept, which is the same on origins of every release. */
    Marked following(@Nullable Follows before) {
      return new Marked(name, seq, note, fingerprint, before, erased);
    }
  }

  /**
   * A stretch of a followed cluster's log. That cluster has saved it, so no check of rows may
   * refuse it.
   *
   * @param own moves the source that counts that log's positions
   * @param standings see {@link Copy#standings}
   * @param startsBy 0, but in stored copies of a log of release 0.2.0, which did not say which
   *     build started a source. There it is the first version that counts as holding what a new
   *     source was started past
   */
  record Copied(
      Offsets own,
      List<Copy.Reach> sources,
      List<Cursors.Bookmark> bookmarks,
      boolean allowsDoubles,
      @Nullable List<TakeoverStatus> standings,
      long startsBy,
      List<Copy.Retired> retired,
      List<Cursors.Writer> writers)
      implements IdempotencyKey {
    boolean hasChanges() {
      return own.through() > own.after();
    }

    public Copied(
        Offsets own,
        List<Copy.Reach> sources,
        List<Cursors.Bookmark> bookmarks,
        boolean allowsDoubles,
        @Nullable List<TakeoverStatus> standings,
        long startsBy) {
      this(own, sources, bookmarks, allowsDoubles, standings, startsBy, List.of(), List.of());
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

  default void write(FieldWriter out) {
    switch (this) {
      case Numbered c ->
          out.message(1, to -> to.string(1, c.writer).uint(2, c.seq).fixed(3, c.fingerprint));
      case Offsets c -> out.message(2, c, IdempotencyKey::writeOffsets);
      case Marked c -> out.message(3, c, IdempotencyKey::writeMarked);
      case Copied c -> out.message(4, c, IdempotencyKey::writeCopied);
      case Resolve c -> out.message(5, to -> to.string(1, c.source).uints(2, c.ids));
    }
  }

  static IdempotencyKey read(FieldReader message) {
    return message.oneOf(
        "claim",
        (kind, in) ->
            switch (kind) {
              case 1 -> new Numbered(in.string(1), in.uint(2), in.fixed(3));
              case 2 -> readOffsets(in);
              case 3 -> readMarked(in);
              case 4 -> readCopied(in);
              case 5 -> new Resolve(in.string(1), in.uints(2));
              default -> null;
            });
  }

  private static void writeOffsets(Offsets c, FieldWriter out) {
    out.string(1, c.source).uint(2, c.after, -1).uint(3, c.through).uint(4, c.setAside);
    out.string(5, c.identity).message(6, c.notes, FeedNotes::write);
  }

  private static Offsets readOffsets(FieldReader in) {
    return new Offsets(
        in.string(1),
        in.uint(2, -1),
        in.uint(3),
        in.uint(4),
        in.string(5),
        in.message(6, FeedNotes::read));
  }

  static void writeMarked(Marked c, FieldWriter out) {
    out.string(1, c.name).uint(2, c.seq).string(3, c.note).fixed(4, c.fingerprint);
    out.message(5, c.follows, Follows::write).constant(6, c.erased).bool(7, c.knowsEvictions);
  }

  static Marked readMarked(FieldReader in) {
    return new Marked(
        in.string(1),
        in.uint(2),
        in.string(3),
        in.fixed(4),
        in.optionalMessage(5, Follows::read),
        in.constant(6, Erased.values()),
        in.bool(7));
  }

  private static void writeCopied(Copied c, FieldWriter out) {
    out.message(1, c.own, IdempotencyKey::writeOffsets).messages(2, c.sources, Copy.Reach::write);
    out.messages(3, c.bookmarks, Cursors.Bookmark::write).bool(4, c.allowsDoubles);
    out.message(5, c.standings, (all, to) -> to.messages(1, all, TakeoverStatus::write));
    Copy.Retired.write(c.retired, out.uint(6, c.startsBy), 7, 9);
    out.messages(8, c.writers, Cursors.Writer::write);
  }

  private static Copied readCopied(FieldReader in) {
    return new Copied(
        in.message(1, IdempotencyKey::readOffsets),
        in.messages(2, Copy.Reach::read),
        in.messages(3, Cursors.Bookmark::read),
        in.bool(4),
        in.optionalMessage(5, all -> all.messages(1, TakeoverStatus::read)),
        in.uint(6),
        Copy.Retired.read(in, 7, 9),
        in.messages(8, Cursors.Writer::read));
  }
}
