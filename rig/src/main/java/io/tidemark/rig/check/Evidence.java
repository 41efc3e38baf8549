package io.tidemark.rig.check;

import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Outage;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.model.Model;
import java.util.List;

/** A history with what the checks and the report both derive from it. */
public record Evidence(
    History history, Model model, Freshness freshness, List<Mismatch> mismatches) {
  public static Evidence of(History history) {
    Model model = Model.of(history);
    return new Evidence(
        history, model, new Freshness(history, model.log()), Mismatch.find(history, model));
  }

  /** Names a process and a moment, counted from the start of the run. */
  String place(String node, long micros) {
    return "%s at %.3f s".formatted(node, (micros - history.run().micros()) / 1e6);
  }

  /** Whether the rig had itself changed this subscriber's memory, and was awaiting the repair. */
  boolean rotten(Trace subscriber, long micros) {
    return history.outages(subscriber.name()).stream()
        .anyMatch(outage -> outage.kind().equals(Outage.ROT) && outage.covers(micros));
  }
}
