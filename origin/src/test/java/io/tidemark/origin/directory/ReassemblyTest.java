package io.tidemark.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.codec.Rope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReassemblyTest {
  private Reassembly reassembly = new Reassembly();

  private List<EntryPiece> add(long term, Iterator<byte[]> entries) {
    return reassembly.add(term, EntryPiece.of(entries.next()));
  }

  @Test
  void interleavedEntriesComeOutWholeAcrossSnapshots() {
    var random = new Random(3);
    var unsent = new ArrayList<Iterator<byte[]>>();
    var entries = new HashMap<Long, byte[]>();
    for (long table = 0; table < 12; table++) {
      entries.put(
          table,
          new byte
              [Math.max(1, (int) (12 - table) * EntryPiece.PIECE_BYTES - 1 + random.nextInt(3))]);
      random.nextBytes(entries.get(table));
      unsent.add(EntryPiece.cut(table, entries.get(table)));
    }
    while (!unsent.isEmpty()) {
      Iterator<byte[]> next = unsent.get(random.nextInt(unsent.size()));
      List<EntryPiece> whole = add(1, next);
      assertThat(whole.isEmpty()).isEqualTo(next.hasNext());
      if (!next.hasNext()) {
        unsent.remove(next);
        assertThat(Arrays.equals(Reassembly.join(whole), entries.remove(whole.getFirst().table())))
            .isTrue();
      }
      passThroughSnapshot();
    }
    assertThat(entries).isEmpty();
  }

  private void passThroughSnapshot() {
    var ledgers =
        new TreeMap<>(
            Map.of(0L, Rope.of(new byte[] {5, 1}), 7L, Rope.of(new byte[] {9, 5, 2}).slice(1, 2)));
    Rope stored =
        new ClusterSnapshot(-1, TableDirectory.EMPTY, reassembly.term(), reassembly.held(), ledgers)
            .toRope();
    var read = ClusterSnapshot.of(Rope.of(stored.toBytes()));
    assertThat(read.index()).isEqualTo(-1);
    assertThat(read.ledgers().values())
        .map(Rope::toBytes)
        .containsExactly(new byte[] {5, 1}, new byte[] {5, 2});
    reassembly = new Reassembly();
    read.unfinished().forEach(piece -> reassembly.add(read.term(), piece));
  }

  @Test
  void anEntryThatItsLeaderNeverFinishedIsForgotten() {
    add(1, EntryPiece.cut(2, new byte[1 << 20]));
    assertThat(reassembly.isEmpty()).isFalse();
    assertThat(add(2, EntryPiece.cut(3, new byte[] {5}))).hasSize(1);
    assertThat(reassembly.isEmpty()).isTrue();
  }

  @Test
  void whatEarlierReleasesStoredIsTheDefaultTables() {
    byte[] bare = {4, 1, 2};
    assertThat(EntryPiece.cut(TableDefinition.DEFAULT, bare).next()).isEqualTo(bare);
    assertThat(EntryPiece.of(bare).table()).isEqualTo(TableDefinition.DEFAULT);
    assertThat(ClusterSnapshot.of(Rope.of(bare)).ledgers().get(TableDefinition.DEFAULT).toBytes())
        .isEqualTo(bare);
  }
}
