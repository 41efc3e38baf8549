package io.tidemark.origin.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.directory.RateLimits;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RateCapsTest {
  private final Simulation sim = new Simulation(1);
  private final RateCaps caps = new RateCaps(sim.host("leader").clock());
  private Outcome answer = new Outcome.Saved(new Receipt(0, 0, List.of()));

  private boolean passes(String writer, int changes, RateLimits limits) {
    var save =
        new Proposal.Save(
            new IdempotencyKey.Numbered(writer, 1, 0),
            List.of(Write.of(Collections.nCopies(changes, Change.delete("k")))),
            false,
            List.of());
    return caps.submit(save, limits, _ -> CompletableFuture.completedFuture(answer))
        .join()
        .equals(answer);
  }

  @Test
  void aGreedyWriterGetsItsCapAndAModestOneAllThatItAsks() {
    var limits = new RateLimits(1000, 500);
    int greedy = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      greedy += passes("greedy", 10, limits) ? 10 : 0;
      assertThat(millis % 10 != 0 || passes("modest", 4, limits)).isTrue();
      sim.runFor(Duration.ofMillis(1));
    }
    assertThat(greedy).isBetween(5000, 5510);
  }

  @Test
  void aSmallWriterDoesNotWaitOutALargeImport() {
    var limits = new RateLimits(100, 0);
    assertThat(passes("import", 100_000, limits)).isTrue();
    sim.runFor(Duration.ofMinutes(1));
    assertThat(passes("small", 1, limits)).isTrue();
  }

  @Test
  void theCapStillHoldsAndTheImportGoesOn() {
    var limits = new RateLimits(100, 0);
    int large = 0;
    int small = 0;
    for (int second = 0; second < 1000; second++) {
      large += passes("import", 10_000, limits) ? 10_000 : 0;
      while (passes("small", 10, limits)) {
        small += 10;
      }
      sim.runFor(Duration.ofSeconds(1));
    }
    assertThat(large).isGreaterThanOrEqualTo(50_000);
    assertThat(small).isGreaterThan(40_000);
    assertThat(large + small).isLessThanOrEqualTo(110_100);
  }

  @Test
  void aWriteOverTheCapIsTakenAndPaidForByAll() {
    var limits = new RateLimits(100, 0);
    assertThat(passes("a", 1000, limits)).isTrue();
    sim.runFor(Duration.ofSeconds(8));
    assertThat(passes("b", 1, limits)).isFalse();
    sim.runFor(Duration.ofSeconds(2));
    assertThat(passes("b", 1, limits)).isTrue();
  }

  @Test
  void aWriteThatIsNotSavedCostsNothing() {
    answer = Router.BUSY;
    for (int i = 0; i < 5; i++) {
      assertThat(passes("a", 1000, new RateLimits(100, 100))).isTrue();
    }
  }

  @Test
  void copiesOfAFollowedLogAreNeitherCappedNorCharged() {
    var limits = new RateLimits(100, 100);
    var claim =
        new IdempotencyKey.Copied(
            new IdempotencyKey.Offsets(Copy.SOURCE, 0, 1000, 0, "log"), List.of());
    var copy =
        new Proposal.Save(
            claim,
            List.of(Write.of(Collections.nCopies(1000, Change.delete("k")))),
            false,
            List.of());
    for (int i = 0; i < 3; i++) {
      assertThat(caps.submit(copy, limits, _ -> CompletableFuture.completedFuture(answer)).join())
          .isEqualTo(answer);
    }
    assertThat(passes("a", 1, limits)).isTrue();
  }
}
