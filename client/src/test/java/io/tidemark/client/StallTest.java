package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.core.Health.State;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallTest {
  private CompletableFuture<?> lookup = CompletableFuture.completedFuture(null);
  private final Stall stall = new Stall(() -> lookup);

  @Test
  void anOutageCountsForNothingButAStandstillAfterItDoes() {
    lookup = new CompletableFuture<>();
    stall.heapRanOut(0);
    int stalled =
        firstStalledSecond(at -> {
          if (at == 100) {
            lookup.complete(null);
          }
          return status(State.CUT_OFF, 7);
        });
    assertThat(stalled).isBetween(104, 110);
  }

  @Test
  void standingStillAfterTheHeapRanOutIsAStall() {
    stall.heapRanOut(0);
    assertThat(firstStalledSecond(_ -> status(State.BEHIND, 7))).isEqualTo(10);
  }

  @Test
  void beingIdleOrCatchingUpIsNot() {
    stall.heapRanOut(0);
    assertThat(
            firstStalledSecond(at -> at < 30 ? status(State.BEHIND, at) : status(State.LIVE, 30)))
        .isNegative();
  }

  @Test
  void norIsALaterOutage() {
    stall.heapRanOut(0);
    assertThat(firstStalledSecond(at -> status(at < 60 ? State.LIVE : State.CUT_OFF, 7)))
        .isNegative();
  }

  private int firstStalledSecond(IntFunction<Status> status) {
    return IntStream.range(0, 200)
        .filter(at -> stall.isStalled(TimeUnit.SECONDS.toNanos(at), () -> status.apply(at)))
        .findFirst()
        .orElse(-1);
  }

  private static Status status(State state, long position) {
    var health = new Health(state, null, 1, position, 0, 0, false, 0, 0, "", 0);
    return new Status(null, true, health, null, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }
}
