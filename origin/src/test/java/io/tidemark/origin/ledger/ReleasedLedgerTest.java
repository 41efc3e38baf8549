package io.tidemark.origin.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.PositionalCursors;
import io.tidemark.origin.control.ControlState;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Bytes that 9d193e5a wrote, of a story whose every step has other rules now: a seed, a source that
 * starts from 0 and goes back, a direct erasure, the replay of a range, and copies of replays.
 */
class ReleasedLedgerTest {
  private static final long CHAIN = 2948077696384208689L;

  private final Ledger ledger = new Ledger(1, new ControlState(), new TestLedger());

  private static byte[] released(String what) throws IOException {
    try (var in = ReleasedLedgerTest.class.getResourceAsStream("/ledger/0.2.0-" + what + ".hex")) {
      return HexFormat.of().parseHex(new String(in.readAllBytes(), UTF_8).strip());
    }
  }

  private void assertSameState() throws IOException {
    Cursors then = Decoder.whole(released("cursors"), PositionalCursors::decode);
    Cursors now = ledger.cursors(2);
    assertThat(ledger.chain()).isEqualTo(CHAIN);
    assertThat(now.position()).isEqualTo(then.position());
    assertThat(now.sources())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("past")
        .isEqualTo(then.sources());
  }

  @Test
  void itsEntriesMakeTheVeryBatchesThatTheyMadeThen() throws IOException {
    for (Entry entry : Decoder.whole(released("entries"), in -> in.list(Entry::decode))) {
      ledger.apply(ledger.index() + 1, entry);
    }
    assertSameState();
  }

  @Test
  void itsSnapshotOpensWhole() throws IOException {
    ledger.restore(released("snapshot"));
    assertSameState();
  }

  @Test
  void itsEntriesAndItsSnapshotOfThemLeadToOneState() throws IOException {
    for (Entry entry : Decoder.whole(released("entries"), in -> in.list(Entry::decode))) {
      ledger.apply(ledger.index() + 1, entry);
    }
    var loaded = new Ledger(1, new ControlState(), new TestLedger());
    loaded.restore(released("snapshot"));
    for (Ledger each : List.of(ledger, loaded)) {
      each.apply(each.index() + 1, new Entry(null, 0, 5, List.of()));
    }
    assertThat(ledger.snapshot()).isEqualTo(loaded.snapshot());
  }

  @Test
  void theHolesOfItsSeedAreForgottenAsInItsSnapshot() {
    var source = new Cursors.Source("t-0", "", 9, 3, 0, false, "", "", List.of());
    var sources = new Sources();
    sources.beginEntry(FeatureLevel.STATED_CURSORS, false, new ControlState());
    sources.seed(Cursors.none(7).withSources(List.of(source)), 0);
    sources.beginEntry(FeatureLevel.SENDER_HISTORY, true, new ControlState());
    assertThat(sources.coverage("t-0").isHole(5)).isFalse();
  }

  @Test
  void itsCursorsKeepTheirBytes() throws IOException {
    var again = new Encoder();
    PositionalCursors.encode(Decoder.whole(released("cursors"), PositionalCursors::decode), again);
    assertThat(again.toBytes()).isEqualTo(released("cursors"));
  }
}
