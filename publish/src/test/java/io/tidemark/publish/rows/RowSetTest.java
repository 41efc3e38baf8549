package io.tidemark.publish.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowSetTest {
  @Test
  void itActsAsALinkedMapDoes() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      var sets = List.of(new RowSet(), new RowSet());
      var models =
          List.of(
              new LinkedHashMap<EncodedRow, EncodedRow>(),
              new LinkedHashMap<EncodedRow, EncodedRow>());
      for (int step = 1; step <= 2_000; step++) {
        var set = sets.get(step % 2);
        var model = models.get(step % 2);
        var row = EncodedRow.ofKey(("k" + random.nextInt(1 + 5 * seed)).getBytes(UTF_8));
        assertThat(set.get(row)).as("seed " + seed).isSameAs(model.get(row));
        switch (random.nextInt(3)) {
          case 0 -> assertThat(set.add(row)).isEqualTo(model.putIfAbsent(row, row) == null);
          case 1 -> {
            set.set(row, row);
            model.put(row, row);
          }
          default -> {
            set.set(row, null);
            model.remove(row);
          }
        }
        if (step % 700 == 0) {
          set.removePairs(sets.get(1), (one, _) -> one.hash() % 2 == 0);
          model.keySet().removeIf(key -> key.hash() % 2 == 0 && models.get(1).remove(key) != null);
        }
      }
      for (int i = 0; i < 2; i++) {
        assertThat(List.copyOf(sets.get(i)))
            .as("seed " + seed)
            .isEqualTo(List.copyOf(models.get(i).values()));
        assertThat(sets.get(i).size()).isEqualTo(models.get(i).size());
      }
    }
  }
}
