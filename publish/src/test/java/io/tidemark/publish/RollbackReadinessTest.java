package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.build.RollbackReadiness;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollbackReadinessTest {
  private static final int ROWS = 1_000;

  /** Of a thousand changes each. A rollback after so many is late. */
  private static final int WRITES = 105;

  @TempDir Path scratch;

  private final SplittableRandom random = new SplittableRandom(1);
  private TestOrigin origin;
  private RollbackReadiness readiness;

  @BeforeEach
  void publishAGoodTableAndABadOne() throws IOException {
    origin = new TestOrigin(scratch);
    readiness = new RollbackReadiness(origin.site, 1);
    for (String value : new String[] {"good", "bad"}) {
      Model table = Model.empty();
      IntStream.range(0, ROWS).forEach(key -> table.row("u" + key).put("v", value));
      origin.publish(table, TestOrigin.request(Stamp.at(0), true, false));
    }
    write(WRITES);
  }

  @AfterEach
  void stop() {
    readiness.close();
    origin.close();
  }

  private void write(int writes) {
    for (int i = 0; i < writes; i++) {
      origin.write(Stream.generate(this::change).limit(1_000).toArray(Change[]::new));
    }
  }

  private Change change() {
    String key = "u" + random.nextInt(ROWS);
    return switch (random.nextInt(1_000)) {
      case 0 -> Change.delete(key);
      case 1, 2 -> Change.setTags(key, Map.of("last", "" + random.nextInt()));
      default -> Change.increment(key, "seen", 1);
    };
  }

  private void keepUp() throws IOException {
    for (int step = 0; step < 5; step++) {
      readiness.keep(origin.history().get(1).orElseThrow(), origin.log.head());
    }
  }

  /** Gives how many batches it read. */
  private long rollBack() throws IOException {
    long before = origin.log.batchesRead.get();
    Published back =
        new Publisher(origin.site).rebuild(3, new Terms("", 1, false, false), Consent.ASSUMED);
    assertThat(origin.table(back.number()).digest()).isEqualTo(origin.table(1).digest());
    return origin.log.batchesRead.get() - before;
  }

  @Test
  void aLateRollbackReadsOnlyTheLogSinceTheLastRoll() throws IOException {
    keepUp();
    assertThat(origin.holds).as("each roll lets go of the last").hasSize(1);
    write(1);

    assertThat(rollBack()).isLessThan(20);
    assertThat(origin.history().get(3).orElseThrow().snapshot().manifest())
        .isEqualTo(origin.holds.getFirst().manifests().getFirst());
  }

  @Test
  void oneThatIsLetGoBeforeTheCommitLeavesAChainThatIsOnlyLonger() throws IOException {
    keepUp();
    origin.meanwhile = origin.holds::clear;
    rollBack();
    assertThat(origin.history().get(3).orElseThrow().snapshot().position()).isZero();
  }

  @Test
  void erasuresOnBothSidesOfTheRollHold() throws IOException {
    origin.write(Change.erase("u1"), Change.erase("u3"));
    write(3);
    keepUp();
    origin.write(Change.erase("u2"), Change.unerase("u1"));
    rollBack();
  }

  @Test
  void oneThatIsLostCostsOnlyTime() throws IOException {
    keepUp();
    origin.lost = origin.holds.getFirst().manifests()::contains;
    assertThat(rollBack()).isGreaterThanOrEqualTo(WRITES);
  }

  @Test
  void itEndsWhenARollbackWouldNoLongerRestoreThatVersion() throws IOException {
    keepUp();
    readiness.keep(null, origin.log.head());
    assertThat(origin.holds).isEmpty();
  }

  @Test
  void nothingIsRolledThatIsInMemoryOrBeingRolledBackToOrHasNoRoom() throws IOException {
    origin.keepsPrevious = true;
    keepUp();
    origin.keepsPrevious = false;
    Runnable resume = readiness.makeWay();
    keepUp();
    resume.run();
    origin.spareBytes = 10;
    keepUp();

    assertThat(origin.holds).isEmpty();
    assertThat(origin.chunks.openWriters).hasValue(0);
  }
}
