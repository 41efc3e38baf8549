package io.tidemark.publish.build;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Seam;

/** What a {@link Share} cannot tell from its own groups. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Question {
  /** See {@link Log#timeAt}. */
  record TimeAt(long position) implements Question {}

  /** See {@link Seam#reached}. */
  record Reached(Seam seam) implements Question {}

  /** The {@link Seam#first} of the rows that are on their way. */
  record First() implements Question {}

  /** The earliest deadline in the upload, or any that is no later than {@code enough}. */
  record EarliestDeadline(long enough) implements Question {}
}
