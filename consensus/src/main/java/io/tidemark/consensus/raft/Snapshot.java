package io.tidemark.consensus.raft;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.Rope;
import org.jspecify.annotations.Nullable;

/** The machine's state once an entry has been applied. Its bytes never change. */
public record Snapshot(Header header, Rope state) {
  /** The state before the first entry. */
  public static final Snapshot NONE =
      new Snapshot(new Header(EntryId.NONE, TermHistory.NONE, null), Rope.of(new byte[0]));

  /**
   * What Raft itself keeps of the entries through {@code last}. It has no members until they
   * change.
   */
  public record Header(EntryId last, TermHistory ancestry, @Nullable Members members) {
    public void write(FieldWriter out) {
      out.message(1, last::write).message(2, ancestry::write).message(3, members, Members::write);
    }

    public static Header read(FieldReader in) {
      return new Header(
          in.message(1, EntryId::read),
          in.message(2, TermHistory::read),
          in.optionalMessage(3, Members::read));
    }
  }

  /** As releases before 0.4.0 kept it, with nothing but its last entry. */
  public Snapshot(EntryId last, Rope state) {
    this(new Header(last, TermHistory.NONE.with(last), null), state);
  }

  public EntryId last() {
    return header.last;
  }
}
