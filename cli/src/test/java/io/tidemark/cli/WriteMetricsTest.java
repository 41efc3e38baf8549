package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import org.junit.jupiter.api.Test;

class WriteMetricsTest extends TableStory {
  @Test
  void savedWritesAreTimedAndRefusedOnesCounted() {
    put("default", "one");
    assertThat(new String(origin.http().call(Call.get("/metrics")), UTF_8))
        .contains("{error=\"bad_request\"} 0", "{error=\"not_a_number\"} 0");
    assertThatThrownBy(() -> origin.write("{")).isInstanceOf(RefusedException.class);

    assertThat(new String(origin.http().call(Call.get("/metrics")), UTF_8))
        .contains(
            "tidemark_write_seconds_count 1",
            "tidemark_write_seconds_bucket{le=\"+Inf\"} 1",
            "tidemark_write_refusals_total{error=\"bad_request\"} 1");
  }
}
