package io.tidemark.consensus.raft;

/** A leader lacks an entry that this member knows to have been committed. */
final class ForkException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  ForkException(EntryId committed) {
    super("the leader lacks the committed entry at " + committed);
  }
}
