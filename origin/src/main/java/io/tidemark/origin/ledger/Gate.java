package io.tidemark.origin.ledger;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ledger's say in a version's commit: its conditions, and its effects on the sources. */
public interface Gate {
  /** Has no say, as in the entries of earlier releases. */
  Gate OPEN = new Gate() {};

  /**
   * A build that asks to be published.
   *
   * @param at its stamp, together with {@code offsets}
   */
  record Build(
      long number,
      String id,
      long at,
      @Nullable Map<String, Long> offsets,
      Premises premises,
      boolean changedOnly,
      String publisher,
      boolean revert) {}

  /** The message says what happened and what to do. */
  record Refusal(String code, String message) {}

  /** Null if the build may be published now. Changes nothing. */
  default @Nullable Refusal judge(Build build) {
    return null;
  }

  /** Takes a build that has just passed {@link #judge}. */
  default void admit(Build build) {}

  /** Null if a rollback may go from the table of one build to that of another. */
  default @Nullable Refusal judgeRollback(long from, long to) {
    return null;
  }

  /** Notes a version that restores the table of this build. */
  default void restore(long build, long version) {}
}
