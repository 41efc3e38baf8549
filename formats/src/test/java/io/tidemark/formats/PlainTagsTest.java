package io.tidemark.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import java.io.ByteArrayOutputStream;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PlainTagsTest {
  private static final long SEED = Long.getLong("seed", 1);

  private final SplittableRandom random = new SplittableRandom(SEED);

  private String text(int shortest) {
    var text = new StringBuilder();
    for (int left = random.nextInt(shortest, random.nextInt(20) == 0 ? 200 : 19);
        left > 0;
        left--) {
      text.append(
          (char) (random.nextInt(40) == 0 ? random.nextInt(200) : random.nextInt('a', 'z')));
    }
    return text.toString();
  }

  @Test
  void itPrintsWhatJacksonDoesAndLeavesItOnlyWhatNeedsEscapes() {
    int plain = 0;
    for (int run = 0; run < 20_000; run++) {
      var tags = new TreeMap<String, String>();
      for (int left = random.nextInt(1, 8); left > 0; left--) {
        tags.put(text(1), text(0));
      }
      var bytes = new ByteArrayOutputStream();
      try (var out = JsonStreams.generator(bytes)) {
        out.writeStartObject();
        tags.forEach(out::writeStringProperty);
        out.writeEndObject();
      }
      String expected = bytes.toString(UTF_8);
      boolean isPlain = expected.chars().allMatch(each -> each < 128 && each != '\\');
      plain += isPlain ? 1 : 0;

      byte[] encoded = Change.put("k", tags).tags().encoded();
      var around = new byte[3 + encoded.length + random.nextInt(10)];
      random.nextBytes(around);
      System.arraycopy(encoded, 0, around, 3, encoded.length);
      assertThat(PlainTags.json(around, 3, encoded.length))
          .as("seed %d, run %d", SEED, run)
          .isEqualTo(isPlain ? expected : null);
    }
    assertThat(plain).isBetween(2000, 18_000);
  }
}
