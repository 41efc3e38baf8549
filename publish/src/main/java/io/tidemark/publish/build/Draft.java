package io.tidemark.publish.build;

import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.ledger.Premises;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A version that has been built but not committed. Closing it first leaves nothing behind. */
public interface Draft extends Closeable {
  /**
   * Builds a version as a delta on its first base's chain where that pays, and otherwise whole.
   *
   * @param bases the versions to compare with
   */
  static Draft build(BuildSite site, Plan plan, List<Long> bases, Job job) throws IOException {
    Draft chained = ChainDraft.build(site, plan, bases, job);
    return chained != null ? chained : SnapshotDraft.build(site.unsifted(), plan, bases, job);
  }

  Measures measures();

  Findings findings();

  /** Makes the chunks durable on a majority, and publishes the version on its caller's word. */
  Published commit(Terms terms, @Nullable Premises premises) throws IOException;
}
