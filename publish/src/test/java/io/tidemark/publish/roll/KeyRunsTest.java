package io.tidemark.publish.roll;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.PartitionedBlock;
import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Change;
import io.tidemark.core.codec.Decoder;
import io.tidemark.publish.log.Logged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyRunsTest {
  private static final List<String> KEYS =
      IntStream.range(0, 100_000)
          .mapToObj(key -> "k" + key)
          .filter(key -> Partitions.of(Change.delete(key).key()) == 0)
          .toList();

  @ParameterizedTest
  @CsvSource({"0, 1, 0", "5000, 10, 0", "5000, 10, 6", "12000, 2000, 1"})
  void eachKeysChangesComeOnceAndInOrderAndNoneCrossesAFence(int count, int bytes, int fenceCount) {
    var random = new Random(count + fenceCount);
    var log = new ArrayList<Logged>();
    for (int i = 0; i < count; i++) {
      String key = KEYS.get(random.nextBoolean() ? 0 : random.nextInt(KEYS.size()));
      Change change = Change.setTags(key, Map.of("v", "x".repeat(random.nextInt(bytes)) + i));
      long position = (1L << 33) + 3L * i;
      boolean fed = random.nextBoolean();
      log.add(
          new Logged(
              position,
              fed ? "feed" : "",
              fed ? i : position,
              false,
              change.at(4_000_000_000L + i / 9)));
    }
    long[] fences =
        random
            .ints(fenceCount, 0, count + 1)
            .mapToLong(i -> (1L << 33) + 3L * i)
            .sorted()
            .toArray();
    var records = new LogRecords();
    var given = new ArrayList<Logged>();
    var runs = new KeyRuns(records, hash -> hash % 7 != 0, fences, given::addAll);
    for (byte[] slice : records.sort(log::forEach).slices()) {
      for (PartitionedBlock.Segment part : PartitionedBlock.segments(slice)) {
        runs.add(PartitionedBlock.unpack(new Decoder(slice, part.offset(), part.length())));
      }
    }
    runs.flush();

    log.removeIf(logged -> logged.keyHash() % 7 == 0);
    assertThat(given.stream().collect(groupingBy(Logged::keyHash)))
        .isEqualTo(log.stream().collect(groupingBy(Logged::keyHash)));
    assertThat(given.stream().mapToLong(one -> one.time() * one.position()).sum())
        .isEqualTo(log.stream().mapToLong(one -> one.time() * one.position()).sum());
    assertThat(
            given.stream()
                .map(one -> Arrays.stream(fences).filter(fence -> fence < one.position()).count()))
        .isSorted();
  }
}
