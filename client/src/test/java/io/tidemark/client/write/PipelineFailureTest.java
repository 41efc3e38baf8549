package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Erased;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.Change;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever the host runs out of, every future completes and later writes are saved. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipelineFailureTest {
  private final UnreliableOrigins origins = new UnreliableOrigins(1, Set.of());

  static Stream<Arguments> faults() {
    Stream<Named<Supplier<CompletableFuture<byte[]>>>> faults =
        Stream.of(
            Named.of(
                "throws",
                () -> {
                  throw new OutOfMemoryError("injected");
                }),
            Named.of(
                "fails", () -> CompletableFuture.failedFuture(new OutOfMemoryError("injected"))),
            Named.of("is never answered", CompletableFuture::new));
    // The first call asks for the writer's id, and the second carries the write.
    return faults.flatMap(fault -> Stream.of(Arguments.of(1, fault), Arguments.of(2, fault)));
  }

  @ParameterizedTest(name = "call {0} {1}")
  @MethodSource("faults")
  void aWriteThatMeetsAnErrorIsInDoubtAndTheNextIsSaved(
      int failing, Supplier<CompletableFuture<byte[]>> fault) {
    var calls = new AtomicInteger();
    Carrier faulty =
        (call, deadline, onDoubt) ->
            calls.incrementAndGet() == failing
                ? fault.get()
                : origins.send(call, deadline, onDoubt);
    var pipeline = new Pipeline(faulty, 1 << 20, Duration.ofSeconds(3));

    assertThatThrownBy(write(pipeline, "first")::join)
        .cause()
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("may or may not be saved");
    assertThat(write(pipeline, "next").join()).isEqualTo(new Saved(1, 1));
    pipeline.close();
    assertThat(origins.finalLog()).containsExactly(Change.delete("next"));
  }

  static Stream<Named<Executor>> noThreads() {
    return Stream.of(
        Named.of(
            "cannot start",
            _ -> {
              throw new OutOfMemoryError("unable to create native thread");
            }),
        Named.of("never runs", _ -> {}));
  }

  @ParameterizedTest
  @MethodSource("noThreads")
  void aFutureCompletesWithoutAThreadOfItsOwn(Executor threads) {
    var pipeline = new Pipeline(origins, 1 << 20, Duration.ofMinutes(1), Erased.ASK, threads);
    assertThat(write(pipeline, "first").join()).isEqualTo(new Saved(1, 1));
    var last = write(pipeline, "last");
    pipeline.close();
    assertThat(last).isCompletedWithValue(new Saved(2, 2));
  }

  private static CompletableFuture<Saved> write(Pipeline pipeline, String key) {
    return pipeline.submit(List.of(Change.delete(key)), 1);
  }
}
