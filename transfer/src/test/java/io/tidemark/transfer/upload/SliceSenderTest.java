package io.tidemark.transfer.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The test plays the link: it answers one slice at a time, and says how long each took. */
class SliceSenderTest {
  private final LinkedBlockingQueue<CompletableFuture<Long>> underWay = new LinkedBlockingQueue<>();
  private final ThreadLocal<AtomicLong> clock = ThreadLocal.withInitial(AtomicLong::new);
  private final AtomicInteger answered = new AtomicInteger();
  private final SliceSender uplink = new SliceSender(_ -> send(), () -> clock.get().get());

  private void send() {
    var took = new CompletableFuture<Long>();
    underWay.add(took);
    clock.get().addAndGet(took.join());
    answered.incrementAndGet();
  }

  private void queue(int slices) {
    for (int i = 0; i < slices; i++) {
      uplink.add(new byte[1]);
    }
  }

  private void answer(int slices, int millis) throws InterruptedException {
    for (int i = 0; i < slices; i++) {
      underWay.take().complete(Duration.ofMillis(millis).toNanos());
    }
  }

  @Test
  void aLongLinkIsFilledUntilAnswersStartToQueue() throws InterruptedException {
    queue(3_000);
    answer(1_000, 40);
    await().until(() -> underWay.size() == 32);
    answer(1_000, 100);
    await().until(() -> answered.get() == 2_000 && underWay.size() == 3);
    answer(1_000, 40);
    uplink.drain();
    assertThat(answered).hasValue(3_000);
  }

  @Test
  void aSliceThatFailsFailsTheUpload() throws InterruptedException {
    queue(2);
    answer(1, 1);
    underWay.take().completeExceptionally(new IllegalStateException("refused"));
    assertThatThrownBy(uplink::drain).hasMessageContaining("refused");
    assertThatThrownBy(() -> queue(1)).hasMessageContaining("refused");
  }

  @Test
  void closingFreesAReaderThatWaitsForRoom() {
    var reader =
        CompletableFuture.runAsync(
            () -> {
              var slice = new byte[1 << 20];
              while (true) {
                uplink.add(slice);
              }
            },
            Thread::startVirtualThread);
    await().until(() -> underWay.size() == 3);
    uplink.close();
    assertThatThrownBy(reader::join).hasCauseInstanceOf(CancellationException.class);
    underWay.forEach(took -> took.cancel(false));
  }
}
