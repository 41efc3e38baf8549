package io.tidemark.consensus.raft;

/** A leader lacks an entry that this member knows to have been committed. */
final class ForkException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  ForkException(EntryId committed) {
    super(
        "a later log lacks the committed entry %d: saved writes have been lost. Started again, this origin gives its log up and copies the others'"
            .formatted(committed.index()));
  }
}
