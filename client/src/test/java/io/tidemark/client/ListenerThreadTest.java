package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.Change;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ListenerThreadTest {
  private final List<String> heard = new CopyOnWriteArrayList<>();

  @Test
  void aListenerThatThrowsOrInterruptsItselfStillHearsWhatFollows() {
    var thread = new ListenerThread(new Listener() {});
    thread.offer(_ -> Integer.parseInt("no number"), List.of());
    thread.offer(_ -> fail("an error, not an exception"), List.of());
    thread.offer(_ -> Thread.currentThread().interrupt(), List.of());
    thread.offer(_ -> heard.add("next"), List.of());
    await().untilAsserted(() -> assertThat(heard).containsExactly("next"));
    thread.close();
  }

  @Test
  void aListenerThatHadNoHeapForAnEventOrItsGapStillHearsOfTheGap() {
    var thread =
        new ListenerThread(
            new Listener() {
              @Override
              public void onGap() {
                heard.add("gap");
                if (heard.size() == 1) {
                  throw new OutOfMemoryError("injected");
                }
              }
            });
    thread.offer(
        _ -> {
          throw new OutOfMemoryError("injected");
        },
        List.of());
    thread.offer(_ -> heard.add("next"), List.of());
    await().untilAsserted(() -> assertThat(heard).containsExactly("gap", "gap", "next"));
    thread.close();
  }

  @Test
  void aBlockedListenerHoldsBoundedMemoryAndIsToldOfTheGap() {
    var unblock = new CompletableFuture<Void>();
    var thread =
        new ListenerThread(
            new Listener() {
              @Override
              public void onGap() {
                heard.add("gap");
              }
            });
    thread.offer(_ -> unblock.join(), List.of());
    var changes = Collections.nCopies(150_000, Change.delete("a"));
    for (int i = 0; i < 10; i++) {
      thread.offer(_ -> heard.add("changes"), changes);
    }
    unblock.complete(null);
    await().untilAsserted(() -> assertThat(heard).containsExactly("changes", "changes", "gap"));
    thread.offer(_ -> heard.add("again"), List.of());
    await().untilAsserted(() -> assertThat(heard).endsWith("again"));
    thread.close();
  }
}
