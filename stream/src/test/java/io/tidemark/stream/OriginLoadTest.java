package io.tidemark.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OriginLoadTest {
  private static final long MS = 1_000_000;
  private static final long SECOND = 1000 * MS;

  private final OriginLoad load = new OriginLoad();
  private final OriginLoad.Part table = load.join();

  @Test
  void sheddingExcusesNoLinkThatWentBadWithNoCrowd() {
    table.count(30, 20, 10);
    load.onShed(0);

    assertThat(load.isShedding(1)).isFalse();
  }

  @Test
  void theExcuseEndsOnceEachTableFeedsOneAndThatHasHadTimeToShow() {
    load.onCrowd(0);
    table.count(30, 2, 28);
    load.join().count(30, 1, 29);
    assertThat(load.isShedding(4 * SECOND)).isTrue();

    table.count(30, 1, 29);
    load.onShed(4 * SECOND);
    assertThat(load.isShedding(6 * SECOND)).isTrue();
    assertThat(load.isShedding(7 * SECOND)).isFalse();
  }

  @Test
  void aCrowdThatKeepsComingLeavesRaftTimeToJudge() {
    table.count(30, 20, 10);
    for (int second = 0; second < 15; second++) {
      load.onCrowd(second * SECOND);
      assertThat(load.isShedding(second * SECOND)).isEqualTo(second < 10);
    }
  }

  @Test
  void tablesThatAnswerAtOnceShareOneCore() {
    long mayGoOn = 0;
    for (int each = 0; each < 10; each++) {
      mayGoOn = load.onAnswered(0, 3 * MS);
    }

    assertThat(mayGoOn).isEqualTo(30 * MS);
  }
}
