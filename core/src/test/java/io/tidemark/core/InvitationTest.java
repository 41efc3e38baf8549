package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Epoch 1 is cut short at position 5, and adoption is opened in epoch 2. */
class InvitationTest {
  private static final UUID FORMER = new UUID(0, 1);
  private static final UUID LOG = new UUID(0, 2);
  private static final UUID LATER = new UUID(0, 3);
  private static final EpochHistory FIRST = EpochHistory.NONE.begin(new Epoch(1, 1, 0));
  private static final EpochHistory LOST = FIRST.reaching(90, 9);
  private static final EpochHistory OPENED = FIRST.begin(new Epoch(2, 50, 5)).reaching(60, 5);
  private static final EpochHistory NEXT_LEADER = OPENED.begin(new Epoch(3, 70, 5));
  private static final Invitation GIVEN =
      new Invitation(OPENED.head(), List.of(FORMER), List.of(7L));

  private static Catalog catalog(EpochHistory made, Invitation invitation) {
    return new Catalog(LOG, 1, List.of(), List.of(), 0, null, 0, 1).at(made, invitation);
  }

  @Test
  void inItsOwnEpochItHoldsForAll() {
    Catalog catalog = catalog(OPENED, GIVEN);

    assertThat(catalog.invites("s", LOG, LOST)).isTrue();
    assertThat(catalog.invites("s", LOG, EpochHistory.NONE)).isTrue();
    assertThat(catalog.invites("s", LATER, EpochHistory.NONE)).isTrue();
  }

  @Test
  void itOutlastsAnElectionForThoseItWasMeantFor() {
    Catalog catalog = catalog(NEXT_LEADER, GIVEN);

    assertThat(catalog.invites("s", LOG, LOST)).isTrue();
    assertThat(catalog.invites("s", FORMER, EpochHistory.NONE)).isTrue();
  }

  @Test
  void oldCopiesDoNotReopenItForThoseWhoWentOnAfterIt() {
    Catalog catalog = catalog(NEXT_LEADER, GIVEN);

    assertThat(catalog.invites("s", LOG, OPENED.reaching(0, 15))).isFalse();
    assertThat(catalog.invites("s", LOG, OPENED.begin(new Epoch(4, 99, 15)).latest(1))).isFalse();
    assertThat(catalog.invites("s", LOG, EpochHistory.NONE)).isFalse();
    assertThat(catalog.invites("s", LATER, EpochHistory.NONE)).isFalse();
  }

  @Test
  void norForThoseOnABranchThatNobodyHadThen() {
    Catalog catalog = catalog(NEXT_LEADER, GIVEN);

    for (UUID log : List.of(LOG, FORMER)) {
      assertThat(catalog.invites("s", log, FIRST.begin(new Epoch(7, 50, 5)))).isTrue();
      assertThat(catalog.invites("s", log, FIRST.begin(new Epoch(8, 50, 5)))).isFalse();
    }
  }

  @Test
  void oneInCopiesOfAnEarlierReleaseHoldsForNobody() {
    Catalog catalog = catalog(NEXT_LEADER, Invitation.NONE);

    assertThat(catalog.invites("s", LOG, LOST)).isFalse();
    assertThat(catalog.invites("s", FORMER, LOST)).isFalse();
  }
}
