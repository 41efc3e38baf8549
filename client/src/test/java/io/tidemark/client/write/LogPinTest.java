package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.LineMessage.Standing;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LogPinTest {
  private final Standing own = new Standing(UUID.randomUUID(), 1, true);
  private final Standing other = new Standing(UUID.randomUUID(), 1, true);

  private static LogPin of(int addresses) {
    return new LogPin(addresses, true, (_, _) -> {});
  }

  private static long seconds(int count) {
    return Duration.ofSeconds(count).toNanos();
  }

  @Test
  void aMajorityThatAnswersLateOutvotesANearerCluster() {
    LogPin logPin = of(3);
    logPin.review(List.of(other), 0, 0);
    logPin.review(List.of(other), 0, seconds(7));
    logPin.review(List.of(other, own, own), 0, seconds(8));

    assertThat(logPin.log()).isEqualTo(own.logId());
  }

  @Test
  void oneLateAddressThatDisagreesPreventsAChoice() {
    LogPin logPin = of(2);
    logPin.review(List.of(other), 0, 0);
    logPin.review(List.of(other), 0, seconds(1));
    logPin.review(List.of(other, own), 0, seconds(3));

    assertThat(logPin.log()).isNull();
  }

  @Test
  void neitherAFailedAddressNorASilentMinorityIsWaitedFor() {
    LogPin failed = of(3);
    failed.review(List.of(own), 2, 0);
    LogPin silent = of(3);
    silent.review(List.of(own, own), 0, 0);

    assertThat(List.of(failed, silent)).allMatch(each -> own.logId().equals(each.log()));
  }

  @Test
  void aSilentMajorityIsNotWaitedForWithoutEnd() {
    LogPin logPin = of(3);
    logPin.review(List.of(own), 0, 0);
    logPin.review(List.of(own), 0, seconds(11));

    assertThat(logPin.log()).isEqualTo(own.logId());
  }
}
