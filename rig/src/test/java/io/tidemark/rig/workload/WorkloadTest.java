package io.tidemark.rig.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Encoder;
import java.util.EnumSet;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Benchmarks mean little unless the generated data has the shape that their pages claim. */
class WorkloadTest {
  private final Workload workload = new Workload(7, 100_000);

  @Test
  void rowsAverageAKilobyteAndCompressLikeRealTags() {
    var chunk = new Encoder();
    int raw = 0;
    for (int key = 0; key < 1000; key++) {
      Map<String, String> row = workload.initialRow(key);
      chunk.string(workload.key(key)).bytes(Tags.of(row).encoded());
      raw += workload.key(key).length();
      raw += String.join("", row.keySet()).length() + String.join("", row.values()).length();
    }
    byte[] encoded = chunk.toBytes();
    var packed = new Encoder();
    Compression.pack(encoded, encoded.length, packed);
    double ratio = (double) encoded.length / packed.toBytes().length;
    System.out.printf(
        "%d raw bytes a row, %d encoded, %.2f:1%n", raw / 1000, encoded.length / 1000, ratio);
    assertThat(raw / 1000).isBetween(950, 1100);
    assertThat(ratio).isBetween(2.4, 2.9);
  }

  @Test
  void smallRowsHaveThreeTagsAndAboutFortyBytes() {
    var small = new Workload(7, 5000, Shape.SMALL);
    for (int key = 0; key < small.rows(); key++) {
      Map<String, String> row = small.initialRow(key);
      assertThat(row).containsOnlyKeys("id", "seen", "clicks");
      String text = small.key(key) + String.join("", row.keySet()) + String.join("", row.values());
      assertThat(text).hasSizeBetween(30, 50);
    }
    assertThat(meanRowBytes(small)).isBetween(35L, 50L);
  }

  private static long meanRowBytes(Workload shaped) {
    long raw = 0;
    for (int key = 0; key < shaped.rows(); key++) {
      Map<String, String> row = shaped.initialRow(key);
      raw += shaped.key(key).length();
      raw += String.join("", row.keySet()).length() + String.join("", row.values()).length();
    }
    return raw / shaped.rows();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SMALL")
  void everyShapeAveragesAKilobyteAndItsChangesMostlyTouchTagsThatItsRowsHave(Shape shape) {
    var shaped = new Workload(7, 5000, shape);
    assertThat(meanRowBytes(shaped)).isBetween(950L, 1100L);
    var known =
        LongStream.range(0, 2000)
            .mapToObj(shaped::operation)
            .filter(operation -> operation.kind() == Operation.Kind.SET_TAGS)
            .flatMap(
                set -> set.tags().keySet().stream().map(shaped.initialRow(set.key())::containsKey))
            .collect(Collectors.averagingInt(has -> has ? 1 : 0));
    assertThat(known).isBetween(0.7, 0.95);
  }

  @Test
  void changesAverageAHundredBytesAndUseEveryOperationButErasure() {
    var changes = LongStream.range(0, 20_000).mapToObj(n -> Changes.of(workload, n)).toList();
    double bytes = changes.stream().mapToInt(Change::size).average().orElseThrow();
    System.out.printf("%.0f bytes a change%n", bytes);
    assertThat(bytes).isBetween(90.0, 125.0);
    assertThat(changes)
        .extracting(Change::op)
        .containsAll(EnumSet.range(Change.Op.PUT, Change.Op.INCREMENT));
  }

  @Test
  void aHundredthOfTheKeysGetsHalfTheTraffic() {
    assertThat(LongStream.range(0, 10_000).filter(n -> workload.operation(n).key() < 1000).count())
        .isBetween(4500L, 6500L);
  }

  @Test
  void aRebuildChangesTheChosenShareOfRows() {
    long changed =
        IntStream.range(0, 5000)
            .filter(key -> {
              Map<String, String> row = workload.initialRow(key);
              workload.rebuild(key, row, new Churn(1, 0.1, false));
              return !row.equals(workload.initialRow(key));
            })
            .count();
    assertThat(changed).isBetween(430L, 570L);
  }
}
