package io.tidemark.stream;

import java.util.List;

/** Takes what a node's children report. It is called on the stream's loop. */
public interface ReportListener {
  void onReports(List<Report> reports);

  /** Only origins are sent these. */
  default void onHeartbeats(List<Heartbeat> beats) {}

  /** Rises whenever an origin has lacked the basis of a heartbeat. */
  default long basesMissed() {
    return 0;
  }
}
