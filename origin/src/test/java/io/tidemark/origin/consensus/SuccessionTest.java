package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SuccessionTest {
  private record Member(boolean caughtUp, boolean table, boolean room) {}

  private static final Member WELL = new Member(true, true, true);
  private static final Member LOW = new Member(true, true, false);
  private static final Member LOADING = new Member(true, false, true);
  private static final Member COPYING = new Member(false, false, true);
  private static final List<Member> ALL =
      List.of(
          WELL,
          LOW,
          LOADING,
          new Member(true, false, false),
          COPYING,
          new Member(false, true, true),
          new Member(false, true, false));

  private static boolean handsOver(Member leader, Member other, boolean increments) {
    Map<String, Member> members = Map.of("leader", leader, "other", other);
    var succession =
        new LeaderTransfer(
            "leader",
            name -> members.get(name).caughtUp,
            name -> members.get(name).table,
            name -> members.get(name).room);
    for (int tick = 0; tick < 100; tick++) {
      Predicate<String> heirs =
          succession.heirs(true, leader.caughtUp, increments && !leader.table, !leader.room);
      if (heirs != null && heirs.test("other")) {
        return true;
      }
    }
    return false;
  }

  @Test
  void aLeaderThatIsNotCaughtUpMakesWayForAnyMemberThatIs() {
    for (Member other : ALL) {
      assertThat(handsOver(COPYING, other, false)).as("%s", other).isEqualTo(other.caughtUp);
    }
  }

  @Test
  void aTableCountsForMoreThanRoom() {
    assertThat(handsOver(LOW, WELL, true)).isTrue();
    assertThat(handsOver(LOADING, LOW, true)).isTrue();
    assertThat(handsOver(LOW, LOADING, true)).isFalse();
  }

  @Test
  void theLeadNeverGoesBackWhileNothingChanges() {
    for (boolean increments : List.of(false, true)) {
      for (Member one : ALL) {
        for (Member other : ALL) {
          assertThat(handsOver(one, other, increments) && handsOver(other, one, increments))
              .as("%s and %s", one, other)
              .isFalse();
        }
      }
    }
  }
}
