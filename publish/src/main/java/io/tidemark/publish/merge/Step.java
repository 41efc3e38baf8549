package io.tidemark.publish.merge;

import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Basis;
import io.tidemark.publish.log.Logged;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A version on the way to the live one. From this position on, the rows are its own. With neither a
 * basis nor reverted changes, nothing is known of what it was made from.
 *
 * @param delta leads there from the rows so far; null if they are to be read from the chain
 * @param basis that of a job's build
 */
public record Step(
    long version,
    long position,
    VersionChain chain,
    @Nullable Transfer delta,
    @Nullable Basis basis,
    @Nullable Reverted reverted) {
  public static Step ofUnknownOrigin(long version, long position, VersionChain chain) {
    return new Step(version, position, chain, null, null, null);
  }

  /** Whether its job's rows were given this change, and so may lie hidden under it. */
  boolean mayLack(Logged logged) {
    return basis != null && lacks(basis, logged, true);
  }

  boolean lacks(Logged logged) {
    return basis != null && lacks(basis, logged, false);
  }

  /**
   * Whether it may have a change that an earlier version reverted, for all that the origins know.
   */
  boolean mayBringBack(Logged logged, long revert) {
    return basis != null
        && version > revert
        && (basis.isUnchecked() || (basis.vouched().contains(revert) && !lacks(logged)));
  }

  /** {@code folded} is the answer for a source whose offset the history has let go. */
  private static boolean lacks(Basis basis, Logged logged, boolean folded) {
    Map<String, Long> offsets = basis.offsets();
    if (offsets == null || logged.source().isEmpty()) {
      return logged.position() > basis.at();
    }
    Long held = offsets.get(logged.source());
    return held == null ? folded && logged.position() > basis.first() : logged.offset() > held;
  }
}
