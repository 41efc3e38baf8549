package io.tidemark.kafka;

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
public final class Brokers implements AutoCloseable {
  static final int LIMIT_MILLIS = 10_000;
  private static final int IN_FLIGHT = 100;
  private static final long TURN_MILLIS = 50;

  private static final class Question {
    final Node broker;
    final AbstractRequest.Builder<?> request;
    final CompletableFuture<AbstractResponse> answer = new CompletableFuture<>();
    long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LIMIT_MILLIS);
    boolean sent;

    Question(Node broker, AbstractRequest.Builder<?> request) {
      this.broker = broker;
      this.request = request;
    }

    void giveUp() {
      answer.completeExceptionally(
          new TimeoutException("no answer from Kafka's broker " + broker.id()));
    }
  }

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final Queue<Question> asked = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Node> dialled = new HashMap<>();
  private volatile boolean closed;

  public Brokers(Properties properties) {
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
    var question = new Question(broker, request);
    asked.add(question);
    if (closed) {
      question.giveUp();
    } else {
      client.wakeup();
    }
    return question.answer.thenApply(type::cast);
  }

  private void run() {
    try (metrics;
        client) {
      while (!closed) {
        asked.forEach(this::tend);
        asked.removeIf(question -> question.answer.isDone());
        client.poll(TURN_MILLIS, Time.SYSTEM.milliseconds());
      }
    } finally {
      closed = true;
      asked.forEach(Question::giveUp);
    }
  }

  /** A broker that enforces a quota has said how long it will be silent, so that is no failure. */
  private void tend(Question question) {
    long nowNanos = System.nanoTime();
    if (client.throttleDelayMs(question.broker, Time.SYSTEM.milliseconds()) > 0) {
      question.dueNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(LIMIT_MILLIS);
    } else if (nowNanos - question.dueNanos > 0) {
      question.giveUp();
    } else if (!question.sent) {
      send(question);
    }
  }

  /** Does nothing while the question must wait for its connection. */
  private void send(Question question) {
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
      question.sent = true;
    } else if (client.connectionFailed(broker)) {
      question.answer.completeExceptionally(lost(broker));
    }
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
