package io.tidemark.publish.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.PartitionedBlock;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillTest {
  @Test
  void segmentsKeepTheirOrderAndAttemptAcrossThePagesOfTheIndex(@TempDir Path dir)
      throws IOException {
    try (var spill = new Spill(dir)) {
      for (int i = 0; i < 20_000; i++) {
        if (i == 7_000) {
          spill.startAgain();
        }
        spill.append(PartitionedBlock.slice(i % 2, new Encoder().varint(i)));
      }
      var earlier = new ArrayList<Long>();
      var later = new ArrayList<Long>();
      spill.readEarlier(1, records -> earlier.add(new Decoder(records).varint()));
      spill.read(1, records -> later.add(new Decoder(records).varint()));

      assertThat(earlier).isEqualTo(odd(0, 7_000).boxed().toList());
      assertThat(later).isEqualTo(odd(7_000, 20_000).boxed().toList());
    }
  }

  private static LongStream odd(long from, long end) {
    return LongStream.range(from, end).filter(i -> i % 2 == 1);
  }
}
