package io.tidemark.publish.build;

import io.tidemark.publish.work.Job;

/** The origin that leads a build, as a {@link Share} asks it. Safe on any thread, and it blocks. */
public interface Lead {
  long ask(Question question, Job job);
}
