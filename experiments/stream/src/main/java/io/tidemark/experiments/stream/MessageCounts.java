package io.tidemark.experiments.stream;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import io.tidemark.simkit.TappedLink;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Counts what passes between a relay and its children, by kind. Safe on any thread. */
final class MessageCounts {
  // In the order of their numbers on the wire.
  private static final List<String> DOWN =
      List.of("refusal", "pong", "catalog", "jump", "frame", "part", "book", "fragment", "voucher");
  private static final List<String> UP =
      List.of("hello", "ping", "follow", "standby", "reports", "ask", "vouch", "pace");

  private final Map<String, Integer> byKind = new TreeMap<>();
  private long sentMessages;
  private long sentBytes;

  /** The same world, in which children's links are counted. */
  Env around(Env env) {
    var network =
        new Network() {
          @Override
          public Link connect(String address, Plane plane, Link.Receiver receiver) {
            return env.network().connect(address, plane, receiver);
          }

          @Override
          public Link connect(
              String address, Plane plane, Priority priority, Link.Receiver receiver) {
            return env.network().connect(address, plane, priority, receiver);
          }

          @Override
          public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
            env.network().listen(plane, plane == Plane.STREAM ? counted(acceptor) : acceptor);
          }
        };
    return new Env(env.clock(), env.loop(), env.workers(), network, env.random());
  }

  /** All the messages and bytes that were sent, and then each kind's count since the last call. */
  synchronized String take() {
    String line = sentMessages + " " + sentBytes + " " + byKind;
    byKind.clear();
    return line;
  }

  private Function<Link, Link.Receiver> counted(Function<Link, Link.Receiver> acceptor) {
    return link -> new Counted(acceptor.apply(new TappedLink(link, this::send)));
  }

  private synchronized void send(byte[] message, Link link) {
    sentMessages++;
    sentBytes += message.length;
    count(DOWN, message);
    link.send(message);
  }

  private synchronized void count(List<String> kinds, byte[] message) {
    FieldReader.of(message).oneOf((kind, _) -> byKind.merge(kinds.get(kind - 1), 1, Integer::sum));
  }

  private final class Counted implements Link.Receiver {
    private final Link.Receiver child;

    Counted(Link.Receiver child) {
      this.child = child;
    }

    @Override
    public void onFrame(byte[] message) {
      count(UP, message);
      child.onFrame(message);
    }

    @Override
    public void onDrained() {
      child.onDrained();
    }

    @Override
    public void onClose(String reason) {
      child.onClose(reason);
    }
  }
}
