package io.tidemark.publish.past;

import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Past;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.merge.Retrace;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows at a position, and the builds that led from them to the live table.
 *
 * @param reverts those of the steps whose changes all lie after the first, and so can be left out
 */
record Ancestry(List<Retrace.Step> steps, Map<Retrace.Step, Reverted> reverts) {
  /** From this position, or from as far before it as the reverts on the way reach. */
  static Ancestry from(long position, List<Past.Era> eras, VersionHistory history) {
    var steps = new ArrayDeque<Retrace.Step>();
    var reverts = new HashMap<Retrace.Step, Reverted>();
    long start = position;
    long version = eras.getLast().version();
    while (true) {
      int index = firstOf(version, eras);
      Past.Era era = eras.get(index);
      Terms terms =
          history.get(version).map(Published::terms).orElse(new Terms("", 0, false, false));
      Transfer link = era.chain().last();
      // A build acts where it was rolled forward to. A rollback's link is as old as its table.
      long acts = terms.rollbackOf() == 0 ? link.position() : era.position();
      if (acts <= start || index == 0) {
        steps.addFirst(new Retrace.Step(start, chainAt(start, version, eras), false, null, false));
        return new Ancestry(List.copyOf(steps), reverts);
      } else if (firstOf(terms.rollbackOf(), eras) >= 0) {
        // What was rolled back has had no say in the live table.
        version = terms.rollbackOf();
        continue;
      }
      version = eras.get(index - 1).version();
      if (!steps.isEmpty() && acts > steps.getFirst().position()) {
        // It was stored afresh after the next was built, whose rows then tell of both.
        Retrace.Step next = steps.removeFirst();
        reverts.remove(next);
        steps.addFirst(new Retrace.Step(next.position(), next.chain(), false, null, false));
        continue;
      }
      Reverted reverted = terms.reverted();
      boolean isUndo = reverted != null && reverted.after() >= eras.getFirst().position();
      steps.addFirst(
          new Retrace.Step(
              acts,
              era.chain(),
              terms.rollbackOf() == 0 && link.base() == version,
              jobsBasis(terms),
              isUndo));
      if (reverted != null && isUndo) {
        reverts.put(steps.getFirst(), reverted);
        start = Math.min(start, reverted.after());
      }
    }
  }

  /** Null for a rollback, and for another cluster's version, whose stamp is that of the copy. */
  private static @Nullable Basis jobsBasis(Terms terms) {
    Basis basis = terms.basis();
    return basis != null && (basis.isWhole() || basis.isChangedOnly()) ? basis : null;
  }

  /** The index of a version's first era; -1 if it has none. */
  static int firstOf(long version, List<Past.Era> eras) {
    return eras.stream().map(Past.Era::version).toList().indexOf(version);
  }

  private static VersionChain chainAt(long position, long version, List<Past.Era> eras) {
    return eras.reversed().stream()
        .filter(era -> era.version() == version && era.chain().last().position() <= position)
        .findFirst()
        .orElseThrow()
        .chain();
  }
}
