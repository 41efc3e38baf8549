package io.tidemark.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.tidemark.api.write.Submission;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.formats.FormatException;
import io.tidemark.net.MemoryBudget;
import io.tidemark.node.http.ApiException;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.ledger.Outcome;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class WriteIntakeTest {
  private static final Outcome TAKEN = new Outcome.Answered(0, new byte[0]);
  private static final byte[] LARGE = deletes(Limits.WRITE_CHANGES);

  private final AtomicLong nanos = new AtomicLong();
  private Outcome answer = TAKEN;
  private final WriteIntake intake =
      new WriteIntake(_ -> CompletableFuture.completedFuture(answer), nanos::get, Duration.ZERO);

  private static byte[] deletes(int count) {
    String changes =
        String.join(",", Collections.nCopies(count, "{\"op\":\"delete\",\"key\":\"k\"}"));
    return "{\"writer\":\"w\",\"seq\":1,\"changes\":[%s]}".formatted(changes).getBytes(UTF_8);
  }

  private Outcome submit(byte[] body) {
    return intake.submit(body, true, _ -> {}, WriteBody::fromJson).join();
  }

  @Test
  void aWriteCountsAsItIsOnceParsedAndIsNotParsedWithoutRoom() {
    var held = new AtomicLong();
    intake.submit(LARGE, true, held::addAndGet, WriteBody::fromJson).join();
    assertThat(held.get()).isGreaterThan(5L * LARGE.length);

    assertThatThrownBy(() ->
            intake.submit(
                LARGE,
                true,
                _ -> {
                  throw ApiException.busy("no room");
                },
                _ -> fail("it was parsed")))
        .isInstanceOf(ApiException.class);
  }

  @Test
  void theLargestBodiesFitThePortOfAnOriginWithTheLeastHeap() {
    var port = new MemoryBudget(1 << 28).share();
    var json = new byte[WriteRoutes.JSON_BYTES];
    var binary = new byte[Limits.BATCH_BYTES];

    assertThat(port.couldEverAdd(json.length + WriteIntake.mostBytes(json, true))).isTrue();
    assertThat(port.couldEverAdd(binary.length + WriteIntake.mostBytes(binary, false))).isTrue();
  }

  @Test
  void afterALargeWriteWasRefusedOthersAreNotParsedForAWhileAndSmallOnesAre() {
    answer = Router.BUSY;
    var save = WriteBody.fromJson(LARGE);
    intake
        .submit(
            LARGE,
            true,
            _ -> {},
            _ -> {
              nanos.addAndGet(200_000_000);
              return save;
            })
        .join();
    answer = TAKEN;

    assertThat(submit(LARGE)).isEqualTo(Router.BUSY);
    assertThat(submit(deletes(1))).isEqualTo(TAKEN);
    nanos.addAndGet(1_000_000_000);
    assertThat(submit(LARGE)).isEqualTo(TAKEN);
  }

  @Test
  void largeWritesGoOneAfterAnotherAndPastAShortLineAreRefusedUnread() throws Exception {
    var underWay = new LinkedBlockingQueue<CompletableFuture<Outcome>>();
    var slow =
        new WriteIntake(
            _ -> {
              var outcome = new CompletableFuture<Outcome>();
              underWay.add(outcome);
              return outcome;
            },
            nanos::get,
            Duration.ofMinutes(1));
    var answers = new LinkedBlockingQueue<Outcome>();
    Runnable write =
        () -> slow.submit(LARGE, true, _ -> {}, WriteBody::fromJson).thenAccept(answers::add);
    write.run();
    LongConsumer arriving = slow.roomCheck();
    arriving.accept(LARGE.length);
    // Seven of these bodies fill the line.
    for (int i = 0; i < 10; i++) {
      Thread.startVirtualThread(write);
    }

    for (int i = 0; i < 3; i++) {
      assertThat(answers.poll(20, SECONDS)).isEqualTo(Router.BUSY);
    }
    assertThat(underWay).hasSize(1);
    LongConsumer growing = slow.roomCheck();
    growing.accept(1000);
    assertThatThrownBy(() -> growing.accept(LARGE.length)).isInstanceOf(ApiException.class);
    assertThatCode(() -> arriving.accept(LARGE.length))
        .as("a body that was let in before the line filled")
        .doesNotThrowAnyException();
    slow.submit(deletes(1), true, _ -> {}, WriteBody::fromJson);
    assertThat(underWay).hasSize(2);

    for (int i = 0; i < 9; i++) {
      underWay.poll(20, SECONDS).complete(TAKEN);
    }
    for (int i = 0; i < 8; i++) {
      assertThat(answers.poll(20, SECONDS)).isEqualTo(TAKEN);
    }
    slow.roomCheck().accept(LARGE.length);
  }

  @Test
  void aLargeWriteWaitsOnlySoLongAndOneThatIsMalformedKeepsNoTurn() {
    var stuck = new WriteIntake(_ -> new CompletableFuture<>(), nanos::get, Duration.ofMillis(10));
    assertThatThrownBy(() -> stuck.submit(new byte[2 << 20], true, _ -> {}, WriteBody::fromJson))
        .isInstanceOf(RuntimeException.class);

    assertThat(stuck.submit(LARGE, true, _ -> {}, WriteBody::fromJson)).isNotDone();
    assertThat(stuck.submit(LARGE, true, _ -> {}, _ -> fail("it was parsed")))
        .isCompletedWithValue(Router.BUSY);
  }

  @Test
  void aBinaryBodyOfMillionsOfChangesIsRefusedBeforeTheyAreMade() {
    var part = Collections.nCopies(2_000_000, Change.delete(""));
    byte[] body = new Submission("w", 1, List.of(part)).toBytes();

    assertThatThrownBy(() -> Submission.fromBytes(body)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aLargeBodyMustBeUtf8Too() {
    byte[] body = LARGE.clone();
    body[body.length - 5] = (byte) 0xFF;

    assertThatThrownBy(() -> submit(body))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("UTF-8");
  }
}
