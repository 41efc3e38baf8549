package io.tidemark.server.origin.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Encoder;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The seam audit on the rig's workload: each build is stamped right, a minute late and a minute
 * early. It prints a line for each. System properties scale it up to measure the error rates.
 */
class SeamAuditRatesTest {
  private static final int BUILDS = Integer.getInteger("builds", 2);
  private static final long FIRST_SEED = Long.getLong("seed", 6);
  private static final int ROWS = Integer.getInteger("rows", 2_000);
  private static final int MINUTE = 60 * Integer.getInteger("rate", 100);
  private static final int BATCH = 40;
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

  /** How far the named position may be from the true one. */
  private static final int TOLERANCE = 100;

  @TempDir Path scratch;

  @Test
  void rightStampsPassAndStampsAMinuteOffAreRefused() throws IOException {
    var errors = new ArrayList<String>();
    try (var workers = new Workers(2)) {
      for (long seed = FIRST_SEED; seed < FIRST_SEED + BUILDS; seed++) {
        Churn churn = CHURNS.get((int) (seed % CHURNS.size()));
        var night = new Night(new Workload(seed, ROWS));
        try (var spill = new Spill(scratch)) {
          night.build(churn, spill);
          var audit =
              new SeamAudit(night, night, new UploadedRows(spill, List.of("")), workers, new Job());
          Verdict right = audit.run(Seam.at(night.cut), 0, night.head);
          Long late = night.error(audit.run(Seam.at(night.cut + MINUTE), 0, night.head));
          Long early = night.error(audit.run(Seam.at(night.cut - MINUTE), 0, night.head));
          String line =
              "seed=%d churn=%s whole=%s right=%s late_off_by=%s early_off_by=%s"
                  .formatted(
                      seed,
                      churn.share(),
                      churn.whole(),
                      right.wrong() ? "refused" : right.confirmed() ? "confirmed" : "unsure",
                      late,
                      early);
          System.out.println(line);
          if (right.wrong()
              || Stream.of(late, early).anyMatch(off -> off == null || Math.abs(off) > TOLERANCE)) {
            errors.add(line);
          }
        }
      }
    }
    assertThat(errors).isEmpty();
  }

  /** Five minutes of log with a cut in the third, and the live table at its end. */
  private static final class Night implements Log, LiveRows {
    final long head = 5L * MINUTE;
    final long cut;
    private final Workload workload;
    private final List<Batch> batches = new ArrayList<>();
    private final Rows table = new Rows();

    Night(Workload workload) {
      this.workload = workload;
      cut = 2L * MINUTE + new SplittableRandom(workload.seed()).nextInt(MINUTE);
      for (long after = 0; after < head; after += BATCH) {
        List<Change> changes =
            LongStream.range(after, after + BATCH).mapToObj(n -> Changes.of(workload, n)).toList();
        batches.add(Batch.of(after, 0, 0, List.of(Write.of(changes))));
      }
      for (int key = 0; key < workload.rows(); key++) {
        table.apply(List.of(Change.put(workload.key(key), workload.initialRow(key))));
      }
    }

    void build(Churn churn, Spill spill) throws IOException {
      advance(0, cut);
      var block = new UploadBlock();
      for (int number = 0; number < workload.keys(); number++) {
        String key = workload.key(number);
        Row row = table.get(Row.ofKey(key.getBytes(UTF_8)));
        if (row != null) {
          Map<String, String> tags = tags(row).toMap();
          workload.rebuild(number, tags, churn);
          Encoder encoded = new Encoder().string(key).raw(Tags.of(tags).encoded());
          block.add(0, number, encoded.array(), encoded.length());
        }
        if (block.isFull() || number == workload.endKey()) {
          spill.append(block.pack());
        }
      }
      advance(cut, head);
    }

    private void advance(long after, long through) {
      var changes = new ArrayList<Change>();
      forEach(after, through, logged -> changes.add(logged.change()));
      table.apply(changes);
    }

    private static Tags tags(Row row) {
      return Tags.fromEncoded(
          Arrays.copyOfRange(row.array(), row.tagsOffset(), row.offset() + row.length()));
    }

    /** How far the position that a refusal names is from the cut; null if it was not refused. */
    Long error(Verdict verdict) {
      return verdict.wrong() ? verdict.fits().get(Stamp.POSITIONS) - cut : null;
    }

    @Override
    public long after() {
      return 0;
    }

    @Override
    public Iterator<Batch> batches(long after, long through) {
      return batches.listIterator((int) (after / BATCH));
    }

    @Override
    public State read(Set<Row> keys, long atLeast, Job job) {
      var rows = new HashMap<Row, Tags>();
      keys.stream()
          .map(table::get)
          .filter(Objects::nonNull)
          .forEach(row -> rows.put(row, tags(row)));
      return new State(head, rows);
    }
  }
}
