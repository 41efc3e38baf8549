package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Features;
import io.tidemark.core.row.RowEditor;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Unusable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerRoomTest {
  private static final LedgerRoom CROWDED =
      LedgerRoom.beside(Collections.nCopies(10, LedgerRoom.MOST));

  private static final LedgerRoom OVERFULL =
      LedgerRoom.beside(Collections.nCopies(30, LedgerRoom.MOST));

  private static TestLedger member(String... enabled) {
    return new TestLedger() {
      @Override
      public List<String> features() {
        return List.of(enabled);
      }
    };
  }

  private static Outcome.Reason refusal(TestLedger member, LedgerRoom room, Proposal proposal) {
    var entry =
        new Entry(TestLedger.LOG, 1, 10_000, List.of(proposal), FeatureLevel.CURRENT, 0, room);
    return member.apply(entry).getFirst() instanceof Outcome.Refused no ? no.reason() : null;
  }

  private static List<Cursors.Writer> writers(int count) {
    return IntStream.range(0, count).mapToObj(i -> Cursors.Writer.of("w" + i, 1)).toList();
  }

  private static Proposal restore(int sources, int writers) {
    var former = new TestLedger();
    for (int i = 0; i < sources; i++) {
      var source = new IdempotencyKey.Offsets("s" + i, -1, 1, 1, "");
      former.apply(new Proposal.Save(source, List.of(), false, List.of()));
    }
    var cursors = new Cursors(0, former.ledger.cursors(1).sources(), writers(writers), List.of());
    return new Proposal.StartRestore("seed", TestLedger.LOG, cursors);
  }

  private static Proposal copy(long after, int writers) {
    var own = new IdempotencyKey.Offsets(Copy.SOURCE, after, after + 1, 0, "log");
    var claim =
        new IdempotencyKey.Copied(
            own, List.of(), List.of(), false, null, 0, List.of(), writers(writers));
    return new Proposal.Save(claim, List.of(), false, List.of());
  }

  /** Gives a table more of everything than its own room, and returns what it then takes. */
  private static LedgerRoom flood(LedgerRoom room, String... enabled) {
    TestLedger member = member(enabled);
    List<Receipt.Fault> faults =
        IntStream.range(0, 200)
            .mapToObj(part -> new Receipt.Fault(part, 0, RowEditor.Outcome.NOT_A_NUMBER))
            .toList();
    var notes =
        FeedNotes.NONE.withUnusable(
            List.of(new Unusable(1, 1, 1, Unusable.UNDECODABLE, "", null, new byte[1000])));
    for (int i = 1; i <= 1500; i++) {
      var writer = new IdempotencyKey.Numbered("w", i, i);
      var source = new IdempotencyKey.Offsets("s" + i, -1, 1, 1, "", notes);
      List<Proposal> writes =
          List.of(
              new Proposal.Save(writer, List.of(), true, faults),
              new Proposal.Save(
                  new IdempotencyKey.Numbered("n" + i, 1, 1), List.of(), false, List.of()),
              new Proposal.Save(source, List.of(), false, List.of()));
      member.apply(new Entry(TestLedger.LOG, 1, 10_000, writes, FeatureLevel.CURRENT, 0, room));
    }
    return member.ledger.taken();
  }

  @Test
  void besideFullTablesOneKeepsToItsOwnRoom() {
    LedgerRoom taken = flood(CROWDED, Features.STRICT_RULES);
    assertThat(taken.faultBytes()).isBetween(1L, LedgerRoom.OWN.faultBytes());
    assertThat(taken.namedWriters()).isEqualTo(LedgerRoom.OWN.namedWriters());
    assertThat(taken.sources()).isEqualTo(LedgerRoom.OWN.sources());
    assertThat(taken.setAsideBytes()).isBetween(1L, 2 * LedgerRoom.OWN.setAsideBytes());
  }

  @Test
  void aRestoreIntoAnOverfullClusterGoesOnOnceThereIsRoom() {
    TestLedger member = member(Features.STRICT_RULES);
    assertThat(refusal(member, OVERFULL, restore(1000, 1000))).isNull();
    assertThat(refusal(member, OVERFULL, restore(1001, 0)))
        .isEqualTo(Outcome.Reason.TOO_MANY_SOURCES);
    assertThat(refusal(member, OVERFULL, restore(0, 1001)))
        .isEqualTo(Outcome.Reason.TOO_MANY_WRITERS);
    assertThat(refusal(member, CROWDED, restore(1001, 1001))).isNull();
    assertThat(refusal(member, OVERFULL, restore(1001, 1001))).isNull();
  }

  @Test
  void anOverfullStandbyGoesOnCopyingOnlyTheWritersThatItHas() {
    TestLedger member = member(Features.STRICT_RULES);
    assertThat(refusal(member, CROWDED, copy(0, 1500))).isNull();
    assertThat(refusal(member, OVERFULL, copy(1, 1500))).isNull();
    assertThat(refusal(member, OVERFULL, copy(2, 1501))).isEqualTo(Outcome.Reason.TOO_MANY_WRITERS);
    assertThat(refusal(member, CROWDED, copy(2, 1501))).isNull();
  }

  @Test
  void theFullestClusterThatWritesCanMakeIsNotOverfull() {
    List<LedgerRoom> tables =
        IntStream.range(0, 128).mapToObj(i -> i <= 10 ? LedgerRoom.MOST : LedgerRoom.OWN).toList();
    assertThat(LedgerRoom.beside(tables).overfull()).isFalse();
  }

  @Test
  void aStampBringsNoSourcesBeyondThatRoom() {
    var sources = new Sources();
    Map<String, Long> offsets =
        IntStream.range(0, 1500).boxed().collect(Collectors.toMap(i -> "s" + i, _ -> 1L));
    var premises = new Premises(0, 0, Set.of(), false, Set.of(), false, null);
    var build = new Gate.Build(1, "", 0, offsets, premises, false, "", false);
    var gate = new LedgerGate(sources, null, 0, 0, true, List.of(), _ -> {});
    assertThat(gate.judge(build)).isNull();
    sources.limitTo(CROWDED);
    assertThat(gate.judge(build).code()).isEqualTo("too_many_sources");
  }

  @Test
  void itIsNotLimitedBesideOneFullTableOrBeforeTheStrictRules() {
    LedgerRoom taken = flood(LedgerRoom.beside(List.of(LedgerRoom.MOST)), Features.STRICT_RULES);
    assertThat(taken.namedWriters()).isEqualTo(1501);
    assertThat(taken.sources()).isEqualTo(1500);
    assertThat(taken.faultBytes()).isGreaterThan(LedgerRoom.OWN.faultBytes());
    assertThat(taken.setAsideBytes()).isGreaterThan(1_500_000);
    assertThat(flood(CROWDED)).isEqualTo(taken);
  }
}
