package io.tidemark.publish.past;

import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Past;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.merge.Step;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions that led to the live table.
 *
 * @param standing the reverts that stand in it
 */
record Ancestry(
    List<Past.Era> eras, VersionHistory history, Catalog catalog, List<Published> standing) {
  /** The rows at this position or an earlier one, and then each version since. */
  List<Step> from(long position) {
    var steps = new ArrayDeque<Step>();
    long start = position;
    long version = eras.getLast().version();
    while (true) {
      int index = firstOf(version, eras);
      long restored = terms(version).rollbackOf();
      if (storedFrom(version) <= start || index == 0) {
        steps.addFirst(Step.ofUnknownOrigin(version, start, chainAt(start, version)));
        return List.copyOf(steps);
      } else if (firstOf(restored, eras) >= 0) {
        // What was rolled back has had no say in the live table.
        version = restored;
        continue;
      }
      long before = eras.get(index - 1).version();
      Step step = step(version, before);
      if (!steps.isEmpty() && step.position() > steps.getFirst().position()) {
        // It was stored afresh after the next was built, whose rows then tell of both.
        Step next = steps.removeFirst();
        step = Step.ofUnknownOrigin(next.version(), next.position(), next.chain());
      }
      steps.addFirst(step);
      start = Math.min(start, step.position());
      version = before;
    }
  }

  private Step step(long version, long before) {
    Terms terms = terms(version);
    VersionChain chain = eras.get(firstOf(version, eras)).chain();
    Transfer delta = terms.rollbackOf() == 0 ? delta(version, chain, before) : null;
    Basis basis = terms.basis();
    Reverted reverted = terms.reverted();
    // A copy of another cluster's version has the stamp of the copying, and not its job's.
    boolean isJobs =
        reverted == null && basis != null && (basis.isWhole() || basis.isChangedOnly());
    boolean isKnownRevert =
        reverted != null
            && reverted.after() >= eras.getFirst().position()
            && standing.stream().anyMatch(revert -> revert.number() == version);
    return new Step(
        version,
        delta == null ? storedFrom(version) : delta.position(),
        chain,
        delta,
        isJobs ? basis : null,
        isKnownRevert ? reverted : null);
  }

  /** One that was stored afresh during its rollout shows only in its delta what was committed. */
  private @Nullable Transfer delta(long version, VersionChain chain, long base) {
    if (chain.last().base() == base) {
      return chain.last();
    }
    return catalog.versions().stream()
        .filter(offered -> offered.number() == version)
        .flatMap(offered -> offered.deltas().stream())
        .filter(delta -> delta.base() == base && delta.position() < chain.last().position())
        .filter(delta -> storedFrom(base) <= delta.position())
        .findFirst()
        .orElse(null);
  }

  /**
   * The first position at which the past has its rows. A rollback's link is as old as its table.
   */
  private long storedFrom(long version) {
    Past.Era era = eras.get(firstOf(version, eras));
    return terms(version).rollbackOf() == 0 ? era.chain().last().position() : era.position();
  }

  private Terms terms(long version) {
    return history.get(version).map(Published::terms).orElse(new Terms("", 0, false, false));
  }

  /** The index of a version's first era; -1 if it has none. */
  static int firstOf(long version, List<Past.Era> eras) {
    return eras.stream().map(Past.Era::version).toList().indexOf(version);
  }

  private VersionChain chainAt(long position, long version) {
    return eras.reversed().stream()
        .filter(era -> era.version() == version && era.chain().last().position() <= position)
        .findFirst()
        .orElseThrow()
        .chain();
  }
}
