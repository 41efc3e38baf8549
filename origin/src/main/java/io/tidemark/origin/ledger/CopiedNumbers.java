package io.tidemark.origin.ledger;

import io.tidemark.api.write.Copy;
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
  @Nullable Outcome settle(IdempotencyKey.Numbered claim, WriterHistory copied) {
    if (claim.seq() == 1) {
      return mayRetryFirst(claim, copied)
          ? refusal(
              copied,
              "This may be a retry of the first, or a new write. Send what came after them "
                  + (this == FIRST_HAND ? "with the next numbers" : "under a new name"))
          : null;
    }
    return this == FIRST_HAND
        ? copied.settle(claim)
        : refusal(
            copied,
            "It holds no later one, and none that the writer sent to a standby. Send those again, numbered from 1");
  }

  private boolean mayRetryFirst(IdempotencyKey.Numbered claim, WriterHistory copied) {
    long[] known = copied.latest(Copy.FINGERPRINTS);
    if (known.length > 0 && known.length == copied.lastSeq()) {
      return known[0] == claim.fingerprint();
    }
    return this == FIRST_HAND && copied.lastSeq() <= Copy.FINGERPRINTS;
  }

  private static Outcome refusal(WriterHistory copied, String advice) {
    return new Outcome.Refused(
        Outcome.Reason.WRITER_NOT_COPIED,
        "the table holds this writer's writes up to number %s, as they were numbered in the cluster that was followed. %s"
            .formatted(copied.lastSeq(), advice),
        copied.lastSeq());
  }
}
