package io.tidemark.consensus.raft;

/** The machine has applied entries that the other members have given up, and must be replaced. */
public final class AbandonedHistoryException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  AbandonedHistoryException() {
    super(
        "the other origins have gone on in a history that lacks what this one committed. Started again, it gives its log up and copies theirs");
  }
}
