package io.tidemark.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Elections.Doubt;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ElectionsTest {
  @Test
  void noDoubtIsEverDroppedAndFewAreKeptExactly() {
    var random = new Random(20270110);
    for (int story = 0; story < 300; story++) {
      var all = new ArrayList<Doubt>();
      Elections noted = Elections.NONE;
      for (int n = 0; n < 20; n++) {
        all.add(new Doubt(5L * n + random.nextInt(20), 5L * n + random.nextInt(20)));
        Elections next = noted.plus(new Elections(n, List.of(all.getLast()), 0));
        noted = Elections.read(FieldReader.of(FieldWriter.toBytes(out -> next.write(out, 1))), 1);
        assertThat(noted).isEqualTo(next);
        assertThat(noted.doubts()).hasSizeLessThanOrEqualTo(8);

        long readAt = random.nextInt(120);
        long stamp = random.nextInt(120);
        boolean doubted =
            all.stream().anyMatch(each -> each.offset() <= stamp && each.timeMs() > readAt);
        if (doubted || all.size() <= 8) {
          assertThat(noted.after(readAt, stamp).isPresent()).isEqualTo(doubted);
        }
      }
    }
  }

  @Test
  void withNothingToTellNothingIsStored() {
    assertThat(FieldWriter.toBytes(out -> Elections.NONE.write(out, 1))).isEmpty();
  }
}
