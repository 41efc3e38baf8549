package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.reader.ParquetFileReader;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Reads what DuckDB wrote for {@code huge-pages.sql}, in a process whose heap the test chooses. The
 * one tag of each row repeats its key.
 */
class HugePagesTest {
  private static final int THREADS = 8;

  @ParameterizedTest
  @CsvSource({
    // The heap holds the pages of one row group, and not of all eight.
    "duckdb-huge-pages.parquet, 200m, 16384",
    "duckdb-huge-dictionary.parquet, 1400m, 2048"
  })
  void everyRowIsRead(String file, String heap, int rows) throws Exception {
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heap,
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                HugePagesTest.class.getName(),
                "src/test/resources/inputs/" + file)
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(new String(reader.getInputStream().readAllBytes(), UTF_8))
          .contains("read %d right rows".formatted(rows));
    } finally {
      reader.destroyForcibly();
    }
  }

  /** It would be a fourth copy beside the next page's three. A zip file stands for a store. */
  @Test
  void aHugeRangeFromAStoreIsNotKept(@TempDir Path folder) throws IOException {
    var fixture = new ParquetBytes(Path.of("src/test/resources/inputs/duckdb-huge-pages.parquet"));
    try (var footer = ParquetFileReader.open(fixture);
        var store = FileSystems.newFileSystem(folder.resolve("s.zip"), Map.of("create", "true"))) {
      ColumnChunk column = footer.getFileMetaData().rowGroups().getFirst().columns().getFirst();
      Path object = Files.write(store.getPath("object"), new byte[8 << 20]);
      ParquetBytes.Pages pages = new ParquetBytes(object).pagesOf(column);
      byte[] huge = pages.from(4, 6 << 20).array();
      assertThat(pages.from(8, 0).array().length).isLessThan(huge.length);
    }
  }

  public static void main(String[] arguments) throws IOException {
    var right = ConcurrentHashMap.<String>newKeySet();
    RowSink sink =
        (_, _, row, length) -> {
          var in = new Decoder(row, 0, length);
          String key = in.string();
          Map<String, String> tags = Tags.fromEncoded(in.raw(length - in.offset())).toMap();
          if (tags.equals(Map.of("profile", key.repeat(Integer.parseInt(key.split(":", -1)[0]))))) {
            right.add(key);
          }
        };
    new TableReader(TableFile.find(List.of(Path.of(arguments[0])), null), TableOptions.DEFAULTS)
        .read(THREADS, () -> sink);
    System.out.printf("read %d right rows%n", right.size());
  }
}
