package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class LogQueueTest {
  @Test
  void aReaderThatStopsHoldsNobodyUpAndIsToldWhatItMissed() {
    var reader = new Semaphore(0);
    var read = new CopyOnWriteArrayList<String>();
    var queue =
        LogQueue.start(
            line -> {
              reader.acquireUninterruptibly();
              read.add(line);
            },
            2);
    for (int i = 0; i < 10; i++) {
      queue.add(Integer.toString(i));
    }
    queue.flush(Duration.ofMillis(10));
    assertThat(read).isEmpty();

    reader.release(100);
    queue.flush(Duration.ofSeconds(30));
    queue.add("next");
    queue.flush(Duration.ofSeconds(30));
    assertThat(read).hasSize(5).startsWith("0", "1", "2").endsWith("next");
    assertThat(read.get(3)).contains("7 lines were dropped");
  }
}
