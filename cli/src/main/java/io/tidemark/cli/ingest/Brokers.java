package io.tidemark.cli.ingest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Puts a request of Kafka's protocol to one chosen broker. Kafka's own clients choose for
 * themselves and hide the leaders' epochs, so they cannot tell a deposed leader from the present
 * one. Safe on any thread.
 */
final class Brokers implements AutoCloseable {
  static final int LIMIT_MILLIS = 10_000;
  private static final int IN_FLIGHT = 100;
  private static final long TURN_MILLIS = 50;

  private record Question(
      Node broker,
      AbstractRequest.Builder<?> request,
      CompletableFuture<AbstractResponse> answer) {}

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final Queue<Question> asked = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Node> dialled = new HashMap<>();
  private volatile boolean closed;

  Brokers(Properties properties) {
    var own = new HashMap<Object, Object>(properties);
    own.put(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG, "none");
    own.put(CommonClientConfigs.BOOTSTRAP_RESOLVE_TIMEOUT_MS_CONFIG, "0");
    var config = new AdminClientConfig(own);
    client =
        ClientUtils.createNetworkClient(
            config,
            List.of(),
            config.getString(CommonClientConfigs.CLIENT_ID_CONFIG),
            metrics,
            "tidemark",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            IN_FLIGHT,
            LIMIT_MILLIS,
            null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            null,
            null);
    Thread.ofPlatform().name("brokers").daemon().start(this::run);
  }

  /** The future always completes, and what depends on it must not block. */
  <T> CompletableFuture<T> ask(Node broker, AbstractRequest.Builder<?> request, Class<T> type) {
    var answer = new CompletableFuture<AbstractResponse>();
    asked.add(new Question(broker, request, answer));
    client.wakeup();
    return answer
        .orTimeout(LIMIT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                failure instanceof java.util.concurrent.TimeoutException
                    ? new TimeoutException("no answer from Kafka's broker " + broker.id())
                    : failure))
        .thenApply(type::cast);
  }

  private void run() {
    try (metrics;
        client) {
      while (!closed) {
        asked.removeIf(question -> question.answer.isDone() || send(question));
        client.poll(TURN_MILLIS, Time.SYSTEM.milliseconds());
      }
    }
  }

  /** Returns false while the question must wait for its connection. */
  private boolean send(Question question) {
    Node broker = question.broker;
    Node before = dialled.put(broker.id(), broker);
    if (before != null && !before.equals(broker)) {
      client.close(broker.idString()); // The client would go on dialling the old address.
    }
    long now = Time.SYSTEM.milliseconds();
    if (client.ready(broker, now)) {
      client.send(
          client.newClientRequest(
              broker.idString(),
              question.request,
              now,
              true,
              LIMIT_MILLIS,
              response -> settle(question, response)),
          now);
      return true;
    }
    return client.connectionFailed(broker) && question.answer.completeExceptionally(lost(broker));
  }

  private void settle(Question question, ClientResponse response) {
    if (response.hasResponse()) {
      question.answer.complete(response.responseBody());
    } else {
      RuntimeException mismatch = response.versionMismatch();
      question.answer.completeExceptionally(mismatch != null ? mismatch : lost(question.broker));
    }
  }

  private RuntimeException lost(Node broker) {
    RuntimeException refusal = client.authenticationException(broker);
    return refusal != null
        ? refusal
        : new DisconnectException("no connection to Kafka's broker " + broker.id());
  }

  @Override
  public void close() {
    closed = true;
  }
}
