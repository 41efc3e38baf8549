package io.tidemark.server.routes;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Copy;
import io.tidemark.api.write.WriteSize;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.formats.FormatException;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.FieldCounts;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Proposal;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;

/** Turns the body of {@code POST /v1/copies} into a proposal, or says what is wrong with it. */
final class CopyBody {
  private CopyBody() {}

  static Proposal.Save fromBytes(byte[] bytes) {
    Copy copy = Copy.fromBytes(bytes);
    var named = new HashSet<>(List.of("", Copy.SOURCE));
    for (Copy.Reach reach : copy.sources()) {
      require(named.add(WriteBody.checkedName("source", reach.source())), "names a source twice");
      require(reach.offset() >= -1, "has an offset below -1");
      require(reach.mark().length() <= 2 * IdempotencyKey.NAME_BYTES, "has too long a mark");
      if (!reach.identity().isEmpty()) {
        WriteBody.checkedName("source's identity", reach.identity());
      }
    }
    named.remove(Copy.SOURCE);
    for (TakeoverStatus there :
        Objects.requireNonNullElse(copy.standings(), List.<TakeoverStatus>of())) {
      WriteBody.checkedName("source", there.source());
      require(
          there.feed().isEmpty()
              || !WriteBody.checkedName("feed", there.feed()).equals(Copy.SOURCE),
          "hands over the follower's own feed");
      require(there.unresolved() >= 0, "has a negative count");
    }
    for (Cursors.Bookmark bookmark : copy.bookmarks()) {
      WriteBody.checkedName("bookmark", bookmark.name());
      require(
          Copy.isPlace(bookmark) || !Copy.isOfFile(bookmark), "ends a followed file's bookmark");
      require(bookmark.note().length() <= Bookmark.NOTE_BYTES, "has too long a note");
    }
    for (Copy.Retired there : copy.retired()) {
      require(
          !WriteBody.checkedName("source", there.source()).equals(Copy.SOURCE),
          "retires the follower");
      if (!there.feed().isEmpty()) {
        WriteBody.checkedName("feed", there.feed());
      }
    }
    for (Cursors.Writer writer : copy.writers()) {
      WriteBody.checkedName("writer", writer.name());
      require(
          writer.seq() >= 0 && writer.latest().length <= Copy.FINGERPRINTS,
          "has a malformed writer");
    }
    var size = new WriteSize();
    long count = 0;
    for (Write write : copy.writes()) {
      require(named.contains(write.source()), "has changes of a source that it does not list");
      write.changes().forEach(change -> WriteBody.count(size, change));
      count += write.changes().size();
      require(
          write.changes().stream().noneMatch(change -> change.op() == Change.Op.SWEEP)
              || (write.isSweep() && write.source().isEmpty()),
          "has a sweep that is not a write of its own");
    }
    require(
        copy.after() >= 0 && copy.through() - copy.after() == count,
        "must hold one change for each position");
    String mark = copy.mark().isEmpty() ? "" : WriteBody.checkedName("copy's mark", copy.mark());
    var notes = new FeedNotes(null, mark, false, FieldCounts.NONE, List.of());
    var own =
        new IdempotencyKey.Offsets(
            Copy.SOURCE, copy.after(), copy.through(), 0, copy.log().toString(), notes);
    return new Proposal.Save(
        new IdempotencyKey.Copied(
            own,
            copy.sources(),
            copy.bookmarks(),
            copy.allowsDoubles(),
            copy.standings(),
            0,
            copy.retired(),
            copy.writers()),
        copy.writes(),
        false,
        List.of());
  }

  private static void require(boolean sound, String problem) {
    if (!sound) {
      throw new FormatException("the copy " + problem);
    }
  }
}
