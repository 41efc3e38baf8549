package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.audit.AuditVerdict;
import io.tidemark.publish.audit.Rivals;
import io.tidemark.publish.audit.SeamAudit;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.upload.UploadedRows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Spill;
import io.tidemark.publish.work.Workers;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The seam audit on the rig's workload: each build is stamped right, a minute late and a minute
 * early. It prints a line for each. System properties scale it up to measure the error rates.
 */
class SeamAuditRatesTest {
  private static final int BUILDS = Integer.getInteger("builds", 2);
  private static final long FIRST_SEED = Long.getLong("seed", 13);
  private static final int ROWS = Integer.getInteger("rows", 2_000);
  private static final int MINUTE = 60 * Integer.getInteger("rate", 100);
  private static final List<Churn> CHURNS =
      List.of(
          new Churn(1, 0.02, false),
          new Churn(1, 0.1, false),
          new Churn(1, 0.3, false),
          new Churn(1, 1, false),
          new Churn(1, 0.1, true),
          new Churn(1, 0.3, true),
          new Churn(1, 0.7, true),
          new Churn(1, 1, true));

  /** How far a named position or offset may be from the true one. */
  private static final int TOLERANCE = 100;

  @TempDir Path scratch;

  @ParameterizedTest
  @EnumSource
  void rightStampsPassAndStampsAMinuteOffAreRefused(Night.Feed feed) throws IOException {
    auditBuilds(feed, FIRST_SEED, BUILDS, 2);
  }

  @Test
  void positionsAreJudgedAsWellOnOtherData() throws IOException {
    auditBuilds(Night.Feed.POSITIONS, 6, 2, 1);
  }

  @Test
  void scatteredKeysAreJudgedAsStrictlyWhereTheBuildKeepsWhatWasSet() throws IOException {
    auditBuilds(Night.Feed.SCATTERED, 1, 1, 1);
  }

  private void auditBuilds(Night.Feed feed, long firstSeed, int builds, int seedsPerChurn)
      throws IOException {
    var errors = new ArrayList<String>();
    try (var workers = new Workers(2)) {
      for (long seed = firstSeed; seed < firstSeed + builds; seed++) {
        Churn churn = CHURNS.get((int) (seed / seedsPerChurn % CHURNS.size()));
        var night = new Night(new Workload(seed, ROWS), feed, MINUTE);
        try (var spill = new Spill(scratch)) {
          night.build(churn, spill);
          var rows = new UploadedRows(spill, List.of(""));
          Stamp right = night.stamp(_ -> 0);
          AuditVerdict verdict = audit(night, rows, right, workers);
          var line =
              new StringBuilder(
                  "feed=%s seed=%d churn=%s whole=%s right=%s"
                      .formatted(feed, seed, churn.share(), churn.whole(), word(verdict)));
          // Only counters are left, and the audit cannot use one that several sources add to.
          boolean blind = feed == Night.Feed.SCATTERED && churn.whole() && churn.share() > 0.5;
          // Exactness shows only where the job keeps the changes next to the stamp.
          boolean sound = !verdict.wrong();
          for (var wrong : wrongStamps(night, feed).entrySet()) {
            Stamp stamp = wrong.getValue();
            AuditVerdict found = audit(night, rows, stamp, workers);
            Long off = error(found, stamp, right);
            line.append(" %s=%s/%s".formatted(wrong.getKey(), word(found), off));
            sound &= blind ? !found.confirmed() : off != null && off <= TOLERANCE;
          }
          System.out.println(line);
          if (!sound) {
            errors.add(line.toString());
          }
        }
      }
    }
    assertThat(errors).isEmpty();
  }

  private static String word(AuditVerdict verdict) {
    return verdict.wrong() ? "refused" : verdict.confirmed() ? "confirmed" : "unsure";
  }

  private static Map<String, Stamp> wrongStamps(Night night, Night.Feed feed) {
    var stamps = new TreeMap<String, Stamp>();
    stamps.put("late", night.stamp(_ -> MINUTE));
    stamps.put("early", night.stamp(_ -> -MINUTE));
    if (feed != Night.Feed.POSITIONS) {
      var two = Map.of("tags-5", MINUTE, "tags-9", -MINUTE);
      stamps.put("two", night.stamp(axis -> two.getOrDefault(axis, 0)));
    }
    return stamps;
  }

  private static AuditVerdict audit(Night night, UploadedRows rows, Stamp stamp, Workers workers) {
    var job = new Job();
    Seam seam = Seam.locate(stamp, night, 0, night.head(), new Seam.Known(0, Map.of()), 0, job);
    var nothingKnown =
        new Rivals(seam, false, "", new VersionHistory(List.of()), List.of(), Set.of());
    return new SeamAudit(night, night, rows, _ -> false, workers, job)
        .run(nothingKnown, 0, night.head());
  }

  /**
   * How far a stamp that is corrected as its refusal says remains from the right one, on its worst
   * axis; null if it was not refused.
   */
  private static Long error(AuditVerdict verdict, Stamp stamp, Stamp right) {
    if (!verdict.wrong()) {
      return null;
    }
    Set<String> axes = right.offsets() == null ? Set.of(Stamp.POSITIONS) : right.offsets().keySet();
    return axes.stream()
        .map(axis -> Math.abs(verdict.fits().getOrDefault(axis, stamp.end(axis)) - right.end(axis)))
        .max(Long::compare)
        .orElseThrow();
  }
}
