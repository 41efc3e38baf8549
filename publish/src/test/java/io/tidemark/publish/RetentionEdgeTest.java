package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.ledger.Entry;
import io.tidemark.origin.ledger.FeatureLevel;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.TestLedger;
import io.tidemark.publish.erasure.EarlierErasures;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import io.tidemark.simkit.Seed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Stamps near the start of a trimmed log that the real ledger wrote. */
class RetentionEdgeTest {
  private static final List<String> SOURCES = List.of("a", "b");

  private static final class Origin {
    final MemoryLog log = new MemoryLog();
    final List<Long> ends = new ArrayList<>(List.of(0L));
    TestLedger member = newMember();
    long seq;

    /** Saves up to two changes, with unused offsets around them, and restarts from a snapshot. */
    void write(String source, Random random) {
      var changes = new ArrayList<Change>();
      var offsets = new ArrayList<Long>();
      long after = log.sources.getOrDefault(source, -1L);
      long offset = after;
      for (int left = random.nextInt(3); left > 0; left--) {
        changes.add(Change.delete("k"));
        offset += random.nextInt(1, 4);
        offsets.add(offset);
      }
      IdempotencyKey claim;
      if (source.isEmpty()) {
        claim = new IdempotencyKey.Numbered("w", ++seq, 0);
        offsets.clear();
      } else {
        long through = offset + random.nextInt(3);
        claim = new IdempotencyKey.Offsets(source, after, through, 0, "");
        log.sources.put(source, through);
      }
      var save =
          new Proposal.Save(claim, List.of(new Write(changes, source, offsets)), false, List.of());
      member.apply(save);
      member.batches.forEach(batch -> ends.add(log.append(batch.writes()).through()));
      byte[] snapshot = member.ledger.snapshot();
      member = newMember();
      member.ledger.restore(snapshot);
    }

    private TestLedger newMember() {
      return new TestLedger() {
        @Override
        public long logAfter() {
          return log.after;
        }
      };
    }
  }

  @Test
  void directErasuresOfRelease020StopCountingWhileTheirLogLasts() {
    var member = new TestLedger();
    long seq = 0;
    for (Change change :
        List.of(Change.erase("a"), Change.delete("b"), Change.erase("c"), Change.unerase("c"))) {
      var claim = new IdempotencyKey.Numbered("w", ++seq, 0);
      var save = new Proposal.Save(claim, List.of(Write.of(List.of(change))), false, List.of());
      member.ledger.apply(
          seq, new Entry(new UUID(1, 2), 0, 5, List.of(save), FeatureLevel.STATED_CURSORS));
    }
    var log =
        new Log() {
          @Override
          public long timeAt(long position) {
            return Log.readTime(this, position);
          }

          @Override
          public long after() {
            return 0;
          }

          @Override
          public Iterator<Batch> batches(long after, long through) {
            return member.batches.stream().skip(after).iterator();
          }
        };
    assertThat(EarlierErasures.skip(log, 0, 4)).isEqualTo(2);
    assertThat(EarlierErasures.skip(log, 3, 4)).as("its log is gone").isEqualTo(3);
    assertThat(EarlierErasures.skip(log, 0, 1)).isZero();

    member.apply(new Proposal.OnlyErasures(0, 1));
    assertThat(member.ledger.lastChanges()).as("later ones have come").containsEntry("", 4L);
    member.apply(new Proposal.OnlyErasures(2, 4));
    assertThat(member.ledger.lastChanges()).containsEntry("", 2L);
  }

  @Test
  void aStampIsRefusedExactlyWhenAChangeThatItLacksIsGone() {
    var random = new Random(Seed.fresh());
    int refused = 0;
    int rounds = 3000;
    for (int round = 0; round < rounds; round++) {
      var origin = new Origin();
      MemoryLog log = origin.log;
      Runnable write =
          () -> origin.write(random.nextInt(4) == 0 ? "" : SOURCES.get(random.nextInt(2)), random);
      for (int left = random.nextInt(12); left > 0; left--) {
        write.run();
      }
      log.after = origin.ends.get(random.nextInt(origin.ends.size()));
      Map<String, Long> offsets = new HashMap<>();
      log.sources.forEach((source, stands) -> offsets.put(source, random.nextLong(-1, stands + 1)));
      var stamp = new Stamp(random.nextBoolean() ? 0 : random.nextLong(log.head() + 1), offsets);
      Seam.check(stamp, log.after, log.head(), log.sources);
      var known = new Seam.Known(log.head(), origin.member.ledger.lastChanges());
      write.run(); // During the upload.
      long first =
          log.changes.stream()
              .filter(stamp::lacks)
              .mapToLong(change -> change.position() - 1)
              .min()
              .orElse(log.head());

      Supplier<Seam> locate =
          () -> Seam.locate(stamp, log, log.after, log.head(), known, 0, new Job());
      if (first < log.after) {
        assertThatThrownBy(locate::get).hasMessageContaining("is gone");
        long lastGone =
            log.changes.stream()
                .filter(change -> change.source().isEmpty() && change.position() <= log.after)
                .mapToLong(Logged::position)
                .max()
                .orElse(0);
        if (lastGone > stamp.at()) {
          assertThatThrownBy(locate::get).hasMessageContaining("up to position " + lastGone + ",");
        }
        refused++;
      } else {
        assertThat(locate.get().first()).isEqualTo(first);
      }
    }
    assertThat(refused).isBetween(rounds / 10, rounds * 9 / 10);
  }
}
