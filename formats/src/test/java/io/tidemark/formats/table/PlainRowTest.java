package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowBuilder;
import io.tidemark.formats.RowJson;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** Whatever line the quick reader takes, the parser must take too, and read the same. */
class PlainRowTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final byte[] MISCHIEF =
      "\"\\{}[],: \t\r0-.e\u0000\u001f\u007f\u00e9".getBytes(UTF_8);

  private final SplittableRandom random = new SplittableRandom(SEED);

  /** Few letters, so that names share long prefixes and one is often the start of another. */
  private String text() {
    var text = new StringBuilder(random.nextBoolean() ? "segment" : "");
    random.ints(random.nextInt(12), 0, 4).forEach(i -> text.append("ab~ ".charAt(i)));
    return text.toString();
  }

  private byte[] line(Map<String, String> tags, int most) {
    String gap = random.nextBoolean() ? "" : " ";
    var all = new StringJoiner("," + gap);
    for (int left = random.nextInt(most); left > 0; left--) {
      String name = text();
      boolean number = random.nextInt(4) == 0;
      String value = number ? Integer.toString(random.nextInt(200)) : text();
      if (tags.putIfAbsent(name, value) == null) {
        all.add("\"" + name + "\":" + gap + (number ? value : "\"" + value + "\""));
      }
    }
    return "{\"key\":%s\"k\",%1$s\"tags\":{%s}}%1$s".formatted(gap, all).getBytes(UTF_8);
  }

  private static byte[] encode(byte[] key, RowBuilder tags) {
    var row = new Encoder();
    try {
      tags.writeRow(key, row);
      return row.toBytes();
    } catch (FormatException twice) {
      return twice.getMessage().getBytes(UTF_8);
    }
  }

  @Test
  void plainLinesAreReadAndTheirTagsSorted() {
    System.out.println("seed " + SEED);
    var builder = new RowBuilder();
    for (int i = 0; i < 2_000; i++) {
      var tags = new HashMap<String, String>();
      byte[] line = line(tags, 200);
      byte[] key = new PlainRow(Arrays.copyOf(line, line.length + 8)).read(0, line.length, builder);
      assertThat(key).asString().isEqualTo("k");
      assertThat(builder.tags().encoded()).isEqualTo(Tags.of(tags).encoded());
    }
  }

  @Test
  void aDamagedLineIsDeclinedOrReadAsTheParserReadsIt() {
    System.out.println("seed " + SEED);
    var quick = new RowBuilder();
    var parsed = new RowBuilder();
    int taken = 0;
    for (int i = 0; i < 100_000; i++) {
      byte[] line = line(new HashMap<>(), 4);
      byte[] bytes = Arrays.copyOf(line, line.length + random.nextInt(10));
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        bytes[random.nextInt(bytes.length)] = MISCHIEF[random.nextInt(MISCHIEF.length)];
      }
      int length = random.nextInt(4) == 0 ? random.nextInt(bytes.length + 1) : line.length;
      byte[] key = new PlainRow(bytes).read(0, length, quick);
      if (key != null) {
        taken++;
        byte[] same = JsonStreams.whole(bytes, 0, length, json -> RowJson.readRow(json, parsed));
        assertThat(encode(key, quick)).isEqualTo(encode(same, parsed));
      }
    }
    assertThat(taken).isGreaterThan(1_000);
  }
}
