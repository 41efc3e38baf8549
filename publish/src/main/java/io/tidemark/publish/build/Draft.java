package io.tidemark.publish.build;

import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.merge.Found;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A version that has been built but not committed. Closing it first leaves nothing behind. */
public interface Draft extends AutoCloseable {
  /**
   * Builds a version as a delta on its first base's chain where that pays, and otherwise whole.
   *
   * @param log the site's, or one that is sifted for the build's keys
   * @param bases the versions to compare with
   */
  static Draft build(Crew crew, Log log, Order order, List<Long> bases, Job job) {
    var hopeless = new HashSet<Long>();
    Draft chained = ChainDraft.build(crew, log, order, bases, hopeless::add, job);
    return chained != null ? chained : SnapshotDraft.build(crew, order, bases, hopeless, job);
  }

  Measures measures();

  Found found();

  /** Makes the chunks durable on a majority, and publishes the version on its caller's word. */
  Published commit(Terms terms, @Nullable Premises premises) throws IOException;

  @Override
  void close();
}
