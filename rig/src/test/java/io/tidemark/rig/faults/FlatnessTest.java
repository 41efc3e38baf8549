package io.tidemark.rig.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlatnessTest {
  @Test
  void warmingUpAndASawtoothAreFlat() {
    assertThat(isFlat(100, second -> 100 * Math.min(second, 20))).isTrue();
    assertThat(isFlat(100, second -> 100 + 50 * (second % 10))).isTrue();
  }

  @Test
  void aSlowLeakIsNot() {
    assertThat(isFlat(100, second -> 500 + second)).isFalse();
  }

  @Test
  void tooFewSamplesProveNothing() {
    assertThat(isFlat(3, _ -> 1)).isFalse();
  }

  private static boolean isFlat(int samples, IntUnaryOperator value) {
    Stream<String> lines =
        IntStream.range(0, samples)
            .mapToObj(second -> second + ",relay-2,threads," + value.applyAsInt(second));
    return Flatness.check(Stream.concat(Stream.of(Flatness.HEADER), lines).toList(), System.out);
  }
}
