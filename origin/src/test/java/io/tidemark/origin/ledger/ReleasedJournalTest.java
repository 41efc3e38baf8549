package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.codec.Decoder;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.upgrade.Released;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * The journals of three killed clusters of release 0.3.0, with the batches and the state that it
 * made of them. See {@code released/make-site.py} in the module {@code cli}.
 */
class ReleasedJournalTest {
  static final List<String> CLUSTERS = List.of("primary", "standby", "restored");

  @TempDir static Path root;

  @BeforeAll
  static void unpack() throws Exception {
    Released.unpack("86c4e4f4-replays", root);
  }

  private static Map<Long, Entry> entries(String cluster) throws IOException {
    var entries = new LinkedHashMap<Long, Entry>();
    for (String line : Files.readAllLines(root.resolve(cluster, "entries"))) {
      String[] fields = line.split(" ", 2);
      byte[] bytes = HexFormat.of().parseHex(fields[1]);
      entries.put(Long.parseLong(fields[0]), Decoder.whole(bytes, Entry::decode));
    }
    return entries;
  }

  private static Ledger restore(String cluster, String snapshot, TestLedger output)
      throws IOException {
    var ledger = new Ledger(cluster.equals("primary") ? 3 : 1, new ControlState(), output);
    if (Files.exists(root.resolve(cluster, snapshot))) {
      ledger.restore(Files.readAllBytes(root.resolve(cluster, snapshot)));
    }
    return ledger;
  }

  private static Ledger replay(String cluster, TestLedger output) throws IOException {
    Ledger ledger = restore(cluster, "before", output);
    entries(cluster).forEach((index, entry) -> ledger.apply(index, entry));
    return ledger;
  }

  @ParameterizedTest
  @FieldSource("CLUSTERS")
  void itsEntriesMakeTheVeryBatchesThatTheyMadeThen(String cluster) throws IOException {
    var output = new TestLedger();
    replay(cluster, output);

    assertThat(output.batches)
        .isNotEmpty()
        .map(batch -> batch.through() + " " + batch.savedAtMillis() + " " + batch.chain())
        .isEqualTo(Files.readAllLines(root.resolve(cluster, "batches")));
  }

  /** One member may start from the entries, and another from its snapshot of them. */
  @ParameterizedTest
  @FieldSource("CLUSTERS")
  void itsEntriesAndItsSnapshotOfThemLeadToOneState(String cluster) throws IOException {
    Ledger replayed = replay(cluster, new TestLedger());
    Ledger loaded = restore(cluster, "after", new TestLedger());
    for (Ledger each : List.of(replayed, loaded)) {
      each.apply(each.index() + 1, new Entry(null, 0, 5, List.of()));
    }

    assertThat(replayed.snapshot()).isEqualTo(loaded.snapshot());
  }

  @Test
  void theJournalsHoldEveryKindOfEntryThatItWrote() throws IOException {
    var kinds = new HashSet<String>();
    for (String cluster : CLUSTERS) {
      for (Entry entry : entries(cluster).values()) {
        entry.proposals().forEach(proposal -> note(proposal, kinds));
      }
    }

    String all =
        """
        Save Decline OpenWriter Beat Proof Level Retire Redact OnlyErasures StartRestore Command
        Ticketed Numbered Offsets Resolve Marked Copied Barrier Enrol TakeHold Release Commit Trial
        AddSnapshot ReplaceSnapshot DropDelta Draft Advance Stage Halt Steer NoteAbsences Sweep
        Adopt FinishRestore ListErasures OpenTicket RenewTicket EndTicket\
        """;
    assertThat(kinds).contains(all.split("\\s"));
  }

  private static void note(Object part, Set<String> kinds) {
    kinds.add(part.getClass().getSimpleName());
    switch (part) {
      case Proposal.Save save -> note(save.claim(), kinds);
      case Proposal.Ticketed ticketed -> note(ticketed.proposal(), kinds);
      case Proposal.Command command -> note(Command.fromBytes(command.bytes()), kinds);
      case Command.Ticketed ticketed -> note(ticketed.command(), kinds);
      default -> {}
    }
  }
}
