package io.tidemark.rig.check;

import io.tidemark.rig.history.Event.Crashed;
import io.tidemark.rig.history.Event.Stalled;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Outage;
import io.tidemark.rig.model.State;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** Whatever was done to a node, it must end the run level with the rest. */
final class Recovery {
  private Recovery() {}

  static List<String> failures(Evidence evidence) {
    History history = evidence.history();
    var found = new ArrayList<String>();
    history
        .all(Stalled.class)
        .forEach(e -> found.add(evidence.place("the driver", e.micros()) + ": " + e.what()));
    history
        .all(Crashed.class)
        .forEach(e -> found.add(evidence.place(e.node(), e.micros()) + ": exited by itself"));
    long unjudged =
        history.subscribers().stream()
            .flatMap(Answer::of)
            .filter(answer -> evidence.model().log().isUnread(answer.state().position()))
            .count();
    if (unjudged > 0) {
      found.add(unjudged + " answers cannot be judged, as the log was not read that far");
    }

    State last = evidence.model().last();
    var unfinished = new TreeSet<String>();
    history.subscribers().forEach(subscriber -> unfinished.add(subscriber.name()));
    if (unfinished.size() < history.run().subscribers()) {
      found.add(
          "only "
              + unfinished.size()
              + " of "
              + history.run().subscribers()
              + " subscribers left a trace");
    }
    history.subscribers().stream()
        .flatMap(Answer::of)
        .filter(answer -> answer.isTable() && answer.state().equals(last))
        .forEach(answer -> unfinished.remove(answer.subscriber().name()));
    history.outages().stream()
        .filter(outage -> outage.untilMicros() == Long.MAX_VALUE)
        .forEach(outage -> unfinished.remove(outage.node()));
    unfinished.forEach(name -> found.add(name + " never showed its whole table as " + last));
    return found;
  }

  static List<String> missedRepairs(Evidence evidence) {
    return evidence.history().outages().stream()
        .filter(outage -> outage.kind().equals(Outage.ROT) && !repaired(evidence, outage))
        .map(rot ->
            evidence.place(rot.node(), rot.fromMicros()) + ": a changed byte was not repaired")
        .toList();
  }

  /** The process that was struck must itself show a right table later; a restart is no repair. */
  private static boolean repaired(Evidence evidence, Outage rot) {
    return evidence.history().subscribers().stream()
        .filter(trace ->
            trace.name().equals(rot.node()) && trace.started().micros() <= rot.fromMicros())
        .flatMap(Answer::of)
        .filter(answer -> answer.isTable() && answer.askedMicros() > rot.untilMicros())
        .anyMatch(answer ->
            evidence.mismatches().stream().noneMatch(wrong -> wrong.answer().equals(answer)));
  }
}
