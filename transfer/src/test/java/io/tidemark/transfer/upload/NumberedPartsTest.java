package io.tidemark.transfer.upload;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Folders as a shuffle fills them, with no file for an empty partition. */
class NumberedPartsTest {
  private static final int SEEDS = 200;

  @TempDir Path folder;

  private static Map<Integer, Long> shuffle(int rows, IntSupplier partition) {
    var parts = new TreeMap<Integer, Long>();
    for (int row = 0; row < rows; row++) {
      parts.merge(partition.getAsInt(), 1L, Long::sum);
    }
    return parts;
  }

  private void check(Map<Integer, Long> parts) {
    List<Long> rows = List.copyOf(parts.values());
    NumberedParts.check(
        parts.keySet().stream()
            .map(n -> folder.resolve("part-%05d-9f3a-c000.snappy.parquet".formatted(n)))
            .toList(),
        rows::get);
  }

  private void check(String... names) {
    NumberedParts.check(Stream.of(names).map(folder::resolve).toList(), _ -> 1_000);
  }

  @Test
  void anyPartButTheLastIsMissedFromAnEvenFolder() throws IOException {
    Files.createFile(folder.resolve("_SUCCESS"));
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      int count = random.nextInt(4, 200);
      var parts = shuffle(count * random.nextInt(200, 1_000), () -> random.nextInt(count));
      int lost = random.nextInt(count - 1);
      parts.remove(lost);
      assertThatThrownBy(() -> check(parts), "seed %d", seed)
          .hasMessageContaining("part number " + lost + ",");
    }
  }

  @Test
  void gapsThatFewRowsOrFewValuesLeaveAreNoFault() throws IOException {
    Files.createFile(folder.resolve("_SUCCESS"));
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      int[] values = random.ints(random.nextInt(3, 60), 0, 200).toArray();
      var sparse = shuffle(random.nextInt(10, 4_000), () -> random.nextInt(200));
      var byColumn = shuffle(20_000, () -> values[random.nextInt(values.length)]);
      assertThatCode(() -> List.of(sparse, byColumn).forEach(this::check))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  @ExpectedToFail("a job with one partition less leaves the very same folder")
  void aLastPartThatLeftNoTraceIsMissed() throws IOException {
    Files.createFile(folder.resolve("_SUCCESS"));
    var random = new SplittableRandom(1);
    var parts = shuffle(8_000, () -> random.nextInt(8));
    parts.remove(7);
    assertThatThrownBy(() -> check(parts)).hasMessageContaining("part number 7,");
  }

  @Test
  void namesThatCountThePartsShowAMissingLastOne() {
    assertThatThrownBy(() -> check("t-00000-of-00003.csv", "t-00001-of-00003.csv"))
        .hasMessageContaining("2 of the 3 parts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data_%d.parquet",
        "tags-%05d.jsonl.lz4",
        "9f3a77c1e0b24d5c8a6f01b2c3d4e5f6-%d.parquet",
        "export%012d",
        "users.%d.jsonl",
        "%04d_part_00",
        "0000_part_%02d.gz",
        "data_0_%d_0.snappy.parquet",
        "data_0_1_%d.csv.gz",
        "2027-01-07-part%d.csv"
      })
  void aMiddlePartIsMissedUnderAnyNameThatHasItsNumber(String name) {
    List<Path> parts =
        Stream.of(0, 1, 2, 3, 5, 6).map(n -> folder.resolve(name.formatted(n))).toList();
    for (long lastRows : List.of(1_000L, 0L)) {
      assertThatThrownBy(() -> NumberedParts.check(parts, i -> i == 5 ? lastRows : 1_000))
          .hasMessageContaining("part number 4,");
    }
  }

  @Test
  void otherSeriesAndOtherNumbersAreLeftAlone() {
    assertThatCode(
            () -> {
              check("part-1.csv", "part-2.csv", "part-3.csv");
              check("2027-01-01.csv", "2027-01-02.csv", "2027-01-04.csv");
              check("20270101.csv", "20270102.csv", "20270104.csv");
              check("t_2027_01.csv", "t_2027_02.csv", "t_2027_04.csv");
              check(
                  "0000_part_00",
                  "0000_part_01",
                  "0001_part_00",
                  "0001_part_01",
                  "0002_part_00",
                  "0003_part_00",
                  "0003_part_01");
              check("t.2027-01-01.csv", "t.2027-01-02.csv", "t.2027-01-04.csv");
              check("zone-11.csv", "zone-12.csv", "zone-14.csv");
              check("a/part-0.csv", "a/part-1.csv", "b/part-3.csv", "b/part-4.csv");
            })
        .doesNotThrowAnyException();
  }
}
