package io.tidemark.formats.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.formats.RowBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Its files are written by lists.sql and make.py, beside them. */
class ListColumnsTest {
  private static Map<String, Tags> read(String file, Map<String, String> prefixes, boolean merges)
      throws IOException {
    var rows = new HashMap<String, Tags>();
    RowSink sink =
        (_, _, row, length) -> {
          var in = new Decoder(row, 0, length);
          rows.put(in.string(), Tags.fromEncoded(in.raw(length - in.offset())));
        };
    Path path = Path.of("src/test/resources/parquet", file + ".parquet");
    new TableReader(
            TableFile.find(List.of(path), null),
            new TableOptions("key", null, null, false, null, false, prefixes, merges))
        .read(1, () -> sink);
    return rows;
  }

  private static byte[] bytes(Object text) {
    return text.toString().getBytes(UTF_8);
  }

  @ParameterizedTest(name = "nulls are removals: {0}")
  @ValueSource(booleans = {false, true})
  void listsAndMapsStandBesidePlainColumns(boolean merges) throws IOException {
    Map<String, Tags> rows = read("lists", Map.of("ids", "seg:"), merges);
    assertThat(rows).hasSize(40);
    for (int n = 0; n < 40; n++) {
      var vector = ByteBuffer.allocate(Float.BYTES * (n % 11 > 0 ? n % 3 * 200 : 0));
      vector.order(LITTLE_ENDIAN);
      for (int i = 0; vector.hasRemaining(); i++) {
        vector.putFloat(n + i / 8f);
      }
      var expected = new Tags.Builder();
      Map.of(
              "age", bytes(n % 5 > 0 ? n : ""),
              "scores:a", bytes(n),
              "scores:b", bytes(""),
              "vector", vector.array(),
              "doubles", HexFormat.of().parseHex("cdcccc3d00000000"))
          .forEach((name, value) -> {
            if (value.length > 0 || merges) {
              expected.put(
                  bytes(name), value, value.length > 0 ? Deadlines.NEVER : RowBuilder.REMOVAL);
            }
          });
      for (int id = n; n % 7 > 0 && id < n + n % 4; id++) {
        expected.put(bytes("seg:" + id), bytes(""));
      }
      assertThat(rows.get("u" + n)).as("row %d", n).isEqualTo(expected.build());
    }
  }

  @Test
  void anIdThatAListRepeatsCountsOnce() throws IOException {
    assertThat(read("repeated-ids", Map.of(), false).get("u"))
        .isEqualTo(Tags.of(Map.of("ids:3", "", "ids:7", "", "names:a", "", "names:b", "")));
  }

  @ParameterizedTest
  @CsvSource({
    "null-float,, a null among its floats",
    "huge-float,, the list vector holds 1.0E99",
    "ids-decimals,, cast them to floats",
    "lists, vector, cast them to integers"
  })
  void aMistakeIsNamed(String file, String prefixed, String cause) {
    assertThatThrownBy(() -> read(file, prefixed == null ? Map.of() : Map.of(prefixed, "x"), false))
        .hasMessageContaining(cause);
  }
}
