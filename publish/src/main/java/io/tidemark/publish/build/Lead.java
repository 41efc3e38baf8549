package io.tidemark.publish.build;

/** The origin that leads a build, as a {@link Share} asks it. Safe on any thread, and it blocks. */
interface Lead {
  long ask(Question question, Job job);
}
