package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rollback's delta pays up to two thirds of its chain, and hours of log bring many near that. */
class WastedDeltaTest {
  private static final int ROWS = 20_000;
  private static final int VALUE_BYTES = 1_000;

  @ParameterizedTest(name = "{0}% of the rows differ")
  @CsvSource({"60, true", "74, false"})
  void oneThatPaysIsKeptAndOneALittleTooLargeIsSoonGivenUp(
      int percent, boolean pays, @TempDir Path scratch) throws IOException {
    try (var origin = new TestOrigin(scratch)) {
      for (int differing : new int[] {0, percent}) {
        origin.publish(table(differing), TestOrigin.request(Stamp.at(0), true, false));
      }
      var written = new AtomicLong();
      origin.chunks.tamper =
          rows -> {
            written.addAndGet(rows.length());
            return rows;
          };

      Published back =
          new Publisher(origin.site).rebuild(3, new Terms("", 1, false, false), Consent.ASSUMED);

      assertThat(origin.table(back.number()).digest()).isEqualTo(table(0).digest());
      assertThat(back.deltas().stream().anyMatch(delta -> delta.base() == 2)).isEqualTo(pays);
      if (!pays) {
        assertThat(written.get()).isLessThan(ROWS * VALUE_BYTES / 5);
      }
    }
  }

  private static Model table(int percent) {
    Model table = Model.empty();
    var value = new byte[VALUE_BYTES / 2];
    for (int key = 0; key < ROWS; key++) {
      new SplittableRandom(key % 100 < percent ? ~key : key).nextBytes(value);
      table.row("u" + key).put("v", HexFormat.of().formatHex(value));
    }
    return table;
  }
}
