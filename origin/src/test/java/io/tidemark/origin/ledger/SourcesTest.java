package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Span;
import io.tidemark.core.source.Unusable;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SourcesTest {
  /** Written by a24d765: tags-0 stands at 7, with two records counted as set aside. */
  private static final String RELEASED_SNAPSHOT =
      "0200010000000000000001000000000000000201ae0633fb7a628f86c0843d01010000000106746167732d300701c0843d02026964000106746167732d300700";

  /** And its next entry, which moves it to 12 and counts two more. */
  private static final String RELEASED_ENTRY =
      "020100000000000000010000000000000002c0843d0501000006746167732d30070c02026964010101016b0006746167732d300c000000";

  private final TestLedger member = new TestLedger();

  private static Proposal.Save move(String source, long after, long through, FeedNotes notes) {
    var claim =
        new IdempotencyKey.Offsets(source, after, through, notes.unusable().size(), "id", notes);
    return new Proposal.Save(claim, List.of(), false, List.of());
  }

  private static FeedNotes in(Long generation) {
    return new FeedNotes(generation, null, true, FieldCounts.NONE, List.of());
  }

  private static Proposal.Save junk(long after, long through, int bytes) {
    List<Unusable> records =
        LongStream.rangeClosed(after + 1, through)
            .mapToObj(at -> new Unusable(at, at, 1, "bad_change", "", null, new byte[bytes]))
            .toList();
    return move(
        "tags-0", after, through, new FeedNotes(null, "", false, FieldCounts.NONE, records));
  }

  private static Proposal.Save resolve(List<Long> ids, Write... changes) {
    return new Proposal.Save(
        new IdempotencyKey.Resolve("tags-0", ids), List.of(changes), false, List.of());
  }

  private Source source() {
    return member.ledger.sources().getFirst();
  }

  @Test
  void aSourceOfTheFormerReleaseGoesOnFromItsOffset() {
    member.ledger.restore(HexFormat.of().parseHex(RELEASED_SNAPSHOT));
    member.ledger.apply(
        member.ledger.index() + 1,
        Decoder.whole(HexFormat.of().parseHex(RELEASED_ENTRY), Entry::decode));

    assertThat(source().offset()).isEqualTo(12);
    assertThat(source().setAside()).isEqualTo(4);
    assertThat(source().kept()).isEmpty();
    assertThat(member.refusal(move("tags-0", 7, 20, in(0L)))).isEqualTo(Reason.WRONG_OFFSET);
    assertThat(member.refusal(move("again-0", -1, 20, in(null)))).isEqualTo(Reason.IDENTITY_TAKEN);
    assertThat(member.refusal(move("tags-0", 12, 20, in(0L)))).isNull();
  }

  @Test
  void aDelayedWriteDoesNotFitTheSameOffsetAgainAfterARewind() {
    member.apply(move("tags-0", -1, 49, in(null)));
    Proposal.Save delayed = move("tags-0", 49, 99, in(0L));
    Proposal.Save rewind = move("tags-0", 99, 49, in(0L));
    member.apply(delayed, rewind);

    assertThat(member.refusal(delayed)).isEqualTo(Reason.WRONG_OFFSET);
    assertThat(member.refusal(move("tags-0", 49, 99, in(1L)))).isNull();
    assertThat(member.refusal(rewind)).isEqualTo(Reason.WRONG_OFFSET);
    assertThat(source().timeline().reused()).containsExactly(new Span(50, 99));
  }

  @Test
  void aWriteMeantForAnotherLogCreatesNoSource() {
    assertThat(member.refusal(move("tags-0", 0, 5, in(0L)))).isEqualTo(Reason.WRONG_OFFSET);
    assertThat(member.ledger.sources()).isEmpty();
  }

  @Test
  void ofTwoNamesThatRaceForOneFeedOnlyOneGetsAnyPartOfIt() {
    assertThat(member.refusal(move("tags-0", -1, -1, in(null)))).isNull();
    assertThat(member.refusal(move("tags-b-1", -1, -1, in(null)))).isEqualTo(Reason.IDENTITY_TAKEN);
    member.apply(new Proposal.Retire("tags-0"));
    assertThat(member.refusal(move("tags-b-1", -1, -1, in(null)))).isNull();
    assertThat(member.refusal(move("tags-0", -1, 3, in(0L)))).isEqualTo(Reason.IDENTITY_TAKEN);
  }

  @Test
  void pastTheBoundRecordsAreCountedInOneEntryAndASnapshotKeepsTheBound() {
    member.apply(junk(-1, SetAside.MAX_RECORDS + 4, 1));
    var restarted = new TestLedger();
    restarted.ledger.restore(member.ledger.snapshot());
    long listed = source().kept().getLast().id();

    for (TestLedger each : List.of(member, restarted)) {
      each.apply(junk(SetAside.MAX_RECORDS + 4, SetAside.MAX_RECORDS + 9, 1));
      // What the operator saw has grown since, so dismissing it drops nothing.
      assertThat(each.refusal(resolve(List.of(listed)))).isEqualTo(Reason.NOT_SET_ASIDE);
    }

    assertThat(restarted.ledger.snapshot()).isEqualTo(member.ledger.snapshot());
    assertThat(source().kept()).hasSize(SetAside.MAX_RECORDS + 1);
    assertThat(source().kept().getLast().record())
        .isEqualTo(Unusable.notKept(SetAside.MAX_RECORDS, SetAside.MAX_RECORDS + 9, 10));
    assertThat(source().unresolved()).isEqualTo(SetAside.MAX_RECORDS + 10);
  }

  @Test
  void bytesAreBoundedTooAndDismissingMakesRoom() {
    member.apply(junk(-1, 19, 1 << 20));
    assertThat(source().kept()).hasSize(16);

    member.apply(resolve(source().kept().stream().map(SetAside.Kept::id).toList()));
    member.apply(junk(19, 20, 1 << 20));

    assertThat(source().kept()).singleElement().matches(kept -> kept.record().value() != null);
  }

  @Test
  void aReplayIsSavedOnceAndLeavesTheSourceWhereItStands() {
    member.apply(junk(-1, 0, 1));
    var later = new Write(List.of(Change.delete("b")), "tags-0", List.of(9L));
    member.apply(
        new Proposal.Save(
            new IdempotencyKey.Offsets("tags-0", 0, 9, 0, ""), List.of(later), false, List.of()));
    var replay =
        resolve(List.of(1L), new Write(List.of(Change.delete("a")), "tags-0", List.of(0L)));

    member.apply(replay, replay);

    assertThat(member.ledger.head()).isEqualTo(2);
    assertThat(source().offset()).isEqualTo(9);
    assertThat(member.ledger.lastChanges()).containsEntry("tags-0", 9L);
  }

  @Test
  void aDeclinedWriteCarriesNoneOfItsRecords() {
    var out = new Encoder();
    new Proposal.Decline(junk(-1, 9, 1000).claim(), new Outcome.Refused(Reason.BUSY, ""))
        .write(new FieldWriter(out));

    assertThat(out.length()).isLessThan(100);
  }

  @Test
  void fieldNamesAreBounded() {
    var names = new TreeMap<String, Long>();
    LongStream.range(0, 1000).forEach(number -> names.put("f" + number, 1L));

    var counts = FieldCounts.NONE.plus(names).plus(names).byName();

    assertThat(counts).hasSize(33).containsEntry("f0", 2L).containsEntry("(others)", 2 * 968L);
  }
}
