package io.tidemark.publish.build;

import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Pinned;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.merge.Descent;
import io.tidemark.publish.work.Weight;
import org.jspecify.annotations.Nullable;

/**
 * What the origin has every {@link Share} build.
 *
 * @param seam where the rows stand in the log
 * @param changes the version of which an upload has only the changed rows; 0 if it has all
 * @param restored null unless the rows are an earlier version's. With no upload either, there are
 *     none
 * @param store false to measure only
 */
public record Order(
    long number,
    Seam seam,
    long changes,
    @Nullable Restored restored,
    boolean store,
    Descent descent) {
  /** A version at the seam's position: in memory if it is pinned, and otherwise from its chain. */
  public record Restored(long version, VersionChain chain, @Nullable Base pinned) {}

  /** A {@link Pinned} state, as a share finds it. */
  public record Base(long version, long position, long pin, Weight weight) {
    static Base of(long version, Pinned state) {
      return new Base(
          version, state.position(), state.id(), new Weight(state.rowBytes(), state.rows()));
    }
  }
}
