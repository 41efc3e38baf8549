package io.tidemark.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Point;
import io.tidemark.core.TableName;
import io.tidemark.origin.ledger.Outcome;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TableDirectoryTest {
  private TableDirectory directory = TableDirectory.EMPTY;
  private long index;

  private static DirectoryCommand create(int id, String name) {
    return new DirectoryCommand.Create(
        new UUID(0, id), new TableName(name), true, false, new RateLimits(5, 0));
  }

  /** Every command and every state passes through its encoding. */
  private Outcome.Reason apply(DirectoryCommand sent) {
    DirectoryCommand command = DirectoryCommand.of(sent.toProposal());
    Outcome.Refused refusal = directory.refusal(command, 1000);
    if (refusal != null) {
      return refusal.reason();
    }
    TableDirectory next = directory.apply(command, new Point(1, ++index));
    directory =
        ClusterSnapshot.of(new ClusterSnapshot(index, next, 0, List.of(), Map.of()).toRope())
            .directory();
    assertThat(directory).isEqualTo(next);
    return null;
  }

  @Test
  void aDropThatReachesTheLogAfterItsTicketHasEndedOrLapsedIsRefused() {
    apply(create(1, "ids"));
    var drop = new DirectoryCommand.Drop(directory.tables().getFirst().logId());
    var ended = new UUID(1, 1);
    var other = new UUID(1, 2);
    apply(new DirectoryCommand.EndTicket(ended));
    assertThat(apply(new DirectoryCommand.Ticketed(ended, 2000, drop)))
        .isEqualTo(Outcome.Reason.TICKET_ENDED);
    assertThat(apply(new DirectoryCommand.Ticketed(other, 1000, drop)))
        .isEqualTo(Outcome.Reason.TICKET_ENDED);
    assertThat(directory.tables()).hasSize(1);

    assertThat(apply(new DirectoryCommand.Ticketed(other, 2000, drop))).isNull();
    assertThat(directory.tables()).isEmpty();
  }

  @Test
  void lateCopiesNeitherReviveADroppedTableNorDropItsNamesake() {
    apply(create(1, "ids"));
    TableDefinition first = directory.tables().getFirst();
    assertThat(apply(create(1, "ids"))).isNull();
    assertThat(apply(create(2, "ids"))).isEqualTo(Outcome.Reason.TABLE_EXISTS);
    apply(new DirectoryCommand.Drop(first.logId()));
    apply(create(1, "ids"));
    apply(new DirectoryCommand.Limit(first.number(), 1L, null));
    assertThat(directory.tables()).isEmpty();
    assertThat(directory.limits()).isEmpty();

    apply(create(3, "ids"));
    apply(new DirectoryCommand.Drop(first.logId()));
    assertThat(directory.tables())
        .singleElement()
        .matches(
            second -> second.number() > first.number() && !second.logId().equals(first.logId()));
    assertThat(directory.dropped()).containsExactly(first.logId());
  }

  @Test
  void theSameRequestInAnotherHistoryMakesAnotherLog() {
    assertThat(directory.apply(create(1, "ids"), new Point(1, 9)).tables().getFirst().logId())
        .isNotEqualTo(
            directory.apply(create(1, "ids"), new Point(2, 9)).tables().getFirst().logId());
  }

  @Test
  void theLimitCountsTheDefaultTable() {
    assertThat(apply(create(0, "default"))).isEqualTo(Outcome.Reason.TABLE_EXISTS);
    for (int i = 1; i < TableName.MAX_TABLES; i++) {
      assertThat(apply(create(i, "t" + i))).isNull();
    }
    assertThat(apply(create(0, "more"))).isEqualTo(Outcome.Reason.TOO_MANY_TABLES);
    apply(new DirectoryCommand.Drop(directory.tables().getFirst().logId()));
    assertThat(apply(create(0, "more"))).isNull();
  }

  @Test
  void namesAreSafeInAPathAndAUrl() {
    assertThat(List.of("a", "user_ids-2", "x".repeat(63))).allMatch(TableName::isValid);
    assertThat(List.of("", "A", "1a", "..", "a/b", "a.b", "a b", "a\n", "é", "x".repeat(64)))
        .noneMatch(TableName::isValid);
  }
}
