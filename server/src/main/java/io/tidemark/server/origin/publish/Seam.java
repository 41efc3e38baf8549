package io.tidemark.server.origin.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.formats.BytesJson;
import io.tidemark.server.origin.control.RefusedException;
import java.util.Map;
import java.util.TreeSet;

/**
 * Where a stamp lies in the log. A plain position is a point; offsets make a ragged stretch.
 *
 * @param first the table reflects every change up to this position
 * @param last and none after this one
 */
record Seam(Stamp stamp, long first, long last) {
  private static final int STEP = 100_000;

  static Seam at(long position) {
    return new Seam(Stamp.at(position), position, position);
  }

  /**
   * Refuses a stamp that is ahead of the log, behind what is left of it, or names the wrong
   * sources.
   *
   * @param sources the offset at which each source stands
   */
  static void check(Stamp stamp, long logAfter, long head, Map<String, Long> sources) {
    if (stamp.at() > head) {
      throw new RefusedException(
          "stamp_in_future",
          "position %d is in the future: the log's head is %d".formatted(stamp.at(), head));
    }
    if (stamp.at() < logAfter) {
      throw gone("position " + stamp.at(), logAfter);
    }
    Map<String, Long> offsets = stamp.offsets();
    if (offsets == null) {
      return;
    }
    for (String source : new TreeSet<>(sources.keySet())) {
      if (!offsets.containsKey(source)) {
        throw new RefusedException(
            "source_missing",
            "the offsets lack the source %s: give its last offset in the build, or -1 for none"
                .formatted(quote(source)));
      }
    }
    offsets.forEach((source, offset) -> {
      long stands = sources.getOrDefault(source, Stamp.NOTHING);
      if (offset > stands) {
        throw new RefusedException(
            "stamp_in_future",
            "offset %d of the source %s is in the future: the log has %s"
                .formatted(
                    offset, quote(source), stands < 0 ? "no such source" : "it up to " + stands));
      }
    });
  }

  /** Finds a stamp that has passed {@link #check}, reading back from the head as far as needed. */
  static Seam locate(
      Stamp stamp, Log log, long logAfter, long head, Map<String, Long> sources, Job job) {
    if (stamp.offsets() == null) {
      return at(stamp.at());
    }
    var search = new Search(stamp, head, sources);
    // Changes without a source may lie anywhere after `at`, so that stretch is always read.
    for (long end = head;
        end > logAfter && (end > stamp.at() || !search.open.isEmpty());
        end -= STEP) {
      job.report("finding the offsets in the log", (double) (head - end) / (head - logAfter));
      log.forEach(Math.max(logAfter, end - STEP), end, search::see);
    }
    if (logAfter > 0 && !search.open.isEmpty()) {
      String source = search.open.first();
      throw gone(
          "offset %d of the source %s".formatted(stamp.end(source), quote(source)), logAfter);
    }
    return new Seam(stamp, search.first, Math.max(search.first, search.last));
  }

  private static final class Search {
    private final Stamp stamp;

    /** The sources of which the build may lack changes that lie further back. */
    private final TreeSet<String> open = new TreeSet<>();

    private long first;
    private long last;

    Search(Stamp stamp, long head, Map<String, Long> sources) {
      this.stamp = stamp;
      first = head;
      sources.forEach((source, stands) -> {
        if (stands > stamp.end(source)) {
          open.add(source);
        }
      });
    }

    void see(Logged change) {
      if (stamp.lacks(change)) {
        first = Math.min(first, change.position() - 1);
      } else {
        last = Math.max(last, change.position());
      }
      if (!open.isEmpty() && change.offset() - 1 <= stamp.end(change.source())) {
        open.remove(change.source());
      }
    }
  }

  private static RefusedException gone(String what, long logAfter) {
    return new RefusedException(
        "log_gone",
        "the log after %s is gone: it is kept only after position %d. Build again from a newer cut"
            .formatted(what, logAfter));
  }

  static String quote(String source) {
    return BytesJson.quote(source.getBytes(UTF_8));
  }
}
