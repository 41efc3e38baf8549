package io.tidemark.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RopeTest {
  @Test
  void everySliceHoldsItsBytesWhereverThePiecesEnd() {
    var builder = new Rope.Builder();
    builder.encoder().u8(0);
    builder.share(new byte[] {1, 2, -1}, 2).share(new byte[] {-1}, 0).share(new byte[] {3, 4}, 2);
    builder.encoder().u8(5).u8(6);
    Rope rope = builder.build();
    byte[] all = {0, 1, 2, 3, 4, 5, 6};
    for (int from = 0; from <= all.length; from++) {
      for (int most = 0; most <= all.length; most++) {
        assertThat(rope.slice(from, most).toBytes())
            .isEqualTo(Arrays.copyOfRange(all, from, Math.min(all.length, from + most)));
      }
    }
  }
}
