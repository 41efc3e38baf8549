package io.tidemark.publish.build;

import io.tidemark.origin.control.Terms;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.merge.Descent;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.List;

/** The first and only version of a table that takes no builds. */
public final class EmptyVersion {
  private static final Terms TERMS = new Terms("empty", 0, false, true);

  private EmptyVersion() {}

  /** Publishes no rows as of the log's start, unless there is a version. Blocks. */
  public static void publish(BuildSite site, Job job) throws IOException {
    job.await(site.versions().sync());
    if (site.versions().history().all().isEmpty()) {
      var order = new Order(1, Seam.at(0), 0, null, /* store= */ true, Descent.NO_JOB);
      Job own = job.branch();
      try (var _ = new LogLease(site, own);
          var crew = new Crew(site, own);
          Draft draft = Draft.build(crew, site.log(), order, List.of(), own)) {
        draft.commit(TERMS, null);
      }
    }
  }
}
