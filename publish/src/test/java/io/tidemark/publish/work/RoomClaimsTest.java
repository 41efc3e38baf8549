package io.tidemark.publish.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoomClaimsTest {
  private long nanos;
  private final RoomClaims room = new RoomClaims(() -> nanos);

  @Test
  void ofTwoBuildsThatDoNotFitTogetherOneGoesOn() {
    RoomClaims.Claim first = room.open(30);
    RoomClaims.Claim second = room.open(30);
    assertThat(first.resize(15)).isTrue();
    assertThat(second.resize(15)).isTrue();
    assertThat(second.resize(20)).isFalse();
    assertThat(first.resize(20)).isTrue();

    first.end(/* stored= */ false);
    assertThat(room.open(30).resize(30)).isTrue();
  }

  @Test
  void whatHasBeenWrittenCountsOnceWhetherOrNotItIsReported() {
    RoomClaims.Claim first = room.open(30);
    assertThat(first.resize(20)).isTrue();
    first.end(/* stored= */ true);
    for (long reported : new long[] {30, 10}) {
      RoomClaims.Claim next = room.open(reported);
      assertThat(next.resize(10)).isTrue();
      assertThat(next.resize(11)).isFalse();
    }

    nanos += Duration.ofSeconds(4).toNanos();
    assertThat(room.open(50).resize(25)).isTrue();
    assertThat(room.open(50).resize(25)).isTrue();
  }

  @Test
  void aBuildLeavesTheRoomThatAnotherOriginHasClaimed() {
    var other = new RoomClaims(() -> nanos);
    room.shareWith(other::ownBytes);
    RoomClaims.Claim first = other.open(30);
    assertThat(first.resize(20)).isTrue();
    assertThat(room.open(30).resize(20)).isFalse();

    first.end(/* stored= */ true);
    nanos += Duration.ofSeconds(4).toNanos();
    assertThat(room.open(10).resize(10)).isTrue();
  }
}
