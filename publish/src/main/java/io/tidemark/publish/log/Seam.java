package io.tidemark.publish.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.write.Copy;
import io.tidemark.formats.BytesJson;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.work.Job;
import java.util.Map;
import java.util.TreeSet;

/**
 * Where a stamp lies in the log. A plain position is a point; offsets make a ragged stretch.
 *
 * @param first the table reflects every change up to this position, but for erasures that have no
 *     source
 * @param fed and every source's record up to this one
 * @param last and no change after this one
 */
public record Seam(Stamp stamp, long first, long fed, long last) {
  static final int STEP = 100_000;

  /** The place of the latest change on each axis, as of some moment at or after a position. */
  public record Known(long position, Map<String, Long> lastChanges) {}

  public static Seam at(long position) {
    return new Seam(Stamp.at(position), position, position, position);
  }

  /**
   * Refuses a stamp that is ahead of the log, behind what is left of it, or leaves out a source.
   * One that it alone names has yet to start.
   *
   * @param sources the offset at which each source stands
   */
  public static void check(Stamp stamp, long logAfter, long head, Map<String, Long> sources) {
    if (stamp.at() > head) {
      throw new NotAllowedException(
          "stamp_in_future",
          "position %d is in the future: the log's head is %d".formatted(stamp.at(), head));
    }
    if (stamp.offsets() == null && stamp.at() < logAfter) {
      throw gone("position " + stamp.at(), logAfter, "");
    }
    Map<String, Long> offsets = stamp.offsets();
    if (offsets == null) {
      return;
    }
    for (String source : new TreeSet<>(sources.keySet())) {
      // No change is ever logged under the source that counts a followed log.
      if (!offsets.containsKey(source) && !source.equals(Copy.SOURCE)) {
        throw new NotAllowedException(
            "source_missing",
            "the offsets lack the source %s: give its last offset in the build, or -1 for none"
                .formatted(quote(source)));
      }
    }
    offsets.forEach((source, offset) -> {
      Long stands = sources.get(source);
      if (stands != null && offset > stands) {
        throw new NotAllowedException(
            "stamp_in_future",
            "offset %d of the source %s is in the future: the log has %s"
                .formatted(
                    offset, quote(source), stands < 0 ? "nothing of it" : "it up to " + stands));
      }
    });
  }

  /**
   * Finds a stamp that has passed {@link #check}, reading back from the head as far as needed.
   *
   * @param givenUp the build may go without the dropped changes with no source up to this position
   */
  public static Seam locate(
      Stamp stamp, Log log, long logAfter, long head, Known known, long givenUp, Job job) {
    if (stamp.offsets() == null) {
      return at(stamp.at());
    }
    var search = new OffsetSearch(stamp, log, logAfter, head, known);
    search.run(job);
    if (search.lastGone <= givenUp) {
      search.open.remove(Stamp.POSITIONS);
    }
    // Even a log that is whole lacks the changes that its sources made in a former one.
    if (!search.open.isEmpty()) {
      String axis = search.open.first();
      throw gone(
          axis.equals(Stamp.POSITIONS)
              ? "position %d (--at, for the changes that have no source)".formatted(stamp.at())
              : "offset %d of the source %s".formatted(stamp.end(axis), quote(axis)),
          logAfter,
          axis.equals(Stamp.POSITIONS)
              ? ". If this build has those up to position %d, or they were only erasures that release 0.2.0 saved, give that as --at. To give them up, add %s once"
                  .formatted(search.lastGone, Guess.FORMER.flag())
              : "");
    }
    return new Seam(stamp, search.first, search.fed, Math.max(search.first, search.last));
  }

  /**
   * Erasures with no source need no position in a stamp. So a build counts as later than those that
   * lie before a change which it holds, and before all that it lacks.
   */
  public Seam pastErasures(Log log, long logAfter) {
    return new Seam(new Stamp(lastHeld(log, logAfter, first), stamp.offsets()), first, fed, last);
  }

  /**
   * The position of the last change that the build has, before the first record of a source that it
   * lacks. Sweeps, erasures and direct writes after that say nothing of when its job read.
   */
  public long reached(Log log, long logAfter) {
    return Math.clamp(lastHeld(log, logAfter, fed), Math.min(logAfter, fed), fed);
  }

  private long lastHeld(Log log, long logAfter, long through) {
    long floor = Math.max(logAfter, stamp.at());
    long[] held = {stamp.at()};
    for (long end = through; end > floor && held[0] == stamp.at(); end -= STEP) {
      log.forEach(
          Math.max(floor, end - STEP),
          end,
          change -> held[0] = stamp.lacks(change) ? held[0] : change.position());
    }
    return held[0];
  }

  private static NotAllowedException gone(String what, long logAfter, String otherwise) {
    return new NotAllowedException(
        "log_gone",
        "the log after %s is gone: %s. Build again from a newer cut%s"
            .formatted(
                what,
                logAfter > 0
                    ? "it is kept only after position " + logAfter
                    : "this log starts from a later state of a former one",
                otherwise));
  }

  public static String quote(String source) {
    return BytesJson.quote(source.getBytes(UTF_8));
  }
}
