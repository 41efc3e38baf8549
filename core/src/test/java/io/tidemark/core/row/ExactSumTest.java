package io.tidemark.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.row.RowEditor.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactSumTest {
  private static final Write SENT = Write.of(List.of(Change.increment("k", "n", 3)));

  private static String after(String value, Change... increments) {
    var editor = new RowEditor();
    editor.loadAbsent("k".getBytes(UTF_8));
    editor.apply(Change.put("k", Map.of("n", value)));
    assertThat(editor.apply(increments[0])).isNotEqualTo(Outcome.APPLIED);
    List.of(increments).subList(1, increments.length).forEach(editor::apply);
    return editor.tags().toMap().get("n");
  }

  private static Change by(long step) {
    return Change.increment("k", "n", step).exactly();
  }

  @ParameterizedTest
  @CsvSource({
    "100.0, 103, 98",
    "-0.25, 2.75, -2.25",
    "1.0E10, 10000000003, 9999999998",
    "1e+3, 1003, 998",
    "9223372036854775807, 9223372036854775810, 9223372036854775805",
    "'', 3, -2",
    "abc, abc+3, abc+-2",
    "3e, 3e++3, 3e++-2",
    "é+07, é+07+3, é+07+-2",
    "2027-01-05, 2027-01-05+3, 2027-01-05+-2"
  })
  void neitherTheValueNorAnIncrementIsDropped(String value, String plusThree, String lessTwo) {
    assertThat(after(value, by(3))).isEqualTo(plusThree);
    assertThat(after(value, by(3), by(-5))).isEqualTo(lessTwo);
  }

  @Test
  void aHugeNumberIsTextAndCostsNoArithmetic() {
    String digits = "7".repeat(3 << 20);
    assertThat(after(digits, by(1), by(1)).equals(digits + "+2")).isTrue();
  }

  @Test
  void aBatchKeepsEachIncrementsRuleAndAWritersRetryIsKnownAllTheSame() {
    Batch batch = Batch.of(0, Batch.FIRST_CHAIN, 0, List.of(SENT, SENT.exactly()));
    List<Write> saved = batch.contents().writes();

    assertThat(saved)
        .map(write -> after("100.0", write.at(5).changes().getFirst()))
        .containsExactly("3", "103");
    assertThat(Write.fingerprint(saved.subList(1, 2))).isEqualTo(Write.fingerprint(List.of(SENT)));
  }
}
