package io.tidemark.publish.log;

import io.tidemark.publish.log.OffsetIndex.Stretch;
import io.tidemark.publish.work.Job;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Goes back through the log until it has passed a stamp's offsets. Of the stretches on the way it
 * reads only those that decide the seam's ends. One thread.
 */
final class OffsetSearch {
  private final Stamp stamp;
  private final Log log;
  private final long logAfter;
  private final long head;
  private final Seam.Known known;

  /** The axes on which the build may lack changes that lie further back. */
  final TreeSet<String> open = new TreeSet<>();

  /** As in a {@link Seam}. */
  long first;

  long fed;
  long last;

  /** Once all is seen, the position of the last change with no source that the log has dropped. */
  long lastGone;

  // Of the stretches that were passed over, those that may move each of the three.
  private @Nullable Stretch firstLacking;
  private @Nullable Stretch firstUnfed;
  private @Nullable Stretch lastHeld;

  OffsetSearch(Stamp stamp, Log log, long logAfter, long head, Seam.Known known) {
    this.stamp = stamp;
    this.log = log;
    this.logAfter = logAfter;
    this.head = head;
    this.known = known;
    first = head;
    fed = head;
    lastGone = known.lastChanges().getOrDefault(Stamp.POSITIONS, 0L);
    known
        .lastChanges()
        .forEach((axis, place) -> {
          if (place > stamp.end(axis)) {
            open.add(axis);
          }
        });
  }

  void run(Job job) {
    OffsetIndex index = log.offsets();
    Stretch later = null;
    for (long end = head; goesOn(end); ) {
      job.report("finding the offsets in the log", (double) (head - end) / (head - logAfter));
      long start = index == null ? logAfter : (end - 1) / index.size() * index.size();
      if (index != null && end - start == index.size() && start > logAfter) {
        later = index.endingAt(end, later == null ? index.chainAt(end) : later.firstChain(), job);
      } else {
        later = null;
      }
      if (later != null && goesPast(later)) {
        passOver(later);
        end = start;
      }
      // With no more than is needed, as a source that went back has other records further on.
      while (end > start && goesOn(end)) {
        job.check();
        long from = Math.max(Math.max(start, logAfter), end - Seam.STEP);
        read(from, end);
        end = from;
      }
    }
    Stream.of(firstLacking, firstUnfed, lastHeld)
        .flatMap(Stream::ofNullable)
        .distinct()
        .forEach(stretch -> read(stretch.after(), stretch.through()));
  }

  private boolean goesOn(long end) {
    return end > logAfter && (end > known.position() || !open.isEmpty());
  }

  private boolean goesPast(Stretch stretch) {
    Map<String, OffsetIndex.Places> axes = stretch.axes();
    return stretch.after() > known.position()
        || open.stream()
            .anyMatch(axis -> {
              OffsetIndex.Places places = axes.get(axis);
              return places == null || places.previous() > stamp.end(axis);
            });
  }

  private void passOver(Stretch stretch) {
    stretch
        .axes()
        .forEach((axis, places) -> {
          long end = stamp.end(axis);
          if (places.most() > end) {
            firstLacking = stretch;
            firstUnfed = axis.isEmpty() ? firstUnfed : stretch;
          }
          if (places.least() <= end && lastHeld == null) {
            lastHeld = stretch;
          }
          reach(axis, places.previous());
        });
  }

  private void reach(String axis, long previous) {
    if (axis.isEmpty()) {
      lastGone = Math.min(lastGone, previous);
    }
    if (previous <= stamp.end(axis)) {
      open.remove(axis);
    }
  }

  private void read(long after, long through) {
    log.range(after, through).forEachRemaining(batch -> Placed.forEach(batch, this::see));
  }

  private void see(Placed write) {
    long end = stamp.end(write.axis());
    for (int i = 0; i < write.count(); i++) {
      long position = write.position(i);
      if (position <= logAfter || position > head || write.isSweep(i)) {
        continue;
      }
      if (write.place(i) <= end) {
        last = Math.max(last, position);
      } else if (!write.needsNoPlace(i)) {
        first = Math.min(first, position - 1);
        fed = write.axis().isEmpty() ? fed : Math.min(fed, position - 1);
      }
    }
    if (write.position(0) > logAfter) {
      reach(write.axis(), write.previous());
    }
  }
}
