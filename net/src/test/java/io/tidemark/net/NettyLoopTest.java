package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NettyLoopTest {
  /** Netty says that it has stopped a moment before its thread does, so this takes many tries. */
  @Test
  void aLoopHasEndedOnceItIsClosed() {
    for (int i = 0; i < 2000; i++) {
      var loop = new NettyLoop("test", Urgency.BULK, _ -> {}, null);
      loop.close();
      assertThat(loop.hasEnded()).as("loop %d", i).isTrue();
    }
  }
}
