package io.tidemark.transfer.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Unusable;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeedPartTest {
  private static Cursors waiting(int records) {
    var record = new Unusable(0, 0, 1, "bad", "€".repeat(1000), null, new byte[100]);
    var source =
        new Cursors.Source(
            "t", "", 0, -1, records, false, "", "", Collections.nCopies(records, record));
    return new Cursors(0, List.of(source), List.of());
  }

  @Test
  void onlyAListThatWouldNotFitHasItsMessagesShortened() {
    Cursors few = waiting(10);
    assertThat(SeedPart.fitting(few)).isSameAs(few);
    Cursors full = SeedPart.fitting(waiting(10_000));
    assertThat(FieldWriter.toBytes(full::write).length).isLessThan(Limits.SEED_BYTES);
    assertThat(full.sources().getFirst().waiting()).hasSize(10_000).allMatch(Unusable::hasCopy);
  }
}
