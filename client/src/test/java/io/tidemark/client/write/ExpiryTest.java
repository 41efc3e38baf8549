package io.tidemark.client.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.write.Confirmation;
import io.tidemark.api.write.Receipt;
import io.tidemark.api.write.Submission;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An id expires a moment after its first write, as when the origins' clocks are put forward. */
class ExpiryTest {
  private int opened;
  private long head;

  private byte[] answer(Call call, String refusal) {
    if (call.bytes().length == 0) {
      return "{\"writer\": \"generated/log/%d\"}".formatted(++opened).getBytes(UTF_8);
    } else if (Submission.fromBytes(call.bytes()).seq() > 1) {
      throw RefusedException.of(409, refusal.getBytes(UTF_8));
    }
    return new Confirmation(new Receipt(head++, 1, List.of()), 0).toBytes();
  }

  @ParameterizedTest
  @CsvSource({"next_seq, 2, false", "next_seq, 1, true", "kept_idle_ms, 86400000, false"})
  void writesAreLostOnlyIfTheLogExpectedANumberThatItHadConfirmed(
      String field, long value, boolean lost) {
    String refusal = "{\"error\": \"writer_expired\", \"%s\": %d}".formatted(field, value);
    Carrier carrier = (call, _, _) -> CompletableFuture.supplyAsync(() -> answer(call, refusal));
    var pipeline = new Pipeline(carrier, 1 << 20, Duration.ofMinutes(1));
    pipeline.submit(List.of(Change.delete("first")), 10).join();
    pipeline.submit(List.of(Change.delete("second")), 10).join();

    assertThat(catchThrowable(pipeline::close) != null).isEqualTo(lost);
  }
}
