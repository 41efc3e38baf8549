package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class LastingLoopsTest {
  /** Logging it fails, as logging anything does with no heap. */
  private static final class Unprintable extends Error {
    private static final long serialVersionUID = 1L;

    @Override
    public String getMessage() {
      throw new OutOfMemoryError("injected");
    }
  }

  @Test
  void aLoopOutlivesAnErrorThatEscapesNettyAndTellsItsOwner() throws Exception {
    var told = new CompletableFuture<Throwable>();
    var loops = Sockets.loops("lasting", 1, UnaryOperator.identity(), told::complete);
    loops.execute(() -> {
      throw new Unprintable();
    });
    assertThat(told.get(30, TimeUnit.SECONDS)).hasMessage("injected");
    assertThat(loops.submit(() -> "alive").get(30, TimeUnit.SECONDS)).isEqualTo("alive");
    Sockets.stop(loops);
  }
}
