package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.ViewExpiredException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FakeSubscriberTest {
  @Test
  void itNeverSaysNoSuchRowBeforeItIsLoaded() {
    try (var table = new FakeSubscriber()) {
      assertThatThrownBy(table::view).isInstanceOf(NotReadyException.class);
      assertThatThrownBy(() -> table.awaitReady(Duration.ofMillis(5)))
          .isInstanceOf(TimeoutException.class)
          .hasMessageContaining("no table has been published");
    }
  }

  @Test
  void closingEndsAWait() throws InterruptedException {
    var table = new FakeSubscriber();
    Thread waiter = Thread.currentThread();
    Thread closer =
        Thread.ofPlatform()
            .start(() -> {
              await().until(() -> waiter.getState() == Thread.State.TIMED_WAITING);
              table.close();
            });
    assertThatThrownBy(() -> table.awaitReady(Duration.ofSeconds(30)))
        .isInstanceOf(IllegalStateException.class);
    closer.join();
  }

  @Test
  void aViewKeepsItsStateThroughChangesAndASwitch() {
    try (var table = new FakeSubscriber()) {
      table.publish(Map.of("a", Map.of("seen", "1")));
      View view = table.view();
      table.apply(Change.increment("a", "seen", 2));
      table.publish(Map.of("b", Map.of()));
      var row = view.get("a");
      assertThat(row.tag("seen")).isEqualTo("1");
      assertThat(view.reopen().get("a")).isNull();
      assertThat(List.of(view.version(), view.position())).containsExactly(2L, 1L);
      assertThatThrownBy(() -> row.tag("seen")).isInstanceOf(ViewExpiredException.class);
    }
  }

  @Test
  void stalenessIsWhatTheTestSets() {
    try (var table = new FakeSubscriber()) {
      table.publish(Map.of());
      table.staleness(Duration.ofSeconds(9));
      try (View view = table.view()) {
        assertThat(view.staleness().exceeds(Duration.ofSeconds(8))).isTrue();
        assertThat(view.staleness().exceeds(Duration.ofSeconds(10))).isFalse();
      }
      assertThat(table.status().health().state()).isEqualTo(Health.State.BEHIND);
    }
  }

  @Test
  void aWaitForAPositionEndsWhenItIsApplied() throws Exception {
    try (var table = new FakeSubscriber()) {
      table.publish(Map.of());
      Thread.startVirtualThread(() -> table.apply(Change.delete("a"), Change.delete("b")));
      table.awaitPosition(2, Duration.ofSeconds(30));
      assertThat(table.status().health().position()).isEqualTo(2);
    }
  }

  @Test
  void itServesRowsOfEveryShardUntilItIsClosed() {
    var rows = new HashMap<String, Map<String, String>>();
    IntStream.range(0, 10_000).forEach(n -> rows.put("u" + n, Map.of("n", "" + n)));
    var table = new FakeSubscriber();
    try (table) {
      table.publish(rows);
      try (View view = table.view()) {
        rows.forEach((key, tags) -> assertThat(view.get(key).tags().toMap()).isEqualTo(tags));
      }
    }
    assertThat(table.isReady()).isFalse();
    assertThatThrownBy(table::view).isInstanceOf(NotReadyException.class);
  }
}
