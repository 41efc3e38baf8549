package io.tidemark.publish.past;

import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.DoubtedTimes;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Past;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.SiftedLog;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.work.Job;
import java.time.Instant;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Finds the version and position of a time. Times are Unix seconds, as the log's are, and each
 * stands for the end of its second. The caller keeps the log held.
 *
 * @param whole whether the table had no changes before the first era, in this log or a former one
 */
public record Times(
    List<Past.Era> eras, Log log, long head, long now, boolean whole, DoubtedTimes doubts) {
  /** Two clocks may differ by so much. */
  private static final long SLACK_SECONDS = 60;

  /** Blocks until this origin has applied all that was saved. */
  public static Times of(BuildSite site, LongSupplier unixMillis, Job job) {
    long head = job.await(site.versions().sync());
    Past past = site.versions().past();
    List<Past.Era> eras = past.eras();
    if (eras.isEmpty()) {
      throw site.versions().history().live().isEmpty()
          ? new NotAllowedException("no_version", "no table has been published yet")
          : new NotAllowedException(
              "feature_disabled",
              "the origins keep a table's past only once the feature release-5 is enabled");
    }
    Basis first =
        site.versions().history().get(1).map(version -> version.terms().basis()).orElse(null);
    boolean whole =
        eras.getFirst().version() == 1
            && eras.getFirst().position() == 0
            && (first == null || first.isWhole());
    return new Times(
        eras,
        site.log(),
        Math.max(head, eras.getLast().position()),
        unixMillis.getAsLong() / 1000,
        whole,
        past.doubts());
  }

  public long earliest() {
    return eras.getFirst().unixMillis() / 1000;
  }

  /**
   * The time itself, or the present for one that is a little ahead. Refuses one that is not kept.
   */
  long checked(long time) {
    if (time < earliest()) {
      throw notKept(earliest());
    }
    requireSure(time);
    if (time > now + SLACK_SECONDS) {
      throw new NotAllowedException(
          "time_in_future",
          "that time has yet to come: it is %s now".formatted(Instant.ofEpochSecond(now)));
    }
    return Math.min(time, now);
  }

  /** Refuses a time by which nobody knows what had been saved. */
  public void requireSure(long time) {
    DoubtedTimes.Span span = doubts.at(time).orElse(null);
    if (span != null) {
      throw new NotAllowedException(
          "time_in_doubt",
          "the origins could not tell how long an outage took, so it is not known what was saved by that time. Give one before %s, or %s"
              .formatted(
                  Instant.ofEpochSecond(span.fromMillis() / 1000),
                  span.isOpen()
                      ? "end the doubt as `tidemark check` says"
                      : "after " + Instant.ofEpochSecond(span.toMillis() / 1000)));
    }
  }

  private static NotAllowedException notKept(long earliest) {
    return new NotAllowedException(
        "time_not_kept",
        "that time is not kept: the earliest is " + Instant.ofEpochSecond(earliest));
  }

  /** The index of the era at a time that is kept. */
  int eraAt(long time) {
    int index = eras.size() - 1;
    while (index > 0 && eras.get(index).unixMillis() / 1000 > time) {
      index--;
    }
    return index;
  }

  /** The last position of an era. */
  long end(int era) {
    return era == eras.size() - 1 ? head : eras.get(era + 1).position();
  }

  /** The last position of an era that was saved by a time, or else the era's start. */
  long positionAt(int era, long time) {
    return lastBy(time, eras.get(era).position(), end(era));
  }

  /**
   * When this cluster saved a change. Its own date is earlier if it is a standby's copy, or came
   * while the log's time was held after a restore or a takeover.
   */
  long savedAt(long position) {
    Past.Era era =
        eras.reversed().stream()
            .filter(each -> each.position() < position)
            .findFirst()
            .orElse(eras.getFirst());
    long millis = log.range(position - 1, position).next().savedAtMillis() + era.downMillis();
    return Math.max(log.timeAt(position), millis / 1000);
  }

  /** The last position in a range of the log that was saved by a time. */
  long lastBy(long time, long first, long last) {
    while (first < last) {
      long middle = first + (last - first + 1) / 2;
      if (savedAt(middle) <= time) {
        first = middle;
      } else {
        last = middle - 1;
      }
    }
    return first;
  }

  /**
   * The position before a period's first change. Refuses a period that begins before what is kept.
   */
  long before(long since) {
    Past.Era first = eras.getFirst();
    if (since > earliest()) {
      checked(since - 1);
    } else if (!whole) {
      throw notKept(earliest() + 1);
    }
    return lastBy(since - 1, first.position(), head);
  }

  /** The log that leads from these chains' snapshots to the head, for one key or some. */
  BuildSite sifted(BuildSite site, EncodedRow key, Stream<VersionChain> chains, Job job) {
    var keys = new KeyFilter(1);
    keys.add(key.hash());
    return sifted(site, keys, chains, job);
  }

  BuildSite sifted(BuildSite site, KeyFilter keys, Stream<VersionChain> chains, Job job) {
    long after = chains.mapToLong(chain -> chain.snapshot().position()).min().orElse(head);
    return site.with(SiftedLog.of(site, keys.predicate(), after, head, job));
  }
}
