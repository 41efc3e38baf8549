package io.tidemark.stream.history;

import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's outgoing history connections, opened on first use and closed when idle or stuck.
 *
 * <p>The fragments of a flow come with no round trip between them. Each is still the answer to one
 * question, which whoever is given a fragment asks at once. If nobody does, the flow is stopped.
 */
final class Connections {
  private static final Duration QUIET_LIMIT = Duration.ofSeconds(15);
  private static final long SILENT_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * An origin verifies larger answers on other threads. At a gigabit that is more than a core's
   * work, and its loop also carries the stream.
   */
  private static final int ON_LOOP_BYTES = 64 << 10;

  /** A question that is implied was never sent, as a flow answers it. */
  private record Open(
      HistoryRequest.Question question, Consumer<HistoryResponse.Answer> then, boolean implied) {}

  private final Env env;
  private final Role role;
  private final Selection selection;
  private final Map<Node, Connection> connections = new LinkedHashMap<>();
  private long nextId;
  private long progressNanos = Long.MIN_VALUE;

  Connections(Env env, Role role, Selection selection) {
    this.selection = selection;
    this.env = env;
    this.role = role;
  }

  /** The role of the node that asks. */
  Role role() {
    return role;
  }

  /** Asks one node. The callback runs once, later, with its answer or with why there is none. */
  void ask(
      Node node,
      @Nullable UUID logId,
      HistoryRequest.Question question,
      Consumer<HistoryResponse.Answer> then) {
    Connection connection = connections.computeIfAbsent(node, Connection::new);
    if (connection.open.isEmpty()) {
      connection.quietSinceNanos = env.clock().nanos();
    }
    if (question.equals(connection.flowNext)) {
      connection.flowNext = null;
      connection.open.put(connection.flowId, new Open(question, then, true));
      return;
    }
    if (question instanceof HistoryRequest.Log log && log.flows()) {
      connection.replaceFlow(nextId);
    }
    connection.open.put(nextId, new Open(question, then, false));
    connection.link.send(new HistoryRequest(nextId++, role, logId, selection, question).toBytes());
  }

  /**
   * When a part of any answer last came. On a slow link the others queue behind it, so it is
   * progress for all.
   */
  long progressNanos() {
    return progressNanos;
  }

  /** When anything last came from this node. */
  long heardNanos(Node node) {
    Connection connection = connections.get(node);
    return connection == null ? Long.MIN_VALUE : connection.heardNanos;
  }

  /** Whether a question to this node has waited a second, with nothing coming. */
  boolean isSilent(Node node) {
    Connection connection = connections.get(node);
    return connection != null
        && !connection.open.isEmpty()
        && env.clock().nanos() - Math.max(connection.quietSinceNanos, connection.heardNanos)
            > SILENT_NANOS;
  }

  boolean isOpen(Node node) {
    return connections.containsKey(node);
  }

  void closeAll() {
    List.copyOf(connections.values()).forEach(connection -> connection.onClose("closed"));
  }

  private final class Connection implements Link.Receiver {
    final Node node;
    final Link link;
    final Map<Long, Open> open = new LinkedHashMap<>();
    long quietSinceNanos;
    long heardNanos = Long.MIN_VALUE;
    boolean closed;
    long flowId = -1;

    /** What the flow answers next. Set only while a fragment is being handed over. */
    HistoryRequest.@Nullable Log flowNext;

    /** Completes once all that has come is handed over, which it is in order. */
    CompletableFuture<?> taken = CompletableFuture.completedFuture(null);

    Connection(Node node) {
      this.node = node;
      Priority priority = role == Role.SUBSCRIBER ? Priority.USUAL : Priority.SERVER;
      this.link = env.network().connect(node.address(), Plane.HISTORY, priority, this);
      env.loop().schedule(QUIET_LIMIT, this::closeIfQuiet);
    }

    @Override
    public void onFrame(byte[] frame) {
      boolean isLarge = role == Role.ORIGIN && frame.length > ON_LOOP_BYTES;
      if (!isLarge && taken.isDone()) {
        take(() -> HistoryResponse.fromBytes(frame, selection));
        return;
      }
      onProgress();
      var verified = env.compute(() -> HistoryResponse.fromBytes(frame, selection));
      taken =
          taken
              .thenCompose(_ -> verified)
              .handle((response, failure) -> {
                if (failure != null) {
                  onClose(Failures.describe(failure));
                } else if (!closed) {
                  take(() -> response);
                }
                return null;
              });
    }

    private void take(Supplier<HistoryResponse> decoded) {
      HistoryResponse response;
      Open asked;
      try {
        Decoder.require(link.peerMayBe(node), "its credentials are for another node");
        response = decoded.get();
        asked = open.get(response.id());
        if (asked == null && response.id() <= flowId) {
          onProgress(); // It was on its way when its flow ended.
          return;
        }
        if (asked == null || !response.fits(asked.question())) {
          throw new MalformedException("it answered something else");
        }
      } catch (MalformedException e) {
        onClose(String.valueOf(e.getMessage()));
        return;
      }
      open.remove(response.id());
      quietSinceNanos = env.clock().nanos();
      heardNanos = quietSinceNanos;
      if (response.id() == flowId && asked.question() instanceof HistoryRequest.Log log) {
        flowNext = log.following(response.answer());
      }
      asked.then().accept(response.answer());
      if (flowNext != null) {
        flowNext = null;
        link.send(
            new HistoryRequest(flowId, role, null, selection, new HistoryRequest.Stop()).toBytes());
      }
    }

    void replaceFlow(long id) {
      Open waiting = open.get(flowId);
      if (waiting != null && waiting.implied()) {
        open.remove(flowId);
        var ended = new HistoryResponse.Unavailable("another batch was asked for");
        env.loop().execute(() -> waiting.then().accept(ended));
      }
      flowId = id;
      flowNext = null;
    }

    @Override
    public void onProgress() {
      progressNanos = env.clock().nanos();
      heardNanos = progressNanos;
    }

    @Override
    public void onClose(String reason) {
      if (!closed) {
        closed = true;
        link.close();
        connections.remove(node);
        open.values()
            .forEach(asked -> asked.then().accept(new HistoryResponse.Unavailable(reason)));
      }
    }

    void closeIfQuiet() {
      long since = open.isEmpty() ? quietSinceNanos : Math.max(quietSinceNanos, progressNanos);
      Duration left = QUIET_LIMIT.minusNanos(env.clock().nanos() - since);
      if (!closed && left.isPositive()) {
        env.loop().schedule(left, this::closeIfQuiet);
      } else {
        onClose("no answer");
      }
    }
  }
}
