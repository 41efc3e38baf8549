package io.tidemark.client.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Confirmation;
import io.tidemark.api.write.Receipt;
import io.tidemark.api.write.Submission;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GivenUpWritesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Change OLD = Change.delete("old");
  private static final Change NEW = Change.delete("new");

  private final UnreliableOrigins origins = new UnreliableOrigins(1, Set.of());
  private final CompletableFuture<Call> stray = new CompletableFuture<>();
  private final CompletableFuture<byte[]> itsAnswer = new CompletableFuture<>();
  private final CompletableFuture<Call> newer = new CompletableFuture<>();

  private CompletableFuture<byte[]> holdingOld(Call call, long deadline, Runnable onDoubt) {
    if (carries(call, OLD)) {
      onDoubt.run();
      stray.complete(call);
      return itsAnswer;
    }
    if (carries(call, NEW)) {
      newer.complete(call);
    }
    return origins.send(call, deadline, onDoubt);
  }

  private static boolean carries(Call call, Change change) {
    return call.bytes().length > 0
        && Submission.fromBytes(call.bytes()).parts().contains(List.of(change));
  }

  @Test
  void oneCannotLandAfterALaterWrite() {
    var pipeline = new Pipeline(this::holdingOld, 1 << 20, TIMEOUT);
    itsAnswer.completeExceptionally(new UnavailableException("outage", null));
    assertThatThrownBy(pipeline.submit(List.of(OLD), 1)::join).hasMessageContaining("outage");
    pipeline.submit(List.of(NEW), 1).join();
    assertThatThrownBy(origins.send(stray.join(), 0, () -> {})::join)
        .hasCauseInstanceOf(RefusedException.class);
    pipeline.close();
    assertThat(origins.finalLog()).containsExactly(NEW);
  }

  @Test
  void theWriteBehindOneIsStillSaved() {
    var pipeline = new Pipeline(this::holdingOld, 1 << 20, TIMEOUT);
    var first = pipeline.submit(List.of(OLD), 1);
    stray.join();
    var second = pipeline.submit(List.of(NEW), 1);
    newer.join();
    itsAnswer.completeExceptionally(new UnavailableException("outage", null));
    assertThatThrownBy(first::join).hasMessageContaining("outage");
    assertThat(second.join().last()).isOne();
    pipeline.close();
  }

  @ParameterizedTest(name = "the unanswered try was saved: {0}")
  @ValueSource(booleans = {false, true})
  void aRefusalAfterAnUnansweredTryIsSettled(boolean saved) {
    Carrier frozen =
        (call, deadline, onDoubt) -> {
          if (!carries(call, OLD) || !stray.complete(call)) {
            return origins.send(call, deadline, onDoubt);
          } else if (saved) {
            origins.send(call, deadline, onDoubt).join();
          }
          onDoubt.run();
          return CompletableFuture.failedFuture(
              RefusedException.of(409, "{\"error\": \"table_frozen\"}".getBytes(UTF_8)));
        };
    var pipeline = new Pipeline(frozen, 1 << 20, TIMEOUT);
    var answer = pipeline.submit(List.of(OLD), 1);
    if (saved) {
      assertThat(answer.join().last()).isOne();
    } else {
      assertThatThrownBy(answer::join).cause().isInstanceOf(RefusedException.class);
    }
    origins.send(stray.join(), 0, () -> {}).exceptionally(_ -> null).join();
    pipeline.submit(List.of(NEW), 1).join();
    pipeline.close();
    assertThat(origins.finalLog()).isEqualTo(saved ? List.of(OLD, NEW) : List.of(NEW));
  }

  @Test
  void aShortTimeoutStillLetsARequestCarryWhatHasWaited() {
    assertThat(Duration.ofNanos(Pipeline.spanNanos(Duration.ofSeconds(1)))).hasMillis(100);
    assertThat(Duration.ofNanos(Pipeline.spanNanos(Duration.ofSeconds(30)))).hasMillis(600);
  }

  @Test
  void anIdleWriterLearnsOfALossAsItCloses() throws InterruptedException {
    Carrier forgetful =
        (call, _, _) ->
            CompletableFuture.completedFuture(
                call.bytes().length == 0
                    ? "{\"writer\":\"w\"}".getBytes(UTF_8)
                    : stray.complete(call)
                        ? new Confirmation(new Receipt(0, 1, List.of()), 7).toBytes()
                        : "{\"writer\":\"x\",\"lost\":true}".getBytes(UTF_8));
    var pipeline = new Pipeline(forgetful, 1 << 20, TIMEOUT);
    pipeline.submit(List.of(OLD), 1).join();
    Thread.sleep(300);
    assertThatThrownBy(pipeline::close).hasMessageContaining("went back");
  }
}
