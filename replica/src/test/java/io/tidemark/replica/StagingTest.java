package io.tidemark.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.version.Manifest;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Rot;
import io.tidemark.store.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How a staging ends when its own memory fails it, or the table overtakes it. */
class StagingTest {
  private final Simulation sim = new Simulation(1);
  private final WholeLog feed = new WholeLog();
  private final ReplicaParts parts = feed.parts(sim.host("subscriber"));
  private final Table table = parts.table();
  private final List<Staging.End> ends = new ArrayList<>();

  @AfterEach
  void freeMemory() {
    table.close();
  }

  @Test
  void aDeltaWhoseWaitingEditsRotIsDroppedAndCanBeStagedAgain() throws Exception {
    WholeLog.serveEmpty(parts);
    table.apply(List.of(Change.put("k", Map.of("tag", "old"))), 0);
    // Only the edit of a row that has been written since the delta's position waits.
    var written = Write.of(List.of(Change.removeTags("k", "other")));
    feed.log.add(Batch.of(0, Batch.FIRST_CHAIN, 0, List.of(written)));
    parts.served().follow(() -> {});
    Digest served = table.digest();
    var entries = new Encoder();
    RowChunk.addEdit(entries, row("new"), new byte[0]);
    Step delta = delta(new RowChunk(0, Shards.COUNT, entries.toBytes()));

    Staging rotting = begin(delta);
    sim.runUntil(() -> rotting.chunksStaged() == 1 && Rot.inWaitingEdits(table), ofSeconds(5));
    sim.runUntil(() -> ends.size() == 1, ofSeconds(5));
    assertThat(ends.getFirst())
        .isInstanceOfSatisfying(
            Staging.Failed.class, end -> assertThat(end.reason()).contains("staged delta"));
    assertThat(table.digest()).isEqualTo(served);

    begin(delta);
    sim.runUntil(() -> ends.size() == 2, ofSeconds(5));
    assertThat(ends.getLast()).isInstanceOf(Staging.Switched.class);
    assertThat(table.version()).isEqualTo(2);
    assertThat(table.digest()).isEqualTo(digestOf(row("new")));
  }

  @Test
  void aDeltaOfOneHistoryIsNotTakenByATableThatWentOnInAnother() throws Exception {
    WholeLog.serveEmpty(parts);
    parts.served().switched(WholeLog.ID, Batch.FIRST_CHAIN, true, WholeLog.WENT_BACK);
    Step delta = delta(new RowChunk(0, Shards.COUNT, new byte[0]));

    begin(delta.committedIn(WholeLog.at(10)));
    sim.runFor(ofSeconds(5));

    assertThat(ends).containsExactly(new Staging.Failed("the origins' history changed meanwhile"));
  }

  @Test
  void aStageThatTheTableOvertookIsVerifiedThoughNoWriteFollows() throws Exception {
    WholeLog.serveEmpty(parts);
    Digest empty = table.digest();
    save(Change.delete("k"));
    parts.served().follow(() -> {});
    long chain = save(Change.delete("k"));
    save(Change.put("k", Map.of("tag", "new")));
    var to = new Manifest.Table(WholeLog.ID, 2, 0, 2, chain, empty, 0, 0);
    Staging staging =
        stage(Step.snapshot(2, store(to, new RowChunk(0, Shards.COUNT, new byte[0]))), 3);
    sim.runFor(ofSeconds(1));

    // The table goes from before the finished stage's position to past it in one step.
    parts.served().follow(staging::onApplied);
    staging.allow(Needs.Reach.SWITCH);
    sim.runFor(ofSeconds(5));
    assertThat(ends).singleElement().isInstanceOf(Staging.Switched.class);
    assertThat(table.version()).isEqualTo(2);
    assertThat(table.position()).isEqualTo(3);
  }

  @Test
  void aStageReplaysOnlyAFewLargeChangesAtOnceAndCountsTheirLog() throws Exception {
    WholeLog.serveEmpty(parts);
    var to = new Manifest.Table(WholeLog.ID, 2, 0, 0, Batch.FIRST_CHAIN, table.digest(), 0, 0);
    for (int i = 0; i < 160; i++) {
      save(Change.put("k", Map.of("tag", "x".repeat(1 << 20))));
    }
    while (!parts.served().follow(() -> {}).isEmpty()) {}
    Staging staging =
        stage(Step.snapshot(2, store(to, new RowChunk(0, Shards.COUNT, new byte[0]))), 161);
    sim.runUntil(() -> staging.level() != null, ofSeconds(5));
    assertThat(staging.slices()).as("slices, of at most 16 MiB each").isGreaterThanOrEqualTo(10);

    save(Change.put("k", Map.of("tag", "new")));
    parts.served().follow(staging::onApplied);
    staging.allow(Needs.Reach.SWITCH);
    sim.runFor(ofSeconds(5));
    assertThat(ends)
        .singleElement()
        .isInstanceOfSatisfying(
            Staging.Switched.class,
            end -> assertThat(end.logBytes()).isEqualTo(parts.served().appliedBytes()));
  }

  /** Returns the chain after it. */
  private long save(Change change) {
    return feed.save(List.of(change));
  }

  private static byte[] row(String value) {
    return new Encoder().bytes("k".getBytes(UTF_8)).string("tag").string(value).toBytes();
  }

  private static Digest digestOf(byte[] row) {
    return Digest.ofRow(row, 0, row.length);
  }

  private Step delta(RowChunk chunk) throws IOException {
    var to =
        new Manifest.Table(WholeLog.ID, 2, 1, 0, Batch.FIRST_CHAIN, digestOf(row("new")), 1, 0);
    return Step.delta(2, store(to, chunk));
  }

  private Transfer store(Manifest.Table to, RowChunk chunk) throws IOException {
    byte[] packed = chunk.pack();
    try (Chunks.Writer writer = parts.chunks().write()) {
      writer.add(chunk.describe(packed), packed);
      var id = writer.finish(new Manifest(to, List.of(chunk.describe(packed))));
      return new Transfer(id, to.base(), to.position(), packed.length);
    }
  }

  private Staging begin(Step step) {
    Staging staging = stage(step, 1);
    staging.allow(Needs.Reach.SWITCH);
    return staging;
  }

  private Staging stage(Step step, long agreedAt) {
    feed.catalog = new Catalog(WholeLog.ID, 2, List.of(), List.of(), 2, null, 0, 0);
    feed.agreed = List.of(new StateDigest(2, agreedAt, digestOf(row("new"))));
    var admission = new Admission(parts, LastServed.NONE, new Target.ByRollout("s"));
    var drain = new Drain(parts, new Target.ByRollout("s"));
    var staging =
        new Staging(
            parts,
            step,
            admission,
            LastServed.NONE,
            new FallbackCheckpoint(parts, Keeper.NONE),
            new Outcomes(parts, drain),
            drain,
            ends::add);
    staging.allow(Needs.Reach.STAGE);
    return staging;
  }
}
