package io.tidemark.publish;

import io.tidemark.api.publish.Guess;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.build.LiveRows;
import io.tidemark.publish.build.Measures;
import io.tidemark.publish.build.SentRows;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.NameSample;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import java.util.List;
import java.util.Set;

/** Checks that a build is like the version that it follows: in size, keys and tag names. */
record Likeness(Measures draft, long base) {
  private static final double MAX_SHRINKAGE = 0.3;
  private static final double MAX_GROWTH = 0.7;

  /** A smaller table may well be replaced whole. */
  private static final int MIN_ROWS = 100;

  private static final int MIN_ROWS_OF_A_PART = 20;
  private static final int SAMPLED_ROWS = 1_000;

  /** A read of a placed table pauses its parts, and takes three round trips. */
  private static final int KEYS_A_READ = 250;

  /** {@code lapsed} has expired since the last change, so the version has it and no reader will. */
  void checkSize(Weight lapsed) {
    checkSize("rows", draft.totals().rows() - lapsed.rows(), draft.base().rows());
    checkSize("bytes", draft.totals().bytes() - lapsed.bytes(), draft.base().bytes());
  }

  private void checkSize(String unit, long next, long old) {
    boolean small = old - next > old * MAX_SHRINKAGE;
    if (small || next - old > old * MAX_GROWTH) {
      throw new NotAllowedException(
          "size_changed",
          "the size check failed: the table has %d %s, over %.0f%% %s version %d's %d. If that is right, add %s"
              .formatted(
                  next,
                  unit,
                  100 * (small ? MAX_SHRINKAGE : MAX_GROWTH),
                  small ? "below" : "above",
                  base,
                  old,
                  Guess.SIZE.flag()));
    }
  }

  /**
   * A lost last part leaves no gap in the names. It shows as fewer parts than the last whole build
   * had, together with at least half of the rows that so many parts would hold. After a restore, a
   * failover or an upgrade, that build may have had one more. If the job wrote more parts than last
   * time, it shows only as the removal of many rows, which a right job may mean.
   */
  void checkParts(int parts, VersionHistory history, Weight lapsed) {
    Basis last =
        history.ancestry(base).stream()
            .map(version -> version.terms().basis())
            .filter(basis -> basis != null && !basis.isChangedOnly())
            .findFirst()
            .orElse(null);
    if (last != null) {
      compareParts(parts, last, lapsed);
    }
    long removed = draft.difference().removed();
    if (parts > 1
        && removed >= MIN_ROWS_OF_A_PART
        && 2.0 * removed * parts >= draft.totals().rows()) {
      throw incomplete(
          "removes %d rows of version %d, as a lost one of its %d parts could, and has no row count"
              .formatted(removed, base, parts));
    }
  }

  private void compareParts(int parts, Basis last, Weight lapsed) {
    int before = last.isWhole() ? last.parts() : parts > 1 ? parts + 1 : 0;
    long old = draft.base().rows();
    long fewer = old - (draft.totals().rows() - lapsed.rows());
    if (parts < before
        && fewer >= MIN_ROWS_OF_A_PART
        && 2.0 * fewer / old >= 1 - (double) parts / before) {
      throw incomplete(
          "has %d parts where the last %s, and %d rows fewer than version %d"
              .formatted(
                  parts, last.isWhole() ? "had " + before : "may have had more", fewer, base));
    } else if (last.isWhole()
        && last.counted()
        && (parts < before || draft.difference().removed() > lapsed.rows())) {
      throw incomplete(
          "lacks parts or rows of version %d, and unlike the last one has no row count"
              .formatted(base));
    }
  }

  private static NotAllowedException incomplete(String sign) {
    return new NotAllowedException(
        "unexpected_rows",
        "a part may be missing: the build %s. If the table is whole, give its rows in the stamp or with --expect-rows, or add %s"
            .formatted(sign, Guess.PARTS.flag()));
  }

  /** Counted against the smaller table, so that growing or shrinking is the size check's affair. */
  void checkKeys() {
    long old = draft.base().rows();
    long shared = old - draft.difference().removed();
    long smaller = Math.min(old, draft.totals().rows());
    if (smaller >= MIN_ROWS && shared < smaller / 2) {
      throw another(
          "only %d of its %d keys are in version %d"
              .formatted(shared, draft.totals().rows(), base));
    }
  }

  /** Holds one partition of the build at a time, and no live tag, however wide the rows are. */
  void checkNames(SentRows rows, LiveRows live, Job job) {
    var names = new NameSample();
    List<EncodedRow> keys = rows.sample(SAMPLED_ROWS, names, job);
    var liveNames = new NameSample();
    int found = 0;
    for (int from = 0; from < keys.size(); from += KEYS_A_READ) {
      var some = Set.copyOf(keys.subList(from, Math.min(keys.size(), from + KEYS_A_READ)));
      LiveRows.State state =
          live.read(
              some,
              (_, tag) -> {
                liveNames.addOne(tag);
                return false;
              },
              0,
              job);
      if (state == null) {
        return;
      }
      found += state.rows().size();
    }
    if (found >= MIN_ROWS && !liveNames.isEmpty() && !names.overlaps(liveNames)) {
      throw another(
          "none of the tag names in %d of its rows is one that they have now".formatted(found));
    }
  }

  private static NotAllowedException another(String sign) {
    return new NotAllowedException(
        "another_table",
        "this looks like another table: %s. If it is the right one, add %s"
            .formatted(sign, Guess.TABLE.flag()));
  }
}
