package io.tidemark.api.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  @Test
  void printsThatDoNotFitAreNeitherKeptNorAskedFor() {
    var prints = new Fingerprints(20_000);
    byte[] thousand = Fingerprints.encode(List.of(LongStream.rangeClosed(1, 1_000).toArray()));

    assertThat(prints.add(0, thousand)).isEqualTo(1);
    assertThat(prints.add(1, thousand)).isEqualTo(Partitions.COUNT);
    assertThat(prints.contains(0, 7)).isTrue();
    assertThat(prints.contains(1, 7)).isFalse();
  }
}
