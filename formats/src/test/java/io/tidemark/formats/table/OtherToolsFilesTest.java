package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.FormatException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as pandas, Spark, parquet-java and the shell leave them. */
class OtherToolsFilesTest {
  private static final Path INPUTS = Path.of("src/test/resources/inputs");

  @TempDir Path folder;

  private static String read(Path path, TableOptions options) throws IOException {
    var rows = new TreeMap<String, Map<String, String>>();
    RowSink sink =
        (_, _, row, length) -> {
          var in = new Decoder(row, 0, length);
          rows.put(
              in.string(), new TreeMap<>(Tags.fromEncoded(in.raw(length - in.offset())).toMap()));
        };
    new TableReader(TableFile.find(List.of(path), TableFile.Format.CSV), options)
        .read(1, () -> sink);
    return rows.toString();
  }

  private String read(String name, byte[] content) throws IOException {
    return read(Files.write(folder.resolve(name), content), TableOptions.DEFAULTS);
  }

  @Test
  void earlyDatesOfSparksLegacyCalendarAreRefusedAndNoOthers() throws IOException {
    Path legacy = INPUTS.resolve("spark-legacy-calendar.parquet");
    assertThatThrownBy(() -> read(legacy, TableOptions.DEFAULTS))
        .hasMessageContainingAll("legacy calendar", "RebaseModeInWrite=CORRECTED");
    assertThat(read(INPUTS.resolve("spark-corrected-calendar.parquet"), TableOptions.DEFAULTS))
        .contains("d=0001-01-01", "ts=0001-01-01T00:00:00Z", "d=1500-03-01");

    var old = SparkCalendar.of(Map.of("org.apache.spark.version", "2.4.8"));
    old.check(LocalDate.of(1582, 10, 15), false, "d");
    old.check(Instant.parse("1900-01-01T00:00:00Z"), true, "ts");
    assertThatThrownBy(() -> old.check(Instant.parse("1899-12-31T23:59:59Z"), true, "ts"))
        .hasMessageContaining("int96RebaseModeInWrite");
    assertThat(SparkCalendar.of(Map.of("org.apache.spark.sql.parquet.row.metadata", "{}")))
        .as("a release that did not write its version")
        .isEqualTo(old);
  }

  @Test
  void aFileFromZstdWithALongWindowIsRead() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ZstdOutputStream(bytes).setWindowLog(30)) {
      out.write("key,a\nk,1\n".getBytes(UTF_8));
      out.flush(); // Or it would know the size, and name a small window.
    }
    assertThat(read("rows.csv.zst", bytes.toByteArray())).isEqualTo("{k={a=1}}");
  }

  private static byte[] packed(String ending, String text) throws IOException {
    if (ending.equals("zst")) {
      return Zstd.compress(text.getBytes(UTF_8));
    }
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pandas-index.parquet         | key     |          | {u1={seen=1}, u3={seen=3}, u4={seen=4}}
          pandas-gzip-pages.parquet.gz | key     |          | {u1={seen=1}, u2={seen=0}, u3={seen=3}, u4={seen=4}}
          list-of-strings.parquet      | key     | segments | {u1={auto=, travel=}, u2={}}
          map-no-value.parquet         | key     | tags     | {u1={auto=, travel=}, u2={}, u3={sport=}}
          bare-repeated.parquet        | key     | tags     | {u1={auto=1, travel=2}, u2={}, u3={sport=3}}
          map-key-value.parquet        | key     | tags     | {u1={a=1, b=2}, u2={}}
          duckdb-struct.parquet        | key     | tags     | {user-1={auto=1799000000, opted_out=}, user-2={auto=1799000001}}
          fastparquet-index.parquet    | key     |          | {u0={auto=1}, u1={auto=2}, u3={auto=4}}
          column-called-index.parquet  | key     |          | {u1={index=7}}
          brotli.parquet               | key     |          | {u1={a=1}}
          spark-null-tags.json         | key     |          | {u2={}}
          spark-map-entries.json       | key     |          | {u1={a=1}}
          gzip-without-ending          | key     |          | {u1={a=1}}
          dotted-key-column.parquet    | user.id | tags     | {u1={a=1}, u2={b=2}}
          """)
  void aFileGivesItsRows(String file, String key, String tags, String rows) throws IOException {
    assertThat(read(INPUTS.resolve(file), new TableOptions(key, tags))).isEqualTo(rows);
  }

  @Test
  void wideIntegersAreNotTakenForBytes() {
    assertThatThrownBy(() -> read(INPUTS.resolve("polars-int128.parquet"), TableOptions.DEFAULTS))
        .hasMessageContaining("\"key\" holds 128-bit integers");
  }

  @Test
  void aNanIsTakenNeitherForTextNorForNull() {
    assertThatThrownBy(() -> read(INPUTS.resolve("polars-nan.parquet"), TableOptions.DEFAULTS))
        .hasMessageContaining("\"score\" holds NaN", "fill_nan")
        .hasMessageNotContaining("damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.csv.gz", "t.csv.zst"})
  void aFileThatWasUnpackedAndKeptItsNameIsRead(String name) throws IOException {
    assertThat(read(name, "key,a\nu1,2\n".getBytes(UTF_8))).isEqualTo("{u1={a=2}}");
  }

  @Test
  void whichFieldOfAPairIsTheNameIsNotGuessed() throws IOException {
    Path file = INPUTS.resolve("pairs-expires-segment.parquet");
    assertThatThrownBy(() -> read(file, new TableOptions("key", "tags")))
        .hasMessageContaining("\"expires\" or \"segment\"", "--name-field");
    assertThat(read(file, new TableOptions("key", "tags", "segment")))
        .isEqualTo("{u1={auto=1799000000}, u2={travel=1799000001}}");
    assertThatThrownBy(() -> read(file, new TableOptions("key", "tags", "other")))
        .hasMessageContaining("--name-field");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst"})
  void joinedCompressedFilesAreReadWholeOrRefused(String ending) throws IOException {
    String name = "t.csv." + ending;
    byte[] first = packed(ending, "key,a\nu1,1\n");
    byte[] second = packed(ending, "u2,2\n");
    assertThat(read(name, new Encoder().raw(first).raw(second).toBytes()))
        .isEqualTo("{u1={a=1}, u2={a=2}}");

    for (int length = 1; length < second.length; length++) {
      byte[] cut = new Encoder().raw(first).raw(second, 0, length).toBytes();
      assertThatThrownBy(() -> read(name, cut), "at %d", length).hasMessageContaining("cut off");
    }
    byte[] appended = new Encoder().raw(first).raw("u2,2\n".getBytes(UTF_8)).toBytes();
    assertThatThrownBy(() -> read(name, appended)).hasMessageContaining("damaged");
  }

  @Test
  void aSecondMemberCutInItsHeaderIsRefused() {
    assertThatThrownBy(
            () -> read(INPUTS.resolve("second-member-cut.jsonl.gz"), TableOptions.DEFAULTS))
        .hasMessageContaining("cut off");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst"})
  void aCompressedFileNeedsNoEndingToSaySo(String ending) throws IOException {
    assertThat(read("t.csv", packed(ending, "key,a\nu1,1\n"))).isEqualTo("{u1={a=1}}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"key,seen", "seen,key", "\"key\",\"seen\"", "\ufeffkey,seen", "\ufeffu3,3"})
  void csvPartsJoinedWithTheirHeadersAreRefused(String third) {
    byte[] joined = ("key,seen\nu1,1\n" + third + "\nu2,2\n").getBytes(UTF_8);
    assertThatThrownBy(() -> read("t.csv", joined))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("line 3", "joined");
  }

  @Test
  void aCsvKeyMayBeTheNameOfAColumn() throws IOException {
    assertThat(read("t.csv", "key,seen\nkey,1\nseen,seen\n".getBytes(UTF_8)))
        .isEqualTo("{key={seen=1}, seen={seen=seen}}");
  }

  @Test
  void aJsonRowWhoseMapIsNullHasNoTagsOfTheRowBefore() throws IOException {
    String lines =
        """
        {"key":"u1","tags":{"a":"1"}}
        {"key":"u2"}
        {"key":"u3","tags":{"a":"3"}}
        {"key":"u4","tags":null}
        """;
    assertThat(read("t.json", lines.getBytes(UTF_8)))
        .isEqualTo("{u1={a=1}, u2={}, u3={a=3}, u4={}}");
    assertThatThrownBy(() -> read("t.json", "{\"key\":\"u1\",\"tag\":{}}".getBytes(UTF_8)))
        .hasMessageContaining("unexpected field \"tag\"");
  }

  @Test
  void hadoopsLz4MayCutAPageIntoSeveralBlocks() throws IOException {
    var rows = new TreeMap<String, Map<String, String>>();
    for (int key = 0; key < 1200; key++) {
      rows.put("" + key, Map.of("a", "x".repeat(1000) + key / 4));
    }
    assertThat(read(INPUTS.resolve("spark-lz4-large-dictionary.parquet"), TableOptions.DEFAULTS))
        .isEqualTo(rows.toString());
  }
}
