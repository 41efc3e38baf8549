package io.tidemark.core.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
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
      new Invitation(OPENED.head(), List.of(FORMER), List.of(7L), null);

  private static Catalog catalog(EpochHistory made, Invitation invitation) {
    return new Catalog(LOG, 1, List.of(), List.of(), 0, null, 0, 1).at(made, invitation);
  }

  private static boolean invites(Catalog catalog, UUID log, EpochHistory held) {
    return catalog.invites("s", new HeldState(log, held, 1, held.position()));
  }

  @Test
  void unlessTheRestIsGivenUpItHoldsOnlyWithinWhatWasRestored() {
    var restored = new HeldState(FORMER, FIRST.reaching(0, 7), 3, 7);
    Catalog catalog =
        catalog(OPENED, new Invitation(OPENED.head(), List.of(FORMER), List.of(), restored));

    assertThat(catalog.invites("s", restored)).isTrue();
    assertThat(catalog.invites("s", new HeldState(FORMER, FIRST.reaching(0, 6), 2, 6))).isTrue();
    assertThat(catalog.invites("s", new HeldState(FORMER, FIRST.reaching(0, 7), 4, 7))).isFalse();
    assertThat(invites(catalog, FORMER, LOST)).isFalse();
    assertThat(invites(catalog, FORMER, OPENED.reaching(0, 6))).as("a fork").isFalse();
    assertThat(invites(catalog, LATER, FIRST)).isFalse();
  }

  @Test
  void inItsOwnEpochItHoldsForAll() {
    Catalog catalog = catalog(OPENED, GIVEN);

    assertThat(invites(catalog, LOG, LOST)).isTrue();
    assertThat(invites(catalog, LOG, EpochHistory.NONE)).isTrue();
    assertThat(invites(catalog, LATER, EpochHistory.NONE)).isTrue();
  }

  @Test
  void itOutlastsAnElectionForThoseItWasMeantFor() {
    Catalog catalog = catalog(NEXT_LEADER, GIVEN);

    assertThat(invites(catalog, LOG, LOST)).isTrue();
    assertThat(invites(catalog, FORMER, EpochHistory.NONE)).isTrue();
  }

  @Test
  void oldCopiesDoNotReopenItForThoseWhoWentOnAfterIt() {
    Catalog catalog = catalog(NEXT_LEADER, GIVEN);

    assertThat(invites(catalog, LOG, OPENED.reaching(0, 15))).isFalse();
    assertThat(invites(catalog, LOG, OPENED.begin(new Epoch(4, 99, 15)).latest(1))).isFalse();
    assertThat(invites(catalog, LOG, EpochHistory.NONE)).isFalse();
    assertThat(invites(catalog, LATER, EpochHistory.NONE)).isFalse();
  }

  @Test
  void norForThoseOnABranchThatNobodyHadThen() {
    Catalog catalog = catalog(NEXT_LEADER, GIVEN);

    for (UUID log : List.of(LOG, FORMER)) {
      assertThat(invites(catalog, log, FIRST.begin(new Epoch(7, 50, 5)))).isTrue();
      assertThat(invites(catalog, log, FIRST.begin(new Epoch(8, 50, 5)))).isFalse();
    }
  }

  @Test
  void oneInCopiesOfAnEarlierReleaseHoldsForNobody() {
    Catalog catalog = catalog(NEXT_LEADER, Invitation.NONE);

    assertThat(invites(catalog, LOG, LOST)).isFalse();
    assertThat(invites(catalog, FORMER, LOST)).isFalse();
  }
}
