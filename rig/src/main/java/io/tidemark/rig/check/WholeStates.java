package io.tidemark.rig.check;

import io.tidemark.rig.history.Trace;
import io.tidemark.rig.model.State;
import java.util.ArrayList;
import java.util.List;

/** Every answer must be exactly the state that it names, and one process never goes back. */
final class WholeStates {
  private WholeStates() {}

  static List<String> violations(Evidence evidence) {
    var found = new ArrayList<String>();
    for (Mismatch mismatch : evidence.mismatches()) {
      // By its end, as a byte that the rig changed during the read may be in it.
      if (!evidence.rotten(mismatch.answer().subscriber(), mismatch.answer().answeredMicros())) {
        found.add(mismatch.describe(evidence));
      }
    }
    for (Trace subscriber : evidence.history().subscribers()) {
      var before = new State(0, 0);
      long time = 0;
      // One thread makes all the reads of a process, so the trace has them in their true order.
      for (Answer answer : Answer.of(subscriber).toList()) {
        State now = answer.state();
        if (now.version() < before.version() || now.position() < before.position()) {
          found.add(
              evidence.place(subscriber.name(), answer.askedMicros())
                  + ": went back from "
                  + before
                  + " to "
                  + now);
        }
        before = now;
        if (answer.time() < Math.max(time, evidence.model().log().logged(now.position()).time())) {
          found.add(
              evidence.place(subscriber.name(), answer.askedMicros())
                  + ": its time fell, or lies before a change that it shows");
        }
        time = answer.time();
      }
    }
    return found;
  }
}
