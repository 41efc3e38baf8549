package io.tidemark.replica;

import io.tidemark.core.Tick;
import io.tidemark.core.io.Clock;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.stream.Feed;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version that was served before the last switch. It stays as a stage that follows the log, so
 * that a rollback to it is only another switch. It gives way to all else: another stage, and a
 * table that is short of memory or falls behind the stream.
 */
final class PreviousVersion {
  private static final Logger log = LoggerFactory.getLogger(PreviousVersion.class);

  static final Duration LIFETIME = Duration.ofHours(1);

  /** It is dropped once the table is this late, and has lost ground at so many looks in a row. */
  private static final long LATE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int LOSING_LOOKS = 4;

  private final Clock clock;
  private final Feed feed;
  private final Table table;
  private final Served served;
  private final Trail trail = new Trail();
  private volatile @Nullable Stage stage;
  private long version;
  private long keptAtNanos;
  private long lagNanos;
  private long seenPosition;
  private int losingLooks;

  PreviousVersion(Clock clock, Feed feed, Table table, Served served) {
    this.clock = clock;
    this.feed = feed;
    this.table = table;
    this.served = served;
  }

  /** Switches to a level stage of a later version, and keeps the one that was served. */
  void switchTo(Stage next) {
    stage = next.switchOverKeepingServed();
    version = stage.version();
    keptAtNanos = clock.nanos();
    trail.copy(served.trail(), version);
    review();
  }

  /** Its number; 0 if none is kept. */
  long version() {
    return stage() == null ? 0 : version;
  }

  /** When its time is over. */
  long endNanos() {
    return keptAtNanos + LIFETIME.toNanos();
  }

  /** A rollback may have given it another number, until it switches or {@link #takeBack}. */
  @Nullable Stage stage() {
    if (stage != null && stage.ended()) {
      drop("its memory was needed");
    }
    return stage;
  }

  /** Its counts since it was replaced; null unless it is this version. Safe on any thread. */
  Stage.@Nullable Counts counts(long wanted) {
    Stage kept = stage;
    var last = trail().last();
    return kept != null && last != null && last.version() == wanted ? kept.counts() : null;
  }

  /** Takes back its stage from a rollback that did not switch. Any other stage is abandoned. */
  void takeBack(Stage lent) {
    if (lent.equals(stage())) {
      lent.renumber(version);
    } else {
      lent.abandon();
    }
  }

  /** The states that it has passed. Safe on any thread. */
  Trail trail() {
    return trail;
  }

  /** The table has applied batches. */
  void onApplied() {
    Stage kept = stage();
    if (kept != null) {
      trail.add(served.pointOf(kept, version));
    }
  }

  void scrub(int shard) {
    Stage kept = stage();
    if (kept != null && !kept.scrub(shard)) {
      drop("its memory was damaged");
    }
  }

  /** Called a few times a second. */
  void review() {
    if (stage() == null) {
      return;
    }
    Trail.Comparison comparison = trail.compare(version, feed.agreedDigests(), table.groups());
    if (!table.hasRoomToSpare()) {
      drop("memory is short");
    } else if (clock.nanos() > endNanos()) {
      drop("its hour is over");
    } else if (comparison != null && !comparison.matches()) {
      drop("its digest differs from the origins'");
    } else if (fallsBehind()) {
      drop("the table cannot apply the log to both");
    }
  }

  private boolean fallsBehind() {
    Tick newest = feed.tickAt(Long.MAX_VALUE);
    long freshNanos = served.freshAsOfNanos();
    long lag = newest == null || freshNanos == Table.UNKNOWN ? 0 : newest.atNanos() - freshNanos;
    losingLooks = lag > lagNanos && table.position() > seenPosition ? losingLooks + 1 : 0;
    lagNanos = lag;
    seenPosition = table.position();
    return lag > LATE_NANOS && losingLooks >= LOSING_LOOKS;
  }

  void drop(String why) {
    if (stage != null) {
      log.info("dropped version {}, which was kept for a rollback: {}", version, why);
      stage.abandon();
      stage = null;
      trail.clear();
    }
  }
}
