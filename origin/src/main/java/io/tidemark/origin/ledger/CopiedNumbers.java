package io.tidemark.origin.ledger;

import org.jspecify.annotations.Nullable;

/**
 * How far the numbers of a named writer can be trusted that came with copies of another log, and
 * that has not written here. It may also start again at 1, and a number does not say in which of
 * the two countings it is meant.
 */
enum CopiedNumbers {
  /** They are straight from the cluster that it wrote to, so it has not started again since. */
  FIRST_HAND,

  /** They are a standby's, where it may have started again after that was backed up or copied. */
  SECOND_HAND;

  /** The outcome that the claim alone settles, or null if it is the writer's next write. */
  @Nullable Outcome settle(IdempotencyKey.Numbered claim, WriterHistory copied, boolean strict) {
    // Only one counting may be open, or origins that lose a restart at 1 would go on with the
    // other.
    if (claim.seq() == 1 && !(strict && this == FIRST_HAND)) {
      return copied.first() == 0 || copied.first() == claim.fingerprint()
          ? refusal(
              copied.lastSeq(),
              "This may be a retry of the first, or a new write. Send what came after them "
                  + (this == FIRST_HAND ? "with the next numbers" : "under a new name"))
          : null;
    }
    return this == FIRST_HAND
        ? settleAfter(copied.lastSeq(), claim, copied)
        : refusal(
            copied.lastSeq(),
            "It holds no later one, and none that the writer sent to a standby. Send those again, numbered from 1");
  }

  /**
   * As {@link WriterHistory#settle}, but a number up to {@code copiedSeq} is never acknowledged: a
   * retry looks just like an equal new write of a writer that has started again at 1.
   */
  static @Nullable Outcome settleAfter(
      long copiedSeq, IdempotencyKey.Numbered claim, WriterHistory history) {
    if (claim.seq() < 1 || claim.seq() > copiedSeq) {
      return history.settle(claim);
    }
    return refusal(
        copiedSeq,
        "If this is a retry of one of them, it is saved: do not send it again. If it is a new write, it is not saved: send it under a new name, or with this writer's next number, "
            + (history.lastSeq() + 1));
  }

  private static Outcome refusal(long copiedSeq, String advice) {
    return new Outcome.Refused(
        Outcome.Reason.WRITER_NOT_COPIED,
        "the table holds this writer's writes up to number %s, as they were numbered in the cluster that was followed. %s"
            .formatted(copiedSeq, advice),
        copiedSeq);
  }
}
