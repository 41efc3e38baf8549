package io.tidemark.publish.build;

import io.tidemark.origin.control.Terms;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first and only version of a table that takes no builds. */
public final class EmptyVersion {
  private static final Terms TERMS = new Terms("empty", 0, false, true);

  private EmptyVersion() {}

  /** Publishes no rows as of the log's start, unless there is a version. Blocks. */
  public static void publish(BuildSite site, Job job) throws IOException {
    job.await(site.versions().sync());
    if (site.versions().history().all().isEmpty()) {
      var plan =
          new Plan(
              1, new NoRows(), Seam.at(0), null, /* restores= */ false, /* store= */ true, null);
      try (var _ = new LogLease(site, job);
          Draft draft = Draft.build(site, plan, List.of(), job)) {
        draft.commit(TERMS, null);
      }
    }
  }

  private record NoRows() implements RowSource {
    @Override
    public Rows read(int partition, @Nullable Keys keys) {
      return new Rows();
    }

    @Override
    public Weight weight() {
      return Weight.NONE;
    }
  }
}
