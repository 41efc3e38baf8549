package io.tidemark.publish.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Tags;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NameSampleTest {
  private static NameSample of(String prefix, int count) {
    var tags = new HashMap<String, String>();
    for (int i = 0; i < count; i++) {
      tags.put(prefix + i, "");
    }
    var sample = new NameSample();
    tags.forEach((name, value) -> sample.add(Tags.of(Map.of(name, value)).cursor()));
    return sample;
  }

  @Test
  void manyNamesTakeBoundedRoomAndAreStillToldApart() {
    NameSample wide = of("a", 200_000);
    assertThat(wide.size()).isEqualTo(NameSample.MOST);
    assertThat(wide.overlaps(of("a", 100))).isTrue();
    assertThat(wide.overlaps(of("b", 200_000))).isFalse();
  }
}
