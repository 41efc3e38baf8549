package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.sun.management.ThreadMXBean;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.formats.FormatException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableReaderTest {
  private static final Path PARQUET = Path.of("src/test/resources/parquet");

  @TempDir Path folder;

  private final Map<String, Long> places = new ConcurrentHashMap<>();

  private Map<String, Map<String, String>> read(Path path, TableOptions options)
      throws IOException {
    var rows = new ConcurrentHashMap<String, Map<String, String>>();
    RowSink sink =
        (_, place, row, length) -> {
          var in = new Decoder(row, 0, length);
          String key = in.string();
          places.put(key, place);
          assertThat(rows.put(key, Tags.fromEncoded(in.raw(length - in.offset())).toMap()))
              .isNull();
        };
    new TableReader(TableFile.find(List.of(path), null), options).read(3, () -> sink);
    return rows;
  }

  private Map<String, Map<String, String>> read(Path path) throws IOException {
    return read(path, TableOptions.DEFAULTS);
  }

  private Path write(String name, String text) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    Path path = folder.resolve(name);
    Files.createDirectories(path.getParent());
    try (OutputStream out =
        name.endsWith(".gz")
            ? new GZIPOutputStream(Files.newOutputStream(path))
            : Files.newOutputStream(path)) {
      out.write(name.endsWith(".zst") ? Zstd.compress(bytes) : bytes);
    }
    return path;
  }

  private static String lines(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(n -> "{\"key\": " + n + ", \"tags\": {\"n\": \"" + n * 7919L + "\"}}\n")
        .collect(Collectors.joining());
  }

  @Test
  void jsonLinesMayHaveAMarkWindowsLineEndsAndBlankLines() throws IOException {
    Path file =
        write(
            "t.jsonl",
            "\ufeff{\"key\": \"a\", \"tags\": {\"x\": \"\"}}\r\n\r\n  \n{\"tags\": {}, \"key\": 9007199254740993}");
    assertThat(read(file)).isEqualTo(Map.of("a", Map.of("x", ""), "9007199254740993", Map.of()));
    assertThat(places).containsEntry("9007199254740993", 4L);
  }

  @Test
  void csvFollowsRfc4180() throws IOException {
    Path file =
        write("t.csv", "\ufeff\"a\",key,b\r\n\"x,\"\"y\"\"\r\nz\",007,\r\n\r\n,,\n 5\" ,u2,\"\"");
    assertThat(read(file))
        .isEqualTo(Map.of("007", Map.of("a", "x,\"y\"\r\nz"), "u2", Map.of("a", " 5\" ")));
    assertThat(places).isEqualTo(Map.of("007", 2L, "u2", 6L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r", "\n\n"})
  void everyShortCellOfMarksComesBackInEveryColumn(String end) throws IOException {
    var cells = new ArrayList<>(List.of(""));
    for (int i = 0; cells.get(i).length() < 4; i++) {
      for (String mark : List.of("a", ",", "\"", "\r", "\n")) {
        cells.add(cells.get(i) + mark);
      }
    }
    var text = new StringBuilder("first,key,last" + end);
    var rows = new HashMap<String, Map<String, String>>();
    for (String cell : cells.subList(1, cells.size())) {
      String quoted = '"' + cell.replace("\"", "\"\"") + '"';
      String key = "u" + rows.size();
      text.append(String.join(",", quoted, key, quoted)).append(end);
      rows.put(key, Map.of("first", cell, "last", cell));
    }
    assertThat(read(write("t.csv", text.toString()))).isEqualTo(rows);
  }

  @Test
  void aLastRowThatEndsInAQuotedReturnIsKept() throws IOException {
    assertThat(read(write("t.csv", "key,city\nu1,Rome\nu2,\"Oslo\r\"\n")))
        .isEqualTo(Map.of("u1", Map.of("city", "Rome"), "u2", Map.of("city", "Oslo\r")));
  }

  @Test
  void aLargeCsvIsCutOnlyBetweenRecords() throws IOException {
    var text = new StringBuilder("key,note\n");
    String note = "\"\"\n,\n".repeat(50);
    for (int n = 0; n < 15_000; n++) {
      text.append(n).append(",\"").append(note).append("\"\n");
    }
    var rows = read(write("t.csv", text.toString()));
    assertThat(rows).hasSize(15_000);
    assertThat(Set.copyOf(rows.values()))
        .containsExactly(Map.of("note", note.replace("\"\"", "\"")));
    assertThat(places).containsEntry("14999", 2 + 14_999 * 101L);
  }

  @Test
  void aFolderIsItsPartsAtAnyDepthWithoutTheJobsOwnFiles() throws IOException {
    for (int part = 0; part < 1_200; part++) {
      write(
          "day="
              + part % 3
              + "/part-"
              + part
              + List.of(".jsonl", ".json.gz", ".jsonl.zst").get(part % 3),
          lines(part * 5, part * 5 + 5));
    }
    for (String other :
        List.of(
            ".part-0.jsonl.crc", "part-1.crc", ".git/x.jsonl", "_temporary/x.jsonl", "_SUCCESS")) {
      write(other, "not rows");
    }
    write("empty.jsonl", "");
    write("empty.csv", "");
    assertThat(read(folder)).hasSize(6_000);
  }

  @ParameterizedTest
  @CsvSource({
    "notes.txt, give --format",
    "_temporary/0/part.jsonl, has not finished",
    "__magic_job-1/part.jsonl, has not finished",
    ".spark-staging-1/part.jsonl, has not finished",
    "_started_1, has not finished",
    "_delta_log/0.json, Delta table"
  })
  void aFolderThatMayNotBeTheWholeTableIsRefused(String name, String cause) throws IOException {
    write("part.jsonl", lines(0, 1));
    write(name, "");
    assertThatThrownBy(() -> read(folder)).hasMessageContaining(cause);
  }

  @Test
  void theFirstBadLineOfALargeFileIsNamed() throws IOException {
    Path file =
        write("t.jsonl", lines(0, 60_000) + "{\"tags\": {}}\n" + lines(60_000, 90_000) + "oops\n");
    assertThatThrownBy(() -> read(file)).hasMessageStartingWith(file + " line 60001: no key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.jsonl.gz", "t.jsonl.zst"})
  void aCompressedFileCutOffAnywhereIsRefused(String name) throws IOException {
    Path file = write(name, lines(0, 20));
    byte[] whole = Files.readAllBytes(file);
    for (int length = 0; length < whole.length; length++) {
      Files.write(file, Arrays.copyOf(whole, length));
      assertThatThrownBy(() -> read(file), "at %d", length).hasMessageContaining("cut off");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          key,a/u1,1/u2,"open/more | line 3: a quote is not closed
          key,a,b/u1,1,2/u2,1      | line 3: it has 2 fields
          key,a/u1,1,2             | line 2: it has 3 fields
          key,a/u1,"1"2            | line 2: text follows a closing quote
          key,a/,1                 | line 2: the key is empty
          key,a,a/u1,1,2           | two columns are named "a"
          key, a/u1, 1             | name " a" has spaces around it
          ,key/0,u1                | no name in the header
          key;a/u1;1               | no column is named "key", only "key;a"
          key,a/u1,1/u2,café       | line 3: not UTF-8
          """)
  void aMalformedCsvIsRefusedAtItsPlace(String text, String cause) throws IOException {
    Path file = Files.writeString(folder.resolve("t.csv"), text.replace('/', '\n'), ISO_8859_1);
    assertThatThrownBy(() -> read(file))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void parquetValuesBecomeExactText() throws IOException {
    var rows = read(PARQUET.resolve("types.parquet"));
    assertThat(rows.get("9007199254740993")).isEqualTo(Map.of("real", "0.1", "flag", "false"));
    assertThat(rows.get("18446744073709551615"))
        .isEqualTo(
            Map.of(
                "text", "café",
                "signed", "-9223372036854775808",
                "small", "4294967295",
                "real", "1799000000",
                "single", "0.1",
                "flag", "true",
                "money", "12.50",
                "day", "2027-01-05",
                "moment", "2027-01-05T12:00:00Z",
                "raw", "\ufffd\0"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"map", "pairs", "struct"})
  void parquetTagsMayBeNested(String column) throws IOException {
    assertThat(read(PARQUET.resolve("nested.parquet"), new TableOptions("id", column)))
        .isEqualTo(Map.of("u1", Map.of("a", "1", "b", "2"), "u2", Map.of(), "u3", Map.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "gzip", "zstd", "lz4", "brotli"})
  void parquetRowGroupsAreEachReadOnce(String codec) throws IOException {
    var rows =
        read(PARQUET.resolve("groups-" + codec + ".parquet"), new TableOptions("key", "tags"));
    assertThat(rows)
        .hasSize(100)
        .allSatisfy((key, tags) -> assertThat(tags).isEqualTo(Map.of("n", key)));
    assertThat(places).containsEntry("99", 100L);
  }

  @Test
  void nestedTagsMaySpanManyPagesOfARowGroup() throws IOException {
    var rows = read(PARQUET.resolve("pages.parquet"), new TableOptions("key", "tags"));
    assertThat(rows)
        .hasSize(100)
        .allSatisfy((key, tags) -> assertThat(tags.values()).hasSize(10).containsOnly(key));
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "small", "real"})
  void nullsInMapsAreNoTagsInAnyBatch(String column) throws IOException {
    var rows = read(PARQUET.resolve("batches.parquet"), new TableOptions("key", column));
    assertThat(rows).hasSize(1300);
    for (int n = 0; n < rows.size(); n++) {
      var tags = new HashMap<String, String>();
      for (int name = 0; n % 7 != 0 && name < n % 5; name++) {
        tags.put("" + name, "" + n);
      }
      tags.remove("2");
      assertThat(rows.get("u" + n)).as("row %d", n).isEqualTo(tags);
    }
  }

  @Test
  void namesFromADictionaryAreSortedAndMayNotRepeat() throws IOException {
    Path file = PARQUET.resolve("shuffled.parquet");
    assertThat(read(file, new TableOptions("key", "tags")))
        .hasSize(420)
        .allSatisfy((key, tags) -> {
          int n = Integer.parseInt(key);
          assertThat(tags.values()).hasSize(n < 400 ? n % 7 : 6).allMatch(key::equals);
        });
    assertThatThrownBy(() -> read(file, new TableOptions("key", "twice")))
        .hasMessageContaining("row 400: the tag \"b\" is given twice");
  }

  /** Booleans, Spark's INT96 times, and the delta and split encodings, in both kinds of page. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void parquetMayHaveAnyEncoding(int pages) throws IOException {
    var rows = read(PARQUET.resolve("encodings-" + pages + ".parquet"));
    assertThat(rows).hasSize(700);
    for (int n = 0; n < rows.size(); n++) {
      long signed = n % 2 == 0 ? n : -n;
      var tags = new HashMap<String, String>();
      tags.put("flag", n % 5 == 0 ? "" : "" + (n % 3 == 0));
      tags.put("small", n < 300 ? "" : "" + signed * n * n);
      tags.put("large", "" + (signed << 53));
      tags.put("real", n % 7 == 0 ? "" : n + ".5");
      tags.put("text", n < 300 ? "" : "x".repeat(n % 9));
      tags.put("moment", Instant.ofEpochSecond(n).toString());
      tags.values().removeIf(String::isEmpty);
      assertThat(rows.get("user-" + n)).as("row %d", n).isEqualTo(tags);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"dictionary", "plain", "second"})
  void parquetGivesTheSameRowsHoweverItIsPaged(String pages) throws IOException {
    for (String column : List.of("map", "names", "pairs", "struct")) {
      var options = new TableOptions("key", column);
      var expected = read(PARQUET.resolve("mixed-reference.parquet"), options);
      var expectedPlaces = Map.copyOf(places);
      assertThat(expected)
          .hasSize(300)
          .anySatisfy((_, tags) -> assertThat(tags).hasSizeGreaterThan(8));
      assertThat(read(PARQUET.resolve("mixed-" + pages + ".parquet"), options)).isEqualTo(expected);
      assertThat(places).isEqualTo(expectedPlaces);
    }
  }

  @Test
  void parquetThatIsDamagedAnywhereInItsPagesIsReadOrRefused() throws IOException {
    byte[] whole = Files.readAllBytes(PARQUET.resolve("mixed-dictionary.parquet"));
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 200; i++) {
      byte[] damaged = whole.clone();
      damaged[random.nextInt(4, whole.length / 8)] ^= (byte) (1 << random.nextInt(8));
      try {
        read(
            Files.write(folder.resolve(i + ".parquet"), damaged),
            new TableOptions("key", "map"),
            _ -> {});
      } catch (FormatException e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  /** The file is small, as its 8 million tags repeat, and each of its columns is one page. */
  @Test
  void wideParquetRowsAreReadInLittleMemory() throws IOException {
    var memory = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var bytes = new LongAdder();
    long before = memory.getTotalThreadAllocatedBytes();
    read(PARQUET.resolve("wide.parquet"), new TableOptions("key", "tags"), bytes::add);
    assertThat(bytes.sum()).isGreaterThan(4_000 * 2_000 * 8);
    assertThat(memory.getTotalThreadAllocatedBytes() - before).isLessThan(64 << 20);
  }

  private static void read(Path path, TableOptions options, IntConsumer lengths)
      throws IOException {
    new TableReader(TableFile.find(List.of(path), null), options)
        .read(3, () -> (_, _, _, length) -> lengths.accept(length));
  }

  @Test
  void aNullKeyBesideAMapIsRefused() {
    var options = new TableOptions("key", "tags");
    assertThatThrownBy(() -> read(PARQUET.resolve("null-key-map.parquet"), options))
        .hasMessageContaining("row 2: the key is null");
  }

  @Test
  void aParquetFileMayItselfBeCompressed() throws IOException {
    Path plain = PARQUET.resolve("types.parquet");
    assertThat(
            read(
                Files.write(
                    folder.resolve("t.parquet.zst"), Zstd.compress(Files.readAllBytes(plain)))))
        .isEqualTo(read(plain));
  }

  @ParameterizedTest
  @CsvSource({
    "nested, id, give --tags-column",
    "nested, key, --key-column",
    "float-keys, key, lose digits",
    "null-key, key, row 2: the key is null"
  })
  void parquetThatIsNoTableIsRefused(String name, String key, String cause) {
    assertThatThrownBy(() -> read(PARQUET.resolve(name + ".parquet"), new TableOptions(key, null)))
        .hasMessageContaining(cause);
  }

  @Test
  void parquetThatIsCutOffOrDamagedIsRefused() throws IOException {
    byte[] whole = Files.readAllBytes(PARQUET.resolve("groups-snappy.parquet"));
    var options = new TableOptions("key", "tags");
    Path cut = Files.write(folder.resolve("cut.parquet"), Arrays.copyOf(whole, whole.length - 1));
    assertThatThrownBy(() -> read(cut, options)).hasMessageContaining("cut off");
    whole[100] ^= 1;
    Path damaged = Files.write(folder.resolve("damaged.parquet"), whole);
    assertThatThrownBy(() -> read(damaged, options))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("row 1");
  }

  @Test
  void anEarlierRunsSuccessDoesNotFinishAJob() throws IOException {
    write("part.jsonl", lines(0, 1));
    write(".spark-staging-1/part.jsonl", "");
    write("_SUCCESS", "");
    Files.setLastModifiedTime(folder.resolve("_SUCCESS"), FileTime.fromMillis(0));
    assertThatThrownBy(() -> read(folder)).hasMessageContaining("has not finished");
  }
}
