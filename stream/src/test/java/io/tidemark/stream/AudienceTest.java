package io.tidemark.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AudienceTest {
  @Test
  void aTableCountsTheSubscribersOfOthersWhileThoseAreBusy() {
    StreamSettings shared = StreamSettings.defaults().sharedBy(() -> 2, 1 << 30);
    SubscriberCount.Part users = shared.audience().get().join();
    SubscriberCount.Part items = shared.audience().get().join();
    for (long millis = 0; millis < 1000; millis += 10) {
      users.onChangeSent(600, millis * 1_000_000);
      items.onChangeSent(900, millis * 1_000_000);
    }
    assertThat(users.ofOtherTables()).isEqualTo(900);

    for (long millis = 1000; millis < 1300; millis += 10) {
      users.onChangeSent(600, millis * 1_000_000);
    }
    assertThat(users.ofOtherTables()).isZero();
  }
}
