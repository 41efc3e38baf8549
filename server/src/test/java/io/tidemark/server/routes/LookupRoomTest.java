package io.tidemark.server.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.node.http.ApiException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LookupRoomTest {
  private final LookupRoom room = new LookupRoom(1, Duration.ofMillis(10));

  @Test
  void aLookupBeyondTheRoomIsToldToComeBackAndAFailedOneLeavesItsPlace() {
    assertThatThrownBy(() -> room.run(() -> room.run(() -> {})))
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(429));

    var ran = new AtomicBoolean();
    room.run(() -> ran.set(true));
    assertThat(ran).isTrue();
  }

  @Test
  void aLookupHoldsNoCarrierOfVirtualThreads() throws InterruptedException {
    var virtual = new AtomicBoolean(true);

    Thread.startVirtualThread(() -> room.run(() -> virtual.set(Thread.currentThread().isVirtual())))
        .join();

    assertThat(virtual).isFalse();
  }
}
