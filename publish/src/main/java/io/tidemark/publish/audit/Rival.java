package io.tidemark.publish.audit;

import io.tidemark.api.publish.Guess;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Another place at which a build may stand, if its stamp is a known kind of mistake.
 *
 * @param guess whose word passes the refusal
 * @param lacks the changes that the build would then lack
 * @param first it would reflect every change up to this position
 * @param fits the place, for each axis on which it is not the stamp's
 * @param cause the mistake in words
 */
record Rival(
    Guess guess,
    Prior prior,
    Predicate<Logged> lacks,
    long first,
    Map<String, Long> fits,
    String cause) {
  /** How much is known for it before the build is looked at. */
  enum Prior {
    /** Picked from the whole log because it fits, so some of its fit is luck. */
    SEARCHED,
    /** Needs convincing evidence. */
    POSSIBLE,
    /** Needs only to be shown by some row, and to fit better. */
    LIKELY,
    /** Wins as a likely one does, and also where the build shows nothing either way. */
    PRESUMED,
    /** Presumed, and so close to the stamp that one change at stake is enough. */
    BESIDE
  }

  /** The stamp, moved on some axes to where this sign in the build points. */
  static Rival searched(String sign, Stamp stamp, Map<String, Long> fits, long first) {
    return new Rival(
        Guess.SEAM,
        Prior.SEARCHED,
        change ->
            stamp.place(change)
                > fits.getOrDefault(stamp.axis(change), stamp.end(stamp.axis(change))),
        first,
        fits,
        AuditVerdict.explain(fits, stamp) + " (" + sign + ")");
  }
}
