package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.LineMessage.Standing;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class AllegianceTest {
  private final Standing own = new Standing(UUID.randomUUID(), 1, true);
  private final Standing other = new Standing(UUID.randomUUID(), 1, true);

  private static Allegiance of(int addresses) {
    return new Allegiance(addresses, true, (_, _) -> {});
  }

  private static long seconds(int count) {
    return Duration.ofSeconds(count).toNanos();
  }

  @Test
  void aMajorityThatAnswersLateOutvotesANearerCluster() {
    Allegiance allegiance = of(3);
    allegiance.review(List.of(other), 0, 0);
    allegiance.review(List.of(other), 0, seconds(7));
    allegiance.review(List.of(other, own, own), 0, seconds(8));

    assertThat(allegiance.log()).isEqualTo(own.logId());
  }

  @Test
  void oneLateAddressThatDisagreesPreventsAChoice() {
    Allegiance allegiance = of(2);
    allegiance.review(List.of(other), 0, 0);
    allegiance.review(List.of(other), 0, seconds(1));
    allegiance.review(List.of(other, own), 0, seconds(3));

    assertThat(allegiance.log()).isNull();
  }

  @Test
  void neitherAFailedAddressNorASilentMinorityIsWaitedFor() {
    Allegiance failed = of(3);
    failed.review(List.of(own), 2, 0);
    Allegiance silent = of(3);
    silent.review(List.of(own, own), 0, 0);

    assertThat(List.of(failed, silent)).allMatch(each -> own.logId().equals(each.log()));
  }

  @Test
  void aSilentMajorityIsNotWaitedForWithoutEnd() {
    Allegiance allegiance = of(3);
    allegiance.review(List.of(own), 0, 0);
    allegiance.review(List.of(own), 0, seconds(11));

    assertThat(allegiance.log()).isEqualTo(own.logId());
  }
}
