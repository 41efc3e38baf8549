package io.tidemark.api.status;

import io.tidemark.core.Restriction;
import java.time.Instant;
import java.util.List;

/** The answer of {@code GET /v1/writers}, the busiest first. */
public record WriterList(List<Writer> writers, List<Restriction> restrictions) {
  public static final String PATH = "/v1/writers";
  public static final String RESTRICTIONS_PATH = "/v1/restrictions";

  /**
   * All that was saved under one name.
   *
   * @param name empty for the writes that have none
   * @param rate in changes a second, over the last ten seconds
   * @param changes since the origins began to count
   * @param lastPosition that of its last change
   */
  public record Writer(
      String name,
      double rate,
      long changes,
      Instant lastWrite,
      long lastPosition,
      boolean blocked) {}
}
