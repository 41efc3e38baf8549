package io.tidemark.rig.check;

import io.tidemark.rig.history.Event.Saved;
import io.tidemark.rig.history.Event.Stalled;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;

/** Acknowledgements must tile the log, and a table at the head must hold each of them once. */
final class SavedOnce {
  private SavedOnce() {}

  static List<String> violations(Evidence evidence) {
    var found = new ArrayList<String>();
    var byOperation = new HashMap<Long, Saved>();
    for (Saved write : evidence.history().all(Saved.class)) {
      Saved earlier = byOperation.putIfAbsent(write.operation(), write);
      if (earlier != null && earlier.first() != write.first()) {
        found.add("a write was saved at " + earlier.first() + " and again at " + write.first());
      }
      if (write.last() - write.first() + 1 != write.count()) {
        found.add(
            write.count()
                + " changes were given positions "
                + write.first()
                + " to "
                + write.last());
      }
    }
    // A run that was given up leaves writes in flight.
    boolean allAnswered = evidence.history().all(Stalled.class).isEmpty();
    long head = 0;
    for (Saved write :
        byOperation.values().stream().sorted(Comparator.comparingLong(Saved::first)).toList()) {
      while (evidence.model().log().isSweep(head + 1)) {
        head++;
      }
      if (write.first() <= head) {
        found.add("two writes were acknowledged at position " + write.first());
      } else if (write.first() > head + 1
          && allAnswered
          && !evidence.model().log().isUnread(write.first())) {
        found.add(
            "no write was acknowledged at positions " + (head + 1) + " to " + (write.first() - 1));
      }
      head = Math.max(head, write.last());
    }
    for (Mismatch mismatch : evidence.mismatches()) {
      Answer answer = mismatch.answer();
      if (answer.isTable() && answer.state().position() >= head) {
        found.add(mismatch.describe(evidence));
      }
    }
    return found;
  }
}
