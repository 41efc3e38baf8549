package io.tidemark.consensus;

import io.tidemark.consensus.raft.Envelope;
import io.tidemark.consensus.raft.Message;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Two links to each peer, always open: one for what goes in the log's order, and one for all that
 * must not wait behind it. A member sends only on links that it dialled, at its own address for
 * that name. What cannot be sent is dropped.
 */
final class Links {
  private static final int FORMAT = 3;
  private static final long REDIAL_NANOS = Duration.ofMillis(50).toNanos();

  /** Each end of a link sends an empty frame this often, which shows that the link works. */
  private static final long PING_NANOS = Duration.ofMillis(500).toNanos();

  private static final long SILENCE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long CONNECT_NANOS = Duration.ofSeconds(4).toNanos();

  /** A caller that has gone without a word. It is longer than the largest entry should take. */
  private static final long ABANDONED_NANOS = Duration.ofMinutes(5).toNanos();

  /** Less than this is sent sooner than a new link is made. */
  private static final int BACKLOG_BYTES = 32 << 10;

  /** How much of a snapshot is encoded ahead of the link. The rest is shared with its holder. */
  private static final int AHEAD_BYTES = 2 << 20;

  private static final byte[] PING = {};

  interface Inbox {
    void receive(int from, Envelope envelope);
  }

  private final Env env;
  private final Settings settings;
  private final Inbox inbox;
  private final byte[] greeting;
  private final List<Outgoing> outgoing = new ArrayList<>();
  private final Set<Incoming> incoming = new LinkedHashSet<>();
  private long pingAt;
  private boolean closed;

  Links(Env env, Settings settings, Map<String, String> addresses, Inbox inbox) {
    this.env = env;
    this.settings = settings;
    this.inbox = inbox;
    this.greeting =
        FieldWriter.toBytes(
            FORMAT, out -> out.string(1, settings.self()).strings(2, settings.members()));
    for (String name : settings.members()) {
      if (!name.equals(settings.self())) {
        String address = Objects.requireNonNull(addresses.get(name), "no address for " + name);
        outgoing.add(new Outgoing(name, address));
        outgoing.add(new Outgoing(name, address));
      }
    }
  }

  void listen() {
    env.network().listen(Plane.RAFT, Incoming::new);
  }

  void send(int to, Envelope envelope) {
    int peer = to < settings.rank() ? to : to - 1;
    outgoing.get(2 * peer + (envelope.message() instanceof Message.InLine ? 1 : 0)).send(envelope);
  }

  void tick(long now) {
    outgoing.forEach(link -> link.review(now));
    if (now >= pingAt) {
      pingAt = now + PING_NANOS;
      for (Incoming caller : List.copyOf(incoming)) {
        if (now - caller.heardAt > ABANDONED_NANOS) {
          caller.drop();
        } else {
          caller.link.send(PING);
        }
      }
      outgoing.stream()
          .map(out -> out.link)
          .filter(Objects::nonNull)
          .forEach(link -> link.send(PING));
    }
  }

  /**
   * Time in which this process stood still says nothing about its links. It never puts off a dial,
   * and a deadline that was set since the pause gains no more than a new link has.
   */
  void excuse(long nanos) {
    long latest = env.clock().nanos() + CONNECT_NANOS;
    for (Outgoing out : outgoing) {
      if (out.link != null) {
        out.deadline = Math.min(out.deadline + nanos, latest);
      }
    }
  }

  /** Links from before the node joined its cluster carry nothing more. */
  void redial(long now) {
    for (Outgoing link : outgoing) {
      link.drop();
      link.dial(now);
    }
  }

  /** A former leader's entries are of use to nobody, and its answers would wait behind them. */
  void dropBacklog(long now) {
    for (Outgoing out : outgoing) {
      if (out.link != null && (out.link.queuedBytes() > BACKLOG_BYTES || !out.unsent.isEmpty())) {
        out.drop();
        out.dial(now);
      }
    }
  }

  void close() {
    closed = true;
    outgoing.forEach(Outgoing::drop);
    List.copyOf(incoming).forEach(Incoming::drop);
  }

  private final class Outgoing implements Link.Receiver {
    private final String peer;
    private final String address;
    private @Nullable Link link;

    /** A snapshot's pieces that are not yet encoded, and what must follow them. */
    private final Queue<Envelope> unsent = new ArrayDeque<>();

    /** When to give up the link, or to dial if there is none. */
    private long deadline;

    private String problem = "no answer yet";

    Outgoing(String peer, String address) {
      this.peer = peer;
      this.address = address;
    }

    void send(Envelope envelope) {
      if (link != null) {
        unsent.add(envelope);
        flush();
      }
    }

    private void flush() {
      while (link != null
          && !unsent.isEmpty()
          && !(unsent.element().message() instanceof Message.Piece
              && link.queuedBytes() >= AHEAD_BYTES)) {
        link.send(unsent.remove().encode());
      }
    }

    @Override
    public void onDrained() {
      flush();
    }

    void review(long now) {
      if (now >= deadline) {
        drop();
        dial(now);
      }
      flush();
    }

    void dial(long now) {
      link = env.network().connect(address, Plane.RAFT, this);
      link.send(greeting);
      deadline = now + CONNECT_NANOS;
    }

    void drop() {
      unsent.clear();
      if (link != null) {
        link.close();
        link = null;
      }
    }

    @Override
    public void onFrame(byte[] frame) {
      Decoder.require(
          link != null && link.peerMayBe(Role.ORIGIN) && link.peerMayBeNamed(peer),
          "its credentials are for another node");
      if (frame.length > 0) {
        String refusal = new Decoder(frame).string();
        drop();
        onClose(refusal);
        return;
      }
      problem = "";
      deadline = env.clock().nanos() + SILENCE_NANOS;
    }

    @Override
    public void onClose(String reason) {
      link = null;
      unsent.clear();
      deadline = env.clock().nanos() + REDIAL_NANOS;
      problem = reason;
    }
  }

  /**
   * Why a peer may not have answered. A namesake in another cluster takes the link, and sends its
   * answers to a member of its own.
   */
  String obstacle(String peer) {
    return outgoing.stream()
        .filter(out -> out.peer.equals(peer) && !out.problem.isEmpty())
        .map(out -> out.problem)
        .findFirst()
        .orElse("it listens, but no answer arrives: it may belong to another cluster");
  }

  private final class Incoming implements Link.Receiver {
    private final Link link;
    private int from = -1;
    private long heardAt = env.clock().nanos();

    Incoming(Link link) {
      this.link = link;
      incoming.add(this);
    }

    @Override
    public void onFrame(byte[] frame) {
      Decoder.require(!closed, "shutting down");
      heardAt = env.clock().nanos();
      if (from < 0) {
        greet(new Decoder(frame).format("Raft message", FORMAT).fields());
      } else if (frame.length > 0) {
        // Raft itself tells guests from members, by the log id in each message.
        Envelope envelope = Envelope.decode(frame);
        if (envelope != null) {
          inbox.receive(from, envelope);
        }
      }
    }

    private void greet(FieldReader in) {
      String name = in.string(1);
      Decoder.require(
          link.peerMayBe(Role.ORIGIN) && link.peerMayBeNamed(name),
          "its credentials are for another node");
      if (!in.strings(2).equals(settings.members())
          || !settings.members().contains(name)
          || name.equals(settings.self())) {
        String refusal = "it is %s of %s".formatted(settings.self(), settings.members());
        link.send(new Encoder().string(refusal).toBytes());
        drop();
        return;
      }
      from = settings.members().indexOf(name);
      link.send(PING);
    }

    void drop() {
      link.close();
      incoming.remove(this);
    }

    @Override
    public void onClose(String reason) {
      incoming.remove(this);
    }
  }
}
