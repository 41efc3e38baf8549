package io.tidemark.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Tags;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonGenerator;

class ChangeJsonTest {
  private static final long SEED = Long.getLong("seed", 1);

  private static Change parse(String json) {
    return parse(json.getBytes(UTF_8));
  }

  private static Change parse(byte[] json) {
    return ChangeJson.parse(json, 0, json.length);
  }

  private static byte[] print(Change change) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = JsonStreams.generator(bytes)) {
      ChangeJson.write(out, change);
    }
    return bytes.toByteArray();
  }

  @Test
  void numbersAndBooleansKeepTheirLiteralText() {
    assertThat(
            parse(
                "{\"tags\": {\"a\": 1.50, \"b\": 1e3, \"c\": true, \"d\": -0}, \"key\": 18446744073709551615, \"op\": \"put\"}"))
        .isEqualTo(
            Change.put(
                "18446744073709551615", Map.of("a", "1.50", "b", "1e3", "c", "true", "d", "-0")));
  }

  @Test
  void bytesThatAreNotTextAreBase64() {
    assertThat(new String(print(Change.delete(new byte[] {-1, 0})), UTF_8))
        .isEqualTo("{\"op\":\"delete\",\"key\":{\"base64\":\"/wA=\"}}");
  }

  @Test
  void anyChangeComesBackExactly() {
    var random = new SplittableRandom(SEED);
    for (int i = 0; i < 5_000; i++) {
      Change change = change(random);
      assertThat(parse(print(change))).as("seed %d, change %d", SEED, i).isEqualTo(change);
    }
  }

  @Test
  void damagedJsonIsReadOrRefusedButNeverCrashes() {
    var random = new SplittableRandom(SEED);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] json = print(change(random));
      json[random.nextInt(json.length)] = (byte) random.nextInt();
      try {
        parse(json);
        assertThat(BytesJson.isText(json, 0, json.length))
            .as("seed %d, change %d is UTF-8", SEED, i)
            .isTrue();
      } catch (FormatException e) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"op":"put","key":"k"}                               | put needs the field "tags"
          {"op":"delete","key":"k","tags":{}}                  | delete takes no field "tags"
          {"op":"upsert","key":"k"}                            | unknown op "upsert"
          {"op":"delete","key":"k","key":"j"}                  | repeated field "key"
          {"op":"delete","key":null}                           | a key must be
          {"op":"delete","key":"\\ud800"}                      | surrogate
          {"op":"delete","key":{"base64":"!"}}                 | not valid base64
          {"op":"put","key":"k","tags":{"a":1,"b":1,"a":2}}    | the tag "a" is given twice
          {"op":"put","key":"k","tags":{"a":[1]}}              | value must be
          {"op":"increment","key":"k","name":"n","by":1.5}     | whole number
          {"op":"increment","key":"k","name":"n","by":9223372036854775808} | 64 bits
          {"op":"delete","key":"k","offset":3}                 | only a change from a source
          {"op":"delete","key":"k"} {}                         | more follows
          {"op":"delete","key":"k                              | cut off
          """)
  void aMalformedChangeIsRefusedWithItsCause(String json, String cause) {
    assertThatThrownBy(() -> parse(json))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void aFieldThatIsNullCountsAsLeftOut() {
    String unused = "\"names\":null,\"ttl\":null,\"expires\":null,\"offset\":null,\"tags\":null";
    assertThat(parse("{\"op\":\"increment\",\"key\":\"k\",\"name\":\"n\",\"by\":2," + unused + "}"))
        .isEqualTo(Change.increment("k", "n", 2));
    assertThat(parse("{\"op\":\"delete\",\"key\":\"k\",\"name\":null,\"by\":null," + unused + "}"))
        .isEqualTo(Change.delete("k"));
    assertThatThrownBy(() -> parse("{\"op\":\"put\",\"key\":\"k\"," + unused + "}"))
        .hasMessageContaining("put needs the field \"tags\"");
  }

  @Test
  void anOverlongEncodingIsNotTakenForTheCharacterThatItSpells() {
    byte[] json = "{\"op\":\"delete\",\"key\":\"??\"}".getBytes(UTF_8);
    json[json.length - 4] = (byte) 0xC1;
    json[json.length - 3] = (byte) 0x81;
    assertThatThrownBy(() -> parse(json)).isInstanceOf(FormatException.class);
  }

  @Test
  void aRowMayReachItsLimitButNotPassIt() {
    String put = "{\"op\":\"put\",\"key\":\"k\",\"tags\":{\"a\":\"%s\"}}";
    assertThat(parse(put.formatted("x".repeat(Limits.ROW_BYTES - 6))).tags().encoded())
        .hasSize(Limits.ROW_BYTES);
    assertThatThrownBy(() -> parse(put.formatted("x".repeat(Limits.ROW_BYTES - 5))))
        .hasMessageContaining("over the limit");
  }

  private static Change change(SplittableRandom random) {
    var tags = new Tags.Builder();
    for (int left = random.nextInt(12); left > 0; left--) {
      tags.put(bytes(random), bytes(random));
    }
    return switch (random.nextInt(5)) {
      case 0 -> Change.put(bytes(random), tags.build());
      case 1 -> Change.setTags(bytes(random), tags.build());
      case 2 -> Change.delete(bytes(random));
      case 3 -> Change.removeTags(bytes(random), List.of(bytes(random), bytes(random)));
      default -> Change.increment(bytes(random), bytes(random), random.nextLong());
    };
  }

  private static byte[] bytes(SplittableRandom random) {
    if (random.nextInt(10) == 0) {
      var bytes = new byte[random.nextInt(6)];
      random.nextBytes(bytes);
      return bytes;
    }
    int[] alphabet = "ab\"\\\n\0\u00e9e\u0301\u20ac\ufeff\uffff\ud83d\ude00".codePoints().toArray();
    int[] text = random.ints(random.nextInt(6), 0, alphabet.length).map(i -> alphabet[i]).toArray();
    return new String(text, 0, text.length).getBytes(UTF_8);
  }

  @Test
  void aChangeWithNoTagTakesNoDeadline() {
    for (String end : List.of("\"ttl\": \"1s\"}", "\"expires\": 1800000000}")) {
      assertThatThrownBy(() -> parse("{\"op\": \"put\", \"key\": \"k\", \"tags\": {}, " + end))
          .hasMessageContaining("only tags expire");
    }
  }
}
