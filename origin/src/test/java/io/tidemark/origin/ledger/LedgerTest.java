package io.tidemark.origin.ledger;

import static io.tidemark.origin.ledger.TestLedger.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Tick;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.MissingFeatureException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.row.RowEditor;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.simkit.Seed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LedgerTest {

  private static Proposal.Save write(String writer, long seq, int count) {
    var changes = Collections.nCopies(count, Change.delete(writer + seq));
    return new Proposal.Save(
        new IdempotencyKey.Numbered(writer, seq, count),
        List.of(Write.of(changes)),
        false,
        List.of());
  }

  private static Proposal beat(String member, long digest) {
    var node = new Node(member, Role.ORIGIN, "z", "", "");
    return new Proposal.Beat(
        node, 1, 42, false, List.of(new StateDigest(1, 0, new Digest(0, digest))));
  }

  private static Outcome saved(long after, int count) {
    return new Outcome.Saved(new Receipt(after, count, List.of()));
  }

  @Test
  void anyMixOfRetriesSavesEachWriteOnceAndASnapshotChangesNothing() {
    var random = new Random(Seed.fresh());
    var steady = new TestLedger();
    var restarted = new TestLedger();
    var receipts = new HashMap<String, List<Receipt>>();
    var keys = new ArrayList<String>();
    for (int round = 0; round < 3000; round++) {
      var proposals = new ArrayList<Proposal>();
      var expected = new ArrayList<Object>();
      for (int left = random.nextInt(8); left > 0; left--) {
        String writer = "w" + random.nextInt(3);
        List<Receipt> past = receipts.computeIfAbsent(writer, _ -> new ArrayList<>());
        int seq = random.nextBoolean() ? past.size() + 1 : 1 + random.nextInt(past.size() + 3);
        int count = random.nextInt(3);
        proposals.add(write(writer, seq, count));
        if (seq == past.size() + 1) {
          past.add(new Receipt(keys.size(), count, List.of()));
          keys.addAll(Collections.nCopies(count, writer + seq));
        }
        expected.add(expectation(past, seq, count));
      }
      var entry = new Entry(UUID.randomUUID(), 1000L * random.nextInt(round + 1), 5, proposals);
      List<Outcome> outcomes = steady.apply(entry);
      assertThat(
              outcomes.stream()
                  .map(o -> o instanceof Outcome.Refused r ? r.reason() : (Object) o)
                  .toList())
          .isEqualTo(expected);
      assertThat(restarted.apply(entry)).isEqualTo(outcomes);
      if (random.nextInt(50) == 0) {
        byte[] snapshot = restarted.ledger.snapshot();
        assertThat(snapshot).isEqualTo(steady.ledger.snapshot());
        restarted = new TestLedger();
        restarted.ledger.restore(snapshot);
      }
    }

    var logged = new ArrayList<String>();
    long chain = Batch.FIRST_CHAIN;
    for (Batch batch : steady.batches) {
      assertThat(List.of(batch.after(), batch.chainBefore()))
          .containsExactly((long) logged.size(), chain);
      batch.changes().forEach(change -> logged.add(new String(change.key(), UTF_8)));
      chain = batch.chain();
    }
    assertThat(logged).isEqualTo(keys);
  }

  private static Object expectation(List<Receipt> past, int seq, int count) {
    if (seq > past.size()) {
      return Reason.SKIPPED_NUMBER;
    }
    if (past.size() - seq >= 1000) {
      return Reason.NUMBER_TOO_OLD;
    }
    return past.get(seq - 1).count() == count
        ? new Outcome.Saved(past.get(seq - 1))
        : Reason.REUSED_NUMBER;
  }

  @Test
  void aRetryOfASavedWriteIsNotRefusedByTheLeadersCheck() {
    var member = new TestLedger();
    var overflow = new Outcome.Refused(Reason.OVERFLOW, "");

    assertThat(
            member.apply(
                write("w", 1, 2),
                new Proposal.Decline(write("w", 1, 2).claim(), overflow),
                new Proposal.Decline(write("w", 2, 1).claim(), overflow),
                write("w", 2, 3)))
        .containsExactly(saved(0, 2), saved(0, 2), overflow, saved(2, 3));
  }

  @Test
  void aRetryLearnsWhichOfItsPartsWereLeftOut() {
    var member = new TestLedger();
    var faults = List.of(new Receipt.Fault(1, 0, RowEditor.Outcome.OVERFLOW));
    Proposal.Save whole = write(member.open(), 1, 1);
    var first = member.apply(new Proposal.Save(whole.claim(), whole.parts(), true, faults));
    var restored = new TestLedger();
    restored.ledger.restore(member.ledger.snapshot());

    assertThat(restored.apply(whole))
        .isEqualTo(first)
        .containsExactly(new Outcome.Saved(new Receipt(0, 1, faults)));
  }

  @Test
  void anIdleGeneratedIdExpiresAndIsNeverTakenForNewButNamesStay() {
    var member = new TestLedger();
    String idle = member.open();
    String busy = member.open();
    member.apply(write(idle, 1, 1), write("named", 1, 1));
    member.nowMillis += Writers.GENERATED_LIFE.toMillis();
    member.apply(write(busy, 1, 1));
    member.nowMillis += 1;

    assertThat(member.refusal(write(idle, 1, 1))).isEqualTo(Reason.WRITER_EXPIRED);
    assertThat(member.refusal(write(busy, 2, 1))).isNull();
    assertThat(member.apply(write("named", 1, 1))).containsExactly(saved(1, 1));
    assertThat(member.open()).isNotIn(idle, busy);
  }

  @Test
  void theCapsRefuseNewNamesAndPushOutTheIdlestGeneratedId() {
    var member = new TestLedger();
    String oldest = member.open();
    member.apply(
        Collections.nCopies(Writers.GENERATED_CAP, new Proposal.OpenWriter(0))
            .toArray(Proposal[]::new));
    for (int i = 0; i < 5; i++) {
      assertThat(member.refusal(write("w" + i, 1, 1))).isNull();
    }

    assertThat(member.refusal(write("w5", 1, 1))).isEqualTo(Reason.TOO_MANY_WRITERS);
    assertThat(member.refusal(write("w0", 2, 1))).isNull();
    assertThat(member.refusal(write(oldest, 1, 1))).isEqualTo(Reason.WRITER_EXPIRED);
  }

  @Test
  void ticksAndCommandsSeeOnlyTheEndOfTheirEntrysBatch() {
    var member = new TestLedger();
    var outcomes =
        member.apply(
            write("w", 1, 2), beat("a", 1), new Proposal.Command(new byte[0]), write("w", 2, 3));

    assertThat(member.batches).hasSize(1);
    assertThat(member.ticks)
        .containsExactly(
            new Tick(5, member.batches.getFirst().chain(), 42)
                .withTime(member.ledger.wallMillis()));
    assertThat(((Outcome.Answered) outcomes.get(2)).answer()).containsExactly(5);
    assertThat(member.ledger.marks()).containsExactly(5L);
  }

  @Test
  void aDigestNeedsTwoMembersAndIsRepeatedWhileIdle() {
    var member = new TestLedger();
    member.apply(beat("a", 7), beat("a", 7), beat("b", 8));
    assertThat(member.agreed).isEmpty();
    member.apply(beat("c", 7), beat("a", 7));
    assertThat(member.agreed).containsExactly(new StateDigest(1, 0, new Digest(0, 7)));
    member.nowMillis += 1000;
    member.apply(beat("b", 8), beat("a", 7));
    assertThat(member.agreed).hasSize(2).containsOnly(member.agreed.getFirst());
  }

  @Test
  void damagedEntriesAndSnapshotsAreRefusedAsMalformed() {
    var random = new Random(Seed.fresh());
    var member = new TestLedger();
    var source =
        new Proposal.Save(
            new IdempotencyKey.Offsets("s", -1, 3, 1, "id"),
            List.of(new Write(List.of(Change.delete("k")), "s", List.of(2L))),
            false,
            List.of());
    var declined = new Proposal.Decline(source.claim(), new Outcome.Refused(Reason.BUSY, "busy"));
    var entry =
        new Entry(
            LOG,
            5,
            5,
            List.of(write("w", 1, 2), source, declined, beat("a", 1), new Proposal.OpenWriter(7)));
    member.apply(entry);
    var encoded = new Encoder();
    entry.encode(encoded);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = round % 2 == 0 ? encoded.toBytes() : member.ledger.snapshot();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        if (round % 2 == 0) {
          Decoder.whole(bytes, Entry::decode);
        } else {
          new TestLedger().ledger.restore(bytes);
        }
      } catch (MalformedException expected) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aSnapshotThatNamesAMissingFeatureIsRefusedBeforeAnythingChanges() {
    var later =
        new ReplicatedState() {
          @Override
          public List<String> features() {
            return List.of("later");
          }

          @Override
          public byte[] apply(byte[] command, Context context) {
            return command;
          }

          @Override
          public byte[] snapshot() {
            return new byte[0];
          }

          @Override
          public void restore(byte[] snapshot) {}

          @Override
          public long logAfter() {
            return 0;
          }
        };
    var theirs = new Ledger(1, later, new TestLedger());
    theirs.apply(0, new Entry(TestLedger.LOG, 5, 5, List.of()));
    var own = new Ledger(1, new ControlState(), new TestLedger());

    assertThatThrownBy(() -> own.restore(theirs.snapshot()))
        .isInstanceOf(MissingFeatureException.class)
        .hasMessageContaining("feature later");
    assertThat(own.logId()).isNull();
  }
}
