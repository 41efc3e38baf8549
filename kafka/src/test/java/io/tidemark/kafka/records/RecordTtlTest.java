package io.tidemark.kafka.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RecordTtlTest {
  private static final long NOW = 1_799_000_000_000L;

  private static Parsed record(String more) {
    return new RecordReader(null, null, null, null)
        .read(
            null,
            ("{\"op\":\"set_tags\",\"key\":\"u\",\"tags\":{\"a\":\"\"}" + more + "}")
                .getBytes(UTF_8));
  }

  @Test
  void aTtlCountsFromTheRecordsTimestamp() {
    Parsed parsed = record(",\"ttl\":\"1h\"").countedFrom(NOW - 600_500, NOW);
    assertThat(parsed.passedOver()).isEmpty();
    assertThat(parsed.changes().getFirst().tags().deadlines())
        .isEqualTo(Map.of("a", 1_799_003_000L));
  }

  @Test
  void onlyARecordWithATtlNeedsASoundTimestamp() {
    Parsed parsed = record(",\"ttl\":\"1h\"");
    assertThatThrownBy(() -> parsed.countedFrom(-1, NOW)).hasMessageContaining("no timestamp");
    assertThatThrownBy(() -> parsed.countedFrom(NOW + 3_600_001, NOW))
        .hasMessageContaining("hour ahead");
    assertThat(record("").countedFrom(-1, NOW).changes()).hasSize(1);
  }
}
