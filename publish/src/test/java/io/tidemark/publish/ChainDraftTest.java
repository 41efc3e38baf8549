package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.RowChunk;
import io.tidemark.core.VersionChain;
import io.tidemark.origin.control.Published;
import io.tidemark.publish.build.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a build is stored as a delta, and what stands between that delta and its commit. */
class ChainDraftTest {
  private TestOrigin origin;
  private final Model table = Model.empty();

  @BeforeEach
  void firstTable(@TempDir Path scratch) throws IOException {
    origin = new TestOrigin(scratch);
    var random = new SplittableRandom(1);
    IntStream.range(0, 2_000)
        .forEach(key -> table.row("u" + key).put("v", Long.toHexString(random.nextLong())));
    origin.publish(table, TestOrigin.request(Stamp.at(0), true, false));
  }

  @AfterEach
  void close() {
    assertThat(origin.chunks.openWriters).hasValue(0);
    origin.close();
  }

  /** Returns how many deltas the new version's chain has. */
  private int change(int rows) throws IOException {
    Model read = table.copy();
    IntStream.range(0, rows).forEach(key -> table.row("u" + key).merge("w", "x", String::concat));
    origin.publishChanges(read, table, origin.log.head());
    Published live = origin.history().live().orElseThrow();
    assertThat(origin.table(live.number()).digest()).isEqualTo(table.digest());
    return live.chain().deltas().size();
  }

  @Test
  void aLargeChangeGetsASnapshotEvenFromItsRowsAlone() throws IOException {
    assertThat(change(100)).isOne();
    assertThat(change(1_000)).isZero();
  }

  @Test
  void soDoesABuildOnAChainThatIsFullOrLost() throws IOException {
    for (int deltas = 1; deltas <= VersionChain.MAX_DELTAS; deltas++) {
      assertThat(change(1)).isEqualTo(deltas);
    }
    assertThat(change(1)).isZero();
    assertThat(change(1)).isOne();
    origin.lost = origin.history().live().orElseThrow().chain().last().manifest()::equals;
    assertThat(change(1)).isZero();
  }

  @Test
  void aDeltaThatLosesItsEntriesIsNotCommitted() {
    origin.chunks.tamper = rows -> new RowChunk(rows.firstShard(), rows.endShard(), new byte[0]);
    assertThatThrownBy(() -> change(1)).hasMessageContaining("does not lead to the build's rows");
    assertThat(origin.history().all()).hasSize(1);
  }
}
