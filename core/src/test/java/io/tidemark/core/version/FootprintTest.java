package io.tidemark.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FootprintTest {
  private static final int SAMPLED = 1_000;
  private static final int CHUNKS = 10_000;

  /** Ten million rows, of which so many in a hundred take about 120 bytes and the others 10. */
  private static Manifest snapshot(int large) {
    var entries = new Encoder();
    for (int i = 0; i < SAMPLED; i++) {
      Tags tags = Tags.of(Map.of("v", "x".repeat(i % 100 < large ? 110 : 1)));
      byte[] row = new Encoder().string("k" + i).raw(tags.encoded()).toBytes();
      RowChunk.addRow(entries, row, 0, row.length);
    }
    var chunk = new RowChunk(0, Shards.COUNT, entries.toBytes());
    var table = new Manifest.Table(new UUID(1, 1), 1, 0, 0, 0, Digest.ZERO, SAMPLED * CHUNKS, 0);
    List<Manifest.Chunk> chunks = Collections.nCopies(CHUNKS, chunk.describe(chunk.pack()));
    return Manifest.fromBytes(new Manifest(table, chunks).toBytes());
  }

  private static double overheadOfARow(Manifest snapshot) {
    return (double) (Footprint.leastMemoryBytes(snapshot) - Footprint.compactBytes(snapshot))
        / (SAMPLED * CHUNKS);
  }

  @Test
  void rowsLieInBucketsOnlyIfMostAreSmallWhateverTheirMean() {
    Manifest mixed = snapshot(60);
    assertThat(SmallRows.in(mixed)).isEqualTo(new SmallRows(400, SAMPLED));
    assertThat(Footprint.compactBytes(mixed))
        .isLessThan((long) SmallRows.MAX_BYTES * SAMPLED * CHUNKS);

    assertThat(overheadOfARow(mixed)).isBetween(39.0, 40.0);
    assertThat(overheadOfARow(snapshot(25))).isBetween(11.0, 13.0);
    assertThat(overheadOfARow(snapshot(0))).isBetween(2.0, 3.0);
  }
}
