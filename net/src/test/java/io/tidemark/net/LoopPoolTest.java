package io.tidemark.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoopPoolTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final NettyLoop keeper = new NettyLoop("keeper", Urgency.LIVE, failures::add, null);
  private final LoopPool pool =
      new LoopPool(keeper, new SharedTimers(keeper), Urgency.LIVE.threads("pooled-"));
  private final CompletableFuture<Boolean> ran = new CompletableFuture<>();

  @AfterEach
  void close() {
    ran.complete(false);
    keeper.close();
    pool.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void aLastTaskRunsThoughAnotherLoopNeverRests() throws Exception {
    Loop busy = pool.newLoop();
    busy.execute(
        new Runnable() {
          @Override
          public void run() {
            busy.execute(ran.isDone() ? () -> {} : this);
          }
        });
    pool.newLoop().executeLast(() -> ran.complete(true));
    assertThat(ran.get(20, SECONDS)).isTrue();
  }

  @Test
  void aLastTaskRunsThoughAnotherLoopIsStuck() throws Exception {
    Loop quiet = pool.newLoop();
    quiet.execute(() -> {
      pool.newLoop().execute(ran::join);
      quiet.executeLast(() -> ran.complete(true));
    });
    assertThat(ran.get(20, SECONDS)).isTrue();
  }

  @Test
  void aBeatComesNoSoonerThanHalfItsPeriod() throws Exception {
    long start = System.nanoTime();
    pool.newLoop().onBeat(Duration.ofMillis(100), () -> ran.complete(true));
    assertThat(ran.get(20, SECONDS)).isTrue();
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(49));
  }
}
