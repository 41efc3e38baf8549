package io.tidemark.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.UnavailableException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SharedCallsTest {
  private final SharedCalls calls = new SharedCalls();
  private final CompletableFuture<Void> allWait = new CompletableFuture<>();
  private final AtomicInteger tries = new AtomicInteger();

  @Test
  void tenTablesThatAskTogetherMakeOneConnection() throws Exception {
    Set<InetSocketAddress> callers = ConcurrentHashMap.newKeySet();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          callers.add(call.getRemoteAddress());
          call.sendResponseHeaders(200, 1);
          call.getResponseBody().write(7);
          call.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      for (var answer : askTogether(url, nodes -> nodes.call(Call.get("/v1/catalog")))) {
        assertThat(answer.get()).containsExactly(7);
      }
      assertThat(callers).hasSize(1);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aFrozenOriginIsWaitedForOnceAndThenTriedAgain() {
    failTogether(new IOException("no answer in time"));
    assertThat(tries).hasValue(1);
    assertThat(calls.ask(List.of("origin:1"), null, "", _ -> new byte[1])).hasSize(1);
  }

  @Test
  void anAnswerThatFailsOneTableFailsNoOther() {
    failTogether(new IllegalStateException("this table is not ready"));
    assertThat(tries).hasValue(10);
  }

  private void failTogether(Exception cause) {
    Function<Origins, byte[]> failing =
        _ -> {
          throw new UnavailableException("no node could answer", cause);
        };
    for (var answer : askTogether("origin:1", failing)) {
      assertThatThrownBy(answer::get).hasRootCause(cause);
    }
  }

  private List<FutureTask<byte[]>> askTogether(String url, Function<Origins, byte[]> question) {
    var answers = new ArrayList<FutureTask<byte[]>>();
    Function<Origins, byte[]> held =
        nodes -> {
          allWait.join();
          tries.incrementAndGet();
          return question.apply(nodes);
        };
    for (int i = 0; i < 10; i++) {
      answers.add(new FutureTask<>(() -> calls.ask(List.of(url), null, "", held)));
      Thread asker = Thread.ofPlatform().start(answers.getLast());
      await().until(() -> asker.getState() == Thread.State.WAITING);
    }
    allWait.complete(null);
    return answers;
  }
}
