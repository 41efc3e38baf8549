package io.tidemark.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.simkit.Seed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Damages valid encodings, and checks that a decoder refuses them in the one expected way. */
public final class Fuzz {
  private Fuzz() {}

  public static SplittableRandom random() {
    return new SplittableRandom(Seed.fresh());
  }

  /** Consecutive batches from position 0, some large enough to be compressed. */
  public static List<Batch> batches(RandomGenerator random, int count) {
    var batches = new ArrayList<Batch>();
    for (int i = 0; i < count; i++) {
      List<Change> changes =
          random
              .ints(random.nextInt(1, 90), 0, 100)
              .mapToObj(key -> Change.increment("user-" + key, "seen", 1))
              .toList();
      batches.add(
          Batch.of(
              i == 0 ? 0 : batches.getLast().through(),
              i == 0 ? Batch.FIRST_CHAIN : batches.getLast().chain(),
              i,
              List.of(Write.of(changes))));
    }
    return batches;
  }

  public static void decoder(
      RandomGenerator random, List<byte[]> samples, Consumer<byte[]> decoder) {
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] sample = samples.get(i % samples.size());
      byte[] bytes =
          Arrays.copyOf(
              sample, random.nextInt(4) == 0 ? random.nextInt(sample.length + 4) : sample.length);
      for (int flips = random.nextInt(4); flips > 0 && bytes.length > 0; flips--) {
        bytes[random.nextInt(random.nextBoolean() ? bytes.length : Math.min(40, bytes.length))] =
            (byte) random.nextInt();
      }
      try {
        decoder.accept(bytes);
      } catch (MalformedException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(2000, 19_000);
  }
}
