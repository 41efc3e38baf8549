package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.LineMessage.Former;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A writer that has saved 100 changes in one log, which was restored whole as a second. */
class LossesTest {
  private static final UUID FIRST = new UUID(1, 1);
  private static final UUID SECOND = new UUID(2, 2);

  private final Losses losses = new Losses();

  @BeforeEach
  void restoreOnce() {
    losses.saved(losses.confirmed(), 0, 100, 0);
    losses.moved(FIRST, new Former(FIRST, 100));
    assertThat(losses.take()).isNull();
  }

  @Test
  void anOlderBackupOfTheFirstLogIsALossThatIsToldOnce() {
    losses.moved(SECOND, new Former(FIRST, 1));
    assertThat(losses.take()).hasMessageContaining("up to position 100");

    losses.moved(new UUID(3, 3), new Former(FIRST, 1));
    assertThat(losses.take()).isNull();
  }

  @Test
  void theSameBackupAgainLosesNothing() {
    losses.moved(SECOND, new Former(FIRST, 100));
    assertThat(losses.take()).isNull();
  }

  @Test
  void theSameBackupAgainLosesWhatWasSavedInTheSecondLog() {
    losses.saved(losses.confirmed(), 0, 5, 0);
    losses.moved(SECOND, new Former(FIRST, 100));
    assertThat(losses.take()).hasMessageContaining("up to position 5");
  }

  @Test
  void aBackupOfTheSecondLogHoldsAllOfTheFirst() {
    losses.moved(SECOND, new Former(SECOND, 0));
    assertThat(losses.take()).isNull();
  }
}
