package io.tidemark.stream.history;

import io.tidemark.core.Decoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's outgoing history connections, opened on first use and closed when idle or stuck. */
final class Connections {
  private static final Duration QUIET_LIMIT = Duration.ofSeconds(15);

  private record Open(HistoryRequest.Question question, Consumer<HistoryResponse.Answer> then) {}

  private final Env env;
  private final Role role;
  private final Map<Node, Connection> connections = new LinkedHashMap<>();
  private long nextId;
  private long progressNanos = Long.MIN_VALUE;

  Connections(Env env, Role role) {
    this.env = env;
    this.role = role;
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
    connection.open.put(nextId, new Open(question, then));
    connection.link.send(new HistoryRequest(nextId++, role, logId, question).toBytes());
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

    Connection(Node node) {
      this.node = node;
      Priority priority = role == Role.SUBSCRIBER ? Priority.USUAL : Priority.SERVER;
      this.link = env.network().connect(node.address(), Plane.HISTORY, priority, this);
      env.loop().schedule(QUIET_LIMIT, this::closeIfQuiet);
    }

    @Override
    public void onFrame(byte[] frame) {
      HistoryResponse response;
      Open asked;
      try {
        Decoder.require(link.peerMayBe(node), "its credentials are for another node");
        response = HistoryResponse.fromBytes(frame);
        asked = open.get(response.id());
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
      asked.then().accept(response.answer());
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
