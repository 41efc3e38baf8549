package io.tidemark.formats.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Its Parquet files are written by make.py, beside them. */
class TableColumnsTest {
  @TempDir Path dir;

  private static Path parquet(String name) {
    return Path.of("src/test/resources/parquet", name + ".parquet");
  }

  private static TableOptions prefixed(String column) {
    return new TableOptions("key", null, null, false, null, false, Map.of(column, "seg:"), false);
  }

  private static Map<String, Map<String, String>> read(TableOptions options, Path... paths)
      throws IOException {
    List<TableFile> files = TableFile.find(List.of(paths), null);
    TableColumns.of(files, options, true, "");
    var rows = new HashMap<String, Map<String, String>>();
    RowSink sink =
        (_, _, row, length) -> {
          var in = new Decoder(row, 0, length);
          rows.put(in.string(), Tags.fromEncoded(in.raw(length - in.offset())).toMap());
        };
    new TableReader(files, options).read(1, () -> sink);
    return rows;
  }

  @Test
  void aColumnHasOneMeaningInAllFiles() throws IOException {
    Path csv = Files.writeString(dir.resolve("ids.csv"), "key,ids\ncsv,[17]\n");
    for (Path other : List.of(parquet("ids-doubles"), parquet("ids-text"), csv)) {
      assertThatThrownBy(() -> read(TableOptions.DEFAULTS, parquet("ids-integers"), other))
          .hasMessageContainingAll("\"ids\"", "lists of ids", other.toString());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty", "null"})
  void butAnyTypeWhereItHasNoValues(String other) throws IOException {
    assertThat(read(prefixed("ids"), parquet("ids-integers"), parquet("ids-" + other)))
        .isEqualTo(Map.of("integers", Map.of("seg:17", ""), other, Map.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"age", "misspelt"})
  void aPrefixMustFitSomeList(String column) {
    assertThatThrownBy(() -> read(prefixed(column), parquet("lists")))
        .hasMessageContaining("check --prefix");
  }

  @Test
  void aColumnOfDeadlinesNeedNotFitTheJsonLinesBesideIt() throws IOException {
    var options = new TableOptions("key", null, null, true, "until", false);
    Path csv = Files.writeString(dir.resolve("a.csv"), "key,a,until\nu,1,4000000000\n");
    Path lines = Files.writeString(dir.resolve("b.jsonl"), "{\"key\": \"v\", \"tags\": {}}\n");
    assertThat(read(options, csv, lines)).isEqualTo(Map.of("u", Map.of("a", "1"), "v", Map.of()));
    assertThatThrownBy(() -> read(options, lines)).hasMessageContaining("--expires-column");
  }

  @Test
  void aNameFieldIsForTheListsThatHaveIt() throws IOException {
    assertThat(read(new TableOptions("key", null, "id"), parquet("two-pairs")))
        .isEqualTo(Map.of("u", Map.of("seg:17", "5", "cap:day", "2")));
  }
}
