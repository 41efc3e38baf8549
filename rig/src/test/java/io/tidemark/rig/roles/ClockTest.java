package io.tidemark.rig.roles;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.net.Address;
import io.tidemark.rig.history.Event.ClockSample;
import java.io.IOException;
import java.util.Optional;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class ClockTest {
  @Test
  void aRoundTripBoundsTheOffsetWhichOnOneMachineIsZero() throws IOException {
    try (var server = new ClockServer(Address.ANY_LOOPBACK_PORT)) {
      Address address = Address.ANY_LOOPBACK_PORT.withPort(server.port());
      ClockSample sample =
          Awaitility.await()
              .until(() -> ClockClient.sample(address), Optional::isPresent)
              .orElseThrow();
      assertThat(Math.abs(sample.offsetMicros()))
          .isLessThanOrEqualTo(sample.roundTripMicros() / 2 + 1);
    }
  }
}
