package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.row.Made;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import io.tidemark.kafka.records.Parsed;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

/** A record's timestamp on its way to the origins. */
class AdvanceTest {
  private static final String COUNT =
      "{\"op\": \"increment\", \"key\": \"k\", \"name\": \"n\", \"by\": 1, %s}";

  private static Change asOriginsRead(String json) {
    byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
    return JsonStreams.whole(bytes, 0, bytes.length, ChangeJson::readEntry).change();
  }

  private static Change sent(long timestampMillis) {
    var advance = new Advance();
    advance.add(
        new ConsumerRecord<>(
            "t",
            0,
            5,
            timestampMillis,
            TimestampType.CREATE_TIME,
            0,
            0,
            new byte[0],
            new byte[0],
            new RecordHeaders(),
            Optional.empty()),
        new Parsed(List.of(Change.increment("k", "n", 1)), List.of()));
    var body = new ByteArrayOutputStream();
    try (var out = Json.mapper().createGenerator(body)) {
      advance.writeFields(out.writeStartObject(), /* release5= */ true);
      out.writeEndObject();
    }
    return asOriginsRead(
        Json.mapper().readTree(body.toByteArray()).path("changes").get(0).toString());
  }

  @Test
  void anIncrementSaysWhenItWasMadeIfItsRecordDoes() {
    assertThat(Made.of(sent(1_799_000_000_999L))).isEqualTo(1_799_000_000);
    assertThat(Made.of(sent(ConsumerRecord.NO_TIMESTAMP))).isZero();
    assertThat(Made.of(sent(Long.MAX_VALUE))).isPositive();
  }

  @Test
  void aTtlCountsFromThen() {
    String fields = "\"offset\": 1, \"made\": 1799000000, \"ttl\": \"1m\"";
    assertThat(asOriginsRead(COUNT.formatted(fields)).earliestDeadline()).isEqualTo(1_799_000_060);
  }

  @Test
  void itIsInSeconds() {
    assertThatThrownBy(
            () -> asOriginsRead(COUNT.formatted("\"offset\": 1, \"made\": 1799000000000")))
        .hasMessageContaining("Unix seconds");
  }
}
