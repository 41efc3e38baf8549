package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.net.Address;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscriberBuilderTest {
  /** No machine has this interface, so the host fails to resolve without a name server. */
  private static final URI GONE = URI.create("http://[::1%gone]:7402");

  @Test
  void aFrameIntervalMustBeInRangeAndForATableThatIsHeld() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Subscriber.builder().frameInterval(Duration.ofNanos(999_999)))
        .withMessageContaining("from 1ms to 100ms");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Subscriber.builder().frameInterval("spend", Duration.ofSeconds(5)))
        .withMessageContaining("from 1ms to 100ms");
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            Subscriber.builder()
                .origins("http://127.0.0.1:1")
                .directory(Path.of("unused"))
                .frameInterval("spend", Duration.ofMillis(5))
                .start())
        .withMessageContaining("for the table spend");
  }

  @Test
  void anOriginWhoseNameIsGoneDoesNotKeepASubscriberFromChoosingItsPort() {
    assertThat(SubscriberBuilder.defaultListen(List.of(GONE, URI.create("http://127.0.0.1:7402"))))
        .isEqualTo(Address.ANY_LOOPBACK_PORT);
    assertThat(SubscriberBuilder.defaultListen(List.of(GONE))).isEqualTo(new Address("0.0.0.0", 0));
  }

  @Test
  void theScrubCanBeNeitherStoppedNorMadeToStallTheStream() {
    for (long bytes : new long[] {-1, 0, 1L << 30}) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Subscriber.builder().scrubBytesPerSecond(bytes))
          .withMessageContaining("1 KiB to 64 MiB");
    }
  }
}
