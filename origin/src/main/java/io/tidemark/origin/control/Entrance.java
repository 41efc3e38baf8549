package io.tidemark.origin.control;

import io.tidemark.origin.ledger.Gate;
import io.tidemark.origin.ledger.Premises;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes the next version through the ledger's {@link Gate}, in the entry that commits it. */
public record Entrance(VersionHistory history, Gate gate) {
  /** Throws {@link NotAllowedException} before anything has changed, or not at all. */
  void pass(Command.Commit commit) {
    Terms terms = commit.version().terms();
    Premises premises = commit.premises();
    if (premises != null) {
      judge(terms, premises);
    } else if (terms.rollbackOf() != 0) {
      long live = history.live().map(Published::number).orElse(0L);
      require(
          gate.judgeRollback(history.buildBehind(live), history.buildBehind(terms.rollbackOf())));
    }
    admit(terms, premises);
  }

  /** Has the effects of a commit, without its checks. A rollback has no premises. */
  public void admit(Terms terms, @Nullable Premises premises) {
    if (premises != null) {
      gate.admit(build(terms, premises));
    } else if (terms.rollbackOf() != 0) {
      gate.restore(history.buildBehind(terms.rollbackOf()), history.next());
    }
  }

  private Gate.Build build(Terms terms, Premises premises) {
    Basis basis = Objects.requireNonNullElse(terms.basis(), new Basis(0, null, 0, ""));
    return new Gate.Build(
        history.next(),
        terms.id(),
        basis.at(),
        basis.offsets(),
        premises,
        basis.isChangedOnly(),
        terms.publisher(),
        terms.reverted() != null);
  }

  void judge(Terms terms, Premises premises) {
    require(gate.judge(build(terms, premises)));
  }

  private static void require(Gate.@Nullable Refusal refusal) {
    if (refusal != null) {
      throw new NotAllowedException(refusal.code(), refusal.message());
    }
  }
}
