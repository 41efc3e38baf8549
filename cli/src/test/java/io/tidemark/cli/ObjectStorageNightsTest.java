package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.formats.FormatException;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import io.tidemark.formats.table.TableReader;
import io.tidemark.s3.S3Path;
import io.tidemark.transfer.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(named = "long", matches = "true")
class ObjectStorageNightsTest {
  @TempDir static Path storeDir;
  static ObjectStore store;
  @TempDir Path dir;

  @BeforeAll
  static void start() throws IOException {
    store = new ObjectStore(storeDir);
    store.awaitReady();
  }

  @AfterAll
  static void stop() throws IOException {
    if (store != null) {
      store.close();
    }
  }

  @AfterEach
  void mend() {
    store.upLimit = Long.MAX_VALUE;
    store.downLimit = Long.MAX_VALUE;
    store.cuts.set(0);
  }

  private static String url(String key) {
    return "s3://" + ObjectStore.BUCKET + "/" + key;
  }

  private static Path path(String key) {
    return S3Path.parse(url(key)).orElseThrow();
  }

  private static byte[] noise(int length, long seed) {
    var bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  private static String row(int number) {
    return "{\"key\":\"k%d\",\"tags\":{\"t\":\"%s\"}}"
        .formatted(number, HexFormat.of().formatHex(noise(500, number)));
  }

  private static void succeed(OneOrigin origin, Object... arguments) {
    Outcome outcome = origin.run(arguments);
    assertThat(outcome.code()).as(outcome.err()).isZero();
  }

  @Test
  void aBuildOfMoreThanOnePageOfPartsIsPublishedExportedBackedUpAndRestored() throws IOException {
    List<String> rows = IntStream.range(0, 1100).mapToObj(ObjectStorageNightsTest::row).toList();
    String build = "day=1/a b+é";
    IntStream.range(0, rows.size())
        .forEach(
            i -> store.put("%s/part-%05d.jsonl".formatted(build, i), rows.get(i).getBytes(UTF_8)));
    store.put(build + "-old/part-00000.jsonl", "not a row".getBytes(UTF_8));
    try (var origin = new OneOrigin(dir.resolve("first"));
        var restored = new OneOrigin(dir.resolve("second"))) {
      succeed(origin, "cut", "--stamp", url(build));
      succeed(origin, "publish", url(build + "/"), "--wait");
      succeed(origin, "cut", "--stamp", url("input"));
      succeed(origin, "export", "--stamp", url("input"), "-o", url("input/rows.jsonl"));
      assertThat(new String(store.get("input/rows.jsonl"), UTF_8).lines())
          .containsExactlyInAnyOrderElementsOf(rows);

      store.upLimit = 100_000;
      assertThat(origin.run("backup", "--to", url("backup")).code()).isOne();
      assertThat(restored.run("restore", "--from", url("backup")).code()).isOne();
      mend();
      succeed(origin, "backup", "--to", url("backup"));
      assertThat(origin.run("backup", "--to", url("backup")).err()).contains("is not empty");
      store.downLimit = 100_000;
      succeed(restored, "restore", "--from", url("backup"));
      assertThat(store.cuts).hasPositiveValue();
      assertThat(restored.rows()).containsExactlyInAnyOrderElementsOf(rows);

      assertThat(origin.run("publish", url("absent"), "--at", 0).err())
          .contains(url("absent") + ": no such file");
      assertThat(origin.run("backup", "--to", "s3://absent/x").err())
          .contains("s3://absent/x", "bucket does not exist");
    }
  }

  @Test
  void aLargeObjectCrossesBrokenConnectionsWholeOrNotAtAll() throws IOException {
    byte[] bytes = noise(50 << 20, 1);
    Path object = path("large");
    DurableFiles.Content whole = new ByteArrayInputStream(bytes)::transferTo;
    DurableFiles.Content cutOff =
        out -> {
          try (out) {
            new ByteArrayInputStream(bytes, 0, 20 << 20).transferTo(out);
            throw new IOException("the origin has gone");
          }
        };
    assertThatThrownBy(() -> DurableFiles.create(object, cutOff)).hasMessage("the origin has gone");
    assertThat(Files.exists(object)).isFalse();
    assertThat(store.direct.listMultipartUploads(ask -> ask.bucket(ObjectStore.BUCKET)).uploads())
        .isEmpty();

    store.upLimit = 12 << 20;
    DurableFiles.create(object, whole);
    assertThat(store.cuts.getAndSet(0)).isPositive();
    store.downLimit = 3 << 20;
    assertThat(Arrays.mismatch(Files.readAllBytes(object), bytes)).isNegative();
    assertThat(store.cuts).hasValueGreaterThan(10);
    assertThatThrownBy(() -> DurableFiles.create(object, out -> out.write(1)))
        .hasMessageContaining("another program");
  }

  @Test
  void anObjectThatIsReplacedWhileItIsReadIsRefused() throws IOException {
    store.put("replaced", noise(1 << 20, 1));
    try (var in = Files.newInputStream(path("replaced"))) {
      assertThat(in.readNBytes(10)).hasSize(10);
      store.put("replaced", noise(1 << 20, 2));
      assertThatThrownBy(in::readAllBytes).hasMessageContaining("another program");
    }
  }

  @Test
  void everyParquetFileReadsAsFromADisk() throws IOException {
    try (var files =
        Files.walk(Path.of(System.getProperty("tidemark.home"), "formats/src/test/resources"))) {
      List<Path> parquet =
          files
              .filter(file -> file.toString().endsWith(".parquet") && Files.isRegularFile(file))
              .toList();
      assertThat(parquet).hasSizeGreaterThan(10);
      for (Path file : parquet) {
        store.put("one.parquet", Files.readAllBytes(file));
        assertThat(read(path("one.parquet"))).as("%s", file).isEqualTo(read(file));
      }
    }
  }

  private static List<String> read(Path file) throws IOException {
    var rows = new ArrayList<String>();
    try {
      new TableReader(TableFile.find(List.of(file), null), TableOptions.DEFAULTS)
          .read(1, () -> (_, _, row, length) -> rows.add(HexFormat.of().formatHex(row, 0, length)));
    } catch (FormatException e) {
      rows.add(
          e.getMessage().replace(file.toString(), "").replace(file.getFileName().toString(), ""));
    }
    return rows;
  }
}
