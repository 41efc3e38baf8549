package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class CoreShareTest {
  private static final long MS = 1_000_000;

  private final CoreShare share = new CoreShare(CoreShare.LEAST, 4, () -> false);

  @Test
  void aBurstThatFoundFreeCoresIsNotPaidForAtTheLeastShare() {
    for (int task = 0; task < 10; task++) {
      share.note(60_000 * MS, 40 * MS, 0);
    }
    assertThat(share.cores()).isGreaterThan(3);
  }

  @Test
  void oneThatWaitedForThemIs() {
    for (int task = 0; task < 10; task++) {
      share.note(60_000 * MS, 40 * MS, 40 * MS);
    }
    assertThat(share.cores()).isEqualTo(CoreShare.LEAST);
  }

  @Test
  void aStageBesideABusyStreamKeepsTwiceWhatThatTakesHoweverItWaits() {
    for (int period = 1; period <= 10; period++) {
      share.streamTook(20 * MS);
      share.streamIsLate();
      share.note(period * 50L * MS, 10 * MS, 30 * MS);
    }
    assertThat(share.cores()).isEqualTo(0.8);
    assertThat(share.isRacing()).isTrue();

    share.note(600 * MS, 10 * MS, 30 * MS);
    assertThat(share.isRacing()).isFalse();
  }

  @Test
  void atTheLeastShareASecondTaskWaitsForTheFirst() throws InterruptedException {
    var ran = new AtomicBoolean();
    var second = new Thread(() -> share.runInTurn(() -> ran.set(true)));
    share.runInTurn(() -> {
      second.start();
      while (second.isAlive() && second.getState() != Thread.State.WAITING) {
        Thread.onSpinWait();
      }
      assertThat(ran).isFalse();
    });
    second.join();
    assertThat(ran).isTrue();
  }
}
