package io.tidemark.origin.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TableChoresTest {
  private final IOException full = new IOException("too little room");

  private final Simulation sim = new Simulation(1);
  private final Map<String, Long> spare =
      new TreeMap<>(
          Map.of("self", 50L << 20, "like", 51L << 20, "big", 1L << 30, "tight", 80L << 20));
  private final List<List<String>> offers = new ArrayList<>();
  private final TableChores chores =
      new TableChores(
          sim.host("self").env().clock(),
          "self",
          () -> Map.copyOf(spare),
          heirs -> offers.add(spare.keySet().stream().filter(heirs).toList()));

  private void rollbackFails(Exception failure) {
    assertThat(chores.rollback(() -> CompletableFuture.failedFuture(failure)).get())
        .isCompletedExceptionally();
  }

  @Test
  void aLeaderWithoutRoomOffersTheLeadToTheOneWithMostOnceAMinute() {
    rollbackFails(full);
    rollbackFails(full);
    assertThat(offers).containsExactly(List.of("big"));
    sim.runFor(Duration.ofMinutes(1));
    assertThat(chores.rollback(() -> CompletableFuture.failedFuture(full)).get())
        .isCompletedExceptionally();
    assertThat(offers).containsExactly(List.of("big"), List.of("big"));
  }

  @Test
  void theRoomThatAnAttemptTookMakesNoEqualSeemBetter() {
    spare.keySet().retainAll(List.of("self", "like"));
    var attempt = new CompletableFuture<Void>();
    CompletableFuture<?> watched = chores.rollback(() -> attempt).get();
    spare.put("self", 0L);
    attempt.completeExceptionally(full);
    assertThat(watched).isCompletedExceptionally();
    assertThat(offers).isEmpty();
  }

  @Test
  void aRollbackThatFailsIsAProblemUntilItIsNoLongerDue() {
    rollbackFails(new NotAllowedException("no_room", "make room"));
    assertThat(chores.problem()).contains("cannot roll back", "make room");
    assertThat(chores.rollback(() -> CompletableFuture.completedFuture(null)).get()).isCompleted();
    assertThat(chores.problem()).isNull();
    assertThat(offers).isEmpty();
  }

  @Test
  void aRollbackThatALaterBuildOvertookIsNoTrouble() {
    rollbackFails(new NotAllowedException("not_needed", "a later build has replaced it"));
    assertThat(chores.problem()).isNull();
    assertThat(offers).isEmpty();
  }
}
