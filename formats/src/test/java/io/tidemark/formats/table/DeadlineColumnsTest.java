package io.tidemark.formats.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowBuilder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlineColumnsTest {
  /** Written by deadlines.sql, beside it. */
  private static final Path FILE = Path.of("src/test/resources/parquet/deadlines.parquet");

  private static String read(String tags, String expires) throws IOException {
    var rows = new TreeMap<String, String>();
    RowSink sink =
        (_, _, row, length) -> {
          var in = new Decoder(row, 0, length);
          String key = in.string();
          Tags found = Tags.fromEncoded(in.raw(length - in.offset()));
          rows.put(key, found.toMap() + "" + found.deadlines());
        };
    new TableReader(
            TableFile.find(List.of(FILE), TableFile.Format.PARQUET),
            new TableOptions("key", tags, null, false, expires, expires == null))
        .read(1, () -> sink);
    return String.join(" ", rows.values());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tags    | expires | {a=1, b=2}{b=1799000000} {}{} {c=3}{}
          tags    | until   | {a=1, b=2}{} {}{} {c=3}{c=1799000002}
          entries | gone    | {a=1, b=2}{b=1799000000} {}{} {c=3}{c=1799000001}
          pairs   | gone    | {a=, b=}{b=1799000000} {}{} {c=}{c=1799000001}
          expires |         | {a=, b=}{b=1799000000} {}{} {}{}
          """)
  void eachFormGivesItsDeadlines(String tags, String expires, String rows) throws IOException {
    assertThat(read(tags, expires)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource({
    "tags, millis, not milliseconds",
    "tags, missing, check --expires-column",
    "tags, stray, not set here",
    "tags, key, Unix seconds"
  })
  void aMistakeIsNamed(String tags, String expires, String cause) {
    assertThatThrownBy(() -> read(tags, expires)).hasMessageContaining(cause);
  }

  @Test
  void anyChangeKeepsItsLifetimeThroughJsonAndBytes() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 2000; i++) {
      var tags = new Tags.Builder();
      boolean relative = random.nextBoolean();
      for (int left = random.nextInt(4); left > 0; left--) {
        tags.put(
            new byte[] {(byte) random.nextInt()},
            new byte[random.nextInt(3)],
            relative || random.nextBoolean()
                ? Deadlines.NEVER
                : random.nextLong(1, Deadlines.LATEST));
      }
      Change change =
          i % 2 == 0
              ? Change.setTags(new byte[1], tags.build())
              : Change.increment(new byte[1], new byte[] {(byte) random.nextInt()}, i);
      if (relative && !change.tags().equals(Tags.EMPTY)) {
        change = change.withTtl(Duration.ofMillis(random.nextLong(1, 1L << 40)));
        change = random.nextBoolean() ? change : change.countedFrom(1_799_000_000_001L);
      }
      var text = new ByteArrayOutputStream();
      try (var out = JsonStreams.generator(text)) {
        ChangeJson.write(out, change);
      }
      assertThat(ChangeJson.parse(text.toByteArray(), 0, text.size())).isEqualTo(change);
      var bytes = new Encoder();
      change.encode(bytes);
      assertThat(Decoder.whole(bytes.toBytes(), Change::decode)).isEqualTo(change);
      assertThat(bytes.length()).isLessThanOrEqualTo(change.size());
    }
  }

  @Test
  void aLineThatTheOriginKnowsIsStillConverted(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("t.jsonl"), "{\"key\":\"u\",\"tags\":{\"a\":\"1799000000\"}}\n");
    var parsed = new AtomicInteger();
    var knowsAll =
        new RowSink() {
          @Override
          public void row(int part, long place, byte[] row, int length) {
            parsed.incrementAndGet();
          }

          @Override
          public boolean takesUnparsed(int part, long place, byte[] line, int offset, int length) {
            return true;
          }
        };
    for (boolean converts : List.of(false, true)) {
      new TableReader(
              TableFile.find(List.of(file), null),
              new TableOptions("key", null, null, false, null, converts))
          .read(1, () -> knowsAll);
      assertThat(parsed).hasValue(converts ? 1 : 0);
    }
  }

  @Test
  void aRowsDeadlineNeedsATag() {
    var row = new RowBuilder();
    row.writeRow(new byte[1], new Encoder());
    row.expireAll(1_799_000_000);
    assertThatThrownBy(() -> row.writeRow(new byte[1], new Encoder()))
        .hasMessageContaining("no tag");
    row.put(new byte[1], new byte[0]);
    row.writeRow(new byte[1], new Encoder());
  }
}
