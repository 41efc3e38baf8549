package io.tidemark.publish.merge;

import io.tidemark.core.row.Deadlines;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.roll.CrossedChanges;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.roll.Shortfall;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a build has left out, though it holds the change that last made them. They stay out
 * unless they may just have expired for the job, so it works out what the job saw of each.
 */
final class LeftOutRows {
  private final int partition;
  private final RollForward log;
  private final Stamp stamp;
  private final JobTime jobTime;

  /** By key, the position of the first change that the build lacks, until its past is known. */
  private final Map<EncodedRow, Long> unknown = new HashMap<>();

  /** Those that stay out whatever their past. */
  private final Keys plain = new Keys();

  private final Rows seen = new Rows();

  LeftOutRows(int partition, RollForward log, Stamp stamp, JobTime jobTime) {
    this.partition = partition;
    this.log = log;
    this.stamp = stamp;
    this.jobTime = jobTime;
  }

  void consider(EncodedRow key, CrossedChanges crossing, @Nullable EncodedRow live) {
    if (crossing.isLeftOut()
        && jobTime.stillHeld(time -> crossing.outlives(live, time), log.time())) {
      plain.add(key);
    } else if (crossing.isLeftOut() && !crossing.endsDeleted()) {
      unknown.put(key, crossing.firstPosition());
    }
  }

  /** Gives the keys of the rows that may or may not have expired for the job. */
  Set<EncodedRow> retrace(LiveTable table) {
    retrace(table.earlier());
    // Only expiring increments may have joined older windows, and ended with them.
    unknown.keySet().removeIf(key -> !outlives(key) || seen.at(key, Deadlines.LATEST) != null);
    if (table.earlierByLog().logIsWhole()) {
      retrace(table.earlierByLog());
    }
    return unknown.keySet();
  }

  /** Applies to the earlier rows only the changes that the build holds. */
  private void retrace(EarlierRows earlier) {
    var firsts = new HashMap<>(unknown);
    Keys keys = Keys.of(firsts.keySet());
    Shortfall.Stretch stretch = log.stretch(partition, keys);
    earlier.visit(
        partition,
        keys,
        stretch,
        new HashSet<>(firsts.values()),
        (logged, row) -> {
          unknown.remove(key(logged));
          seen.set(key(logged), row);
        });
    stretch.forEachPiece(piece ->
        seen.apply(
            piece.stream()
                .filter(
                    logged -> logged.position() > firsts.getOrDefault(key(logged), Long.MAX_VALUE))
                .filter(logged -> !stamp.lacks(logged))
                .map(Logged::change)
                .toList()));
  }

  private static EncodedRow key(Logged logged) {
    return EncodedRow.ofKey(logged.change().key());
  }

  boolean staysOut(EncodedRow key) {
    return plain.contains(key) || outlives(key);
  }

  /** Whether the job's row has yet to expire, so that only the job can have ended it. */
  private boolean outlives(EncodedRow key) {
    return jobTime.stillHeld(time -> outlives(key, time), log.time());
  }

  boolean outlives(EncodedRow key, long time) {
    return seen.at(key, time) != null;
  }
}
