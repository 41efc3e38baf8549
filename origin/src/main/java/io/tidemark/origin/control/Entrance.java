package io.tidemark.origin.control;

import io.tidemark.origin.ledger.Gate;
import io.tidemark.origin.ledger.Premises;
import java.util.Objects;

/** Takes the next version through the ledger's {@link Gate}, in the entry that commits it. */
record Entrance(VersionHistory history, Gate gate) {
  /** Throws {@link RefusedException} before anything has changed, or not at all. */
  void pass(Command.Commit commit) {
    Terms terms = commit.version().terms();
    Premises premises = commit.premises();
    if (premises != null) {
      gate.admit(judge(terms, premises));
    } else if (terms.rollbackOf() != 0) {
      gate.restore(history.buildBehind(terms.rollbackOf()), history.next());
    }
  }

  Gate.Build judge(Terms terms, Premises premises) {
    Basis basis = Objects.requireNonNullElse(terms.basis(), new Basis(0, null, 0, ""));
    var build = new Gate.Build(history.next(), terms.id(), basis.at(), basis.offsets(), premises);
    Gate.Refusal refusal = gate.judge(build);
    if (refusal != null) {
      throw new RefusedException(refusal.code(), refusal.message());
    }
    return build;
  }
}
