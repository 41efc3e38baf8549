package io.tidemark.origin.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.source.Unusable;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.IdempotencyKey.Offsets;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.SetAside;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SetAsideRoomTest {
  private static final Unusable RECORD =
      new Unusable(7, 7, 1, Unusable.UNDECODABLE, "", null, new byte[200_000]);

  private final SetAsideRoom room = new SetAsideRoom();

  private static List<Unusable> proposed(SetAsideRoom.Part table, Unusable... records) {
    var claim = new Offsets("s", 0, 9, 1, "", FeedNotes.NONE.withUnusable(List.of(records)));
    var seen = new ArrayList<Unusable>();
    table.submit(
        new Proposal.Save(claim, List.of(), false, List.of()).by("etl"),
        save -> {
          assertThat(save.writer()).isEqualTo("etl");
          seen.addAll(((Offsets) save.claim()).notes().unusable());
          return new CompletableFuture<>();
        });
    return seen;
  }

  @Test
  void besideFourFullTablesAnotherKeepsItsFirstRecordsAndCountsTheRest() {
    var full = Stream.generate(() -> room.newPart(() -> SetAside.MAX_BYTES)).limit(4).toList();
    SetAsideRoom.Part table = room.newPart(() -> 0);
    Unusable lost = Unusable.truncated(1, 2);

    assertThat(proposed(table, RECORD)).containsExactly(RECORD);
    assertThat(proposed(table, lost, RECORD)).containsExactly(lost, Unusable.notKept(7, 7, 1));

    full.getFirst().close();
    assertThat(proposed(table, RECORD)).containsExactly(RECORD);
  }
}
