package io.tidemark.consensus;

import io.tidemark.consensus.raft.Envelope;
import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.Message;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Two links to each peer, always open: one for what goes in the log's order, and one for all that
 * must not wait behind it. A member sends only on links that it dialled, at its own address for
 * that name. What cannot be sent is dropped.
 *
 * <p>A far peer also gets a {@link StripedLink}, which takes the first one's place while it is up.
 * Messages may pass each other as it does, which Raft allows. With a region lost, every member that
 * is left may be needed. So an election, and the first messages after it, go on two connections.
 *
 * <p>A third link carries nothing. It is a {@linkplain Link#becomeTripwire tripwire}, whose end
 * tells the peer that this process may have died.
 *
 * <p>A peer has one address: that in the newest list of members. What listens at any other may be a
 * former member of that name, whatever its disk says. Only {@link Settings#readdress} overrides it.
 *
 * <p>Only the process that answers at a peer's address speaks for that peer. Another of that name,
 * such as one that was removed while it was frozen, is ignored and told so.
 */
final class Links {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDriver.class);
  private static final int FORMAT = 3;
  private static final String TOO_OLD =
      "release 0.4.0 cannot run beside this one: upgrade all origins in place, or to 0.4.1 first";
  private static final long REDIAL_NANOS = Duration.ofMillis(50).toNanos();

  private static final long REDIAL_REMOVED_NANOS = Duration.ofSeconds(1).toNanos();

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

  /** From this distance on a peer gets a striped link, and keeps it down to half of that. */
  private static final long FAR_NANOS = Duration.ofMillis(16).toNanos();

  private static final byte[] PING = {};

  private record Pair(Outgoing prompt, Outgoing inLine) {}

  interface Inbox {
    void receive(String from, Envelope envelope);

    /** The peer has closed its tripwire, as it does when it dies or dials again. */
    void onTripped(String peer);

    /** A peer, which knows these members, reaches another process under this member's name. */
    void onNamesake(Members theirs);

    /** Those of this member's log, whatever it has heard of later ones. */
    Members loggedMembers();
  }

  private final Env env;
  private final Settings settings;
  private final Inbox inbox;

  /** Tells this process from others of its name. It is never 0. */
  private final long process;

  private final Map<String, Pair> pairs = new TreeMap<>();
  private final Map<String, Outgoing> striped = new TreeMap<>();
  private final List<Outgoing> outgoing = new ArrayList<>();
  private final Set<Incoming> incoming = new LinkedHashSet<>();
  private final Set<String> tooOld = new HashSet<>();
  private Map<String, String> addresses = Map.of();
  private Members members;
  private long pingAt;
  private boolean closed;

  Links(Env env, Settings settings, Inbox inbox) {
    this.env = env;
    this.settings = settings;
    this.inbox = inbox;
    this.process = (env.clock().wallMillis() * 1_000_000 + env.clock().nanos()) | 1;
    this.members = settings.founders();
  }

  /** From now on has links to these, and to no others. */
  void keep(Map<String, String> wanted, Members newest) {
    members = newest;
    if (wanted.equals(addresses)) {
      return;
    }
    Map<String, String> before = addresses;
    Predicate<String> moved = name -> !Objects.equals(wanted.get(name), before.get(name));
    outgoing.stream().filter(out -> moved.test(out.peer)).forEach(Outgoing::drop);
    outgoing.removeIf(out -> moved.test(out.peer));
    pairs.keySet().removeIf(moved);
    striped.keySet().removeIf(moved);
    addresses = wanted;
    wanted.forEach((name, address) ->
        pairs.computeIfAbsent(name, _ -> new Pair(add(name, address), add(name, address))));
  }

  private Outgoing add(String name, String address) {
    var out = new Outgoing(name, address);
    outgoing.add(out);
    return out;
  }

  /** Where that peer is dialled. */
  @Nullable String addressOf(String peer) {
    Pair pair = pairs.get(peer);
    return pair == null ? null : pair.prompt.address;
  }

  /** Until the members have changed, all must have been told the same ones. */
  private List<String> founders() {
    return members.version() == 0 ? settings.members() : List.of();
  }

  void listen() {
    env.network().listen(Plane.RAFT, Incoming::new);
  }

  void send(String to, Envelope envelope) {
    Pair pair = pairs.get(to);
    if (pair != null) {
      Outgoing wide = striped.get(to);
      Outgoing inLine = wide != null && wide.isUp() ? wide : pair.inLine;
      (envelope.message() instanceof Message.InLine ? inLine : pair.prompt).send(envelope);
      if (envelope.message() instanceof Message.OfElection
          && inLine.link instanceof StripedLink far) {
        far.hedge();
        inLine.send(envelope);
      }
    }
  }

  private void stripeIfFar(String peer, String address, long distanceNanos) {
    Outgoing wide = striped.get(peer);
    if (wide == null && distanceNanos >= FAR_NANOS) {
      striped.put(peer, add(peer, address));
    } else if (wide != null && distanceNanos < FAR_NANOS / 2) {
      wide.drop();
      outgoing.remove(wide);
      striped.remove(peer);
    }
  }

  void tick(long now, ToLongFunction<String> distanceNanos) {
    addresses.forEach(
        (peer, address) -> stripeIfFar(peer, address, distanceNanos.applyAsLong(peer)));
    outgoing.forEach(link -> link.review(now));
    if (now >= pingAt) {
      pingAt = now + PING_NANOS;
      for (Incoming caller : List.copyOf(incoming)) {
        if (caller.isTripwire) {
          continue; // Nobody would read a ping, and TCP's own find out if its machine is gone.
        }
        if (now - caller.heardAt > ABANDONED_NANOS) {
          caller.drop();
        } else {
          caller.ping();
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
    private boolean answered;
    private long answerer;
    private long answeredAt;
    private @Nullable Link link;
    private @Nullable Tripwire tripwire;

    /** A snapshot's pieces that are not yet encoded, and what must follow them. */
    private final Queue<Envelope> unsent = new ArrayDeque<>();

    /** When to give up the link, or to dial if there is none. */
    private long deadline;

    private String problem = "no answer yet";

    Outgoing(String peer, String address) {
      this.peer = peer;
      this.address = address;
    }

    private Outgoing prompt() {
      return Objects.requireNonNull(pairs.get(peer)).prompt;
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
      if (equals(striped.get(peer)) && !prompt().isUp()) {
        return; // Two connections are enough to find out when a dead peer is back.
      }
      answered = false;
      answerer = 0;
      if (equals(striped.get(peer))) {
        long bundle = env.random().nextLong(1, Long.MAX_VALUE);
        link = new StripedLink(this, receiver -> connect(receiver, out -> out.uint(4, bundle)));
      } else {
        link = connect(this, out -> out.bool(8, true));
      }
      deadline = now + CONNECT_NANOS;
    }

    private Link connect(Link.Receiver receiver, Consumer<FieldWriter> purpose) {
      Link opened = env.network().connect(address, Plane.RAFT, receiver);
      opened.send(
          FieldWriter.toBytes(
              FORMAT,
              out ->
                  purpose.accept(
                      out.string(1, settings.self())
                          .strings(2, founders())
                          .string(3, peer)
                          .fixed(7, process))));
      return opened;
    }

    boolean isUp() {
      return link != null && answered;
    }

    private void dropTripwire() {
      if (tripwire != null) {
        tripwire.link.close();
        tripwire = null;
      }
    }

    void drop() {
      unsent.clear();
      dropTripwire();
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
        var in = new Decoder(frame);
        String refusal = in.string();
        if (!refusal.isEmpty()) {
          drop();
          onClose(refusal);
          return;
        }
        FieldReader said = in.fields();
        answerer = said.fixed(1);
        Members theirs = said.optionalMessage(2, Members::read);
        if (theirs != null) {
          inbox.onNamesake(theirs);
          return;
        }
      }
      answeredAt = env.clock().nanos();
      problem = "";
      answered = true;
      if (tripwire == null && equals(prompt())) {
        tripwire = new Tripwire(this);
      }
      deadline = env.clock().nanos() + SILENCE_NANOS;
    }

    @Override
    public void onClose(String reason) {
      link = null;
      unsent.clear();
      dropTripwire();
      deadline =
          env.clock().nanos()
              + (members.removed().containsKey(peer) ? REDIAL_REMOVED_NANOS : REDIAL_NANOS);
      problem = reason;
    }
  }

  /** It hears nothing once it is set, so it lasts as long as the link beside which it is laid. */
  private static final class Tripwire implements Link.Receiver {
    private final Link link;

    Tripwire(Outgoing beside) {
      link = beside.connect(this, out -> out.bool(6, true));
    }

    @Override
    public void onFrame(byte[] frame) {
      link.becomeTripwire();
    }

    @Override
    public void onClose(String reason) {}
  }

  /**
   * Why a peer may not have answered. A namesake in another cluster takes the link, and sends its
   * answers to a member of its own.
   */
  String obstacle(String peer) {
    if (tooOld.contains(peer)) {
      return TOO_OLD;
    }
    return outgoing.stream()
        .filter(out -> out.peer.equals(peer) && !out.problem.isEmpty())
        .map(out -> out.problem + otherAddress(peer, out.address))
        .findFirst()
        .orElse("it listens, but no answer arrives: it may belong to another cluster");
  }

  private String otherAddress(String peer, String dialled) {
    String given = settings.founders().addresses().getOrDefault(peer, dialled);
    return given.equals(dialled)
        ? ""
        : "; the log has it at %s, so %s is not tried, as that may be a former %s. If it has moved there, give each origin --readdress %1$s=%2$s"
            .formatted(dialled, given, peer);
  }

  private final class Incoming implements Link.Receiver {
    private final Link link;
    private @Nullable String from;

    /** What the stripes of one link have in common. */
    private long bundle;

    private boolean isTripwire;

    private StripedLink.@Nullable Assembler assembler;

    private final long calledAt = env.clock().nanos();
    private long heardAt = calledAt;
    private long caller;

    Incoming(Link link) {
      this.link = link;
      incoming.add(this);
    }

    @Override
    public void onFrame(byte[] frame) {
      Decoder.require(!closed, "shutting down");
      heardAt = env.clock().nanos();
      if (from == null) {
        greet(new Decoder(frame).format("Raft message", FORMAT).fields());
      } else if (frame.length > 0) {
        for (byte[] whole : assembler == null ? List.of(frame) : assembler.add(frame)) {
          // Raft itself tells guests from members, by the log id in each message.
          Envelope envelope = Envelope.decode(whole);
          if (envelope != null && rival() == null) {
            inbox.receive(from, envelope);
          }
        }
      }
    }

    private void greet(FieldReader in) {
      String name = in.string(1);
      Decoder.require(
          link.peerMayBe(Role.ORIGIN) && link.peerMayBeNamed(name),
          "its credentials are for another node");
      List<String> told = in.strings(2);
      if (!in.string(3).equals(settings.self())
          || name.equals(settings.self())
          || !(told.isEmpty() || founders().isEmpty() || told.equals(founders()))) {
        refuse("it is " + settings.self() + (founders().isEmpty() ? "" : " of " + founders()));
        return;
      }
      caller = in.fixed(7);
      if (caller == 0) {
        if (pairs.containsKey(name) && tooOld.add(name)) {
          LOG.warn("Refusing {}: {}", name, TOO_OLD);
        }
        refuse(TOO_OLD);
        return;
      }
      tooOld.remove(name);
      isTripwire = in.bool(6);
      bundle = in.uint(4);

      if (bundle != 0) {
        assembler =
            incoming.stream()
                .filter(other -> other.bundle == bundle && name.equals(other.from))
                .findAny()
                .map(other -> other.assembler)
                .orElseGet(StripedLink.Assembler::new);
      }
      from = name;
      link.send(in.bool(8) ? word(null) : PING);
    }

    private void refuse(String reason) {
      link.send(new Encoder().string(reason).toBytes());
      drop();
    }

    /**
     * It begins as a refusal does, with no reason. Release 0.4.1 needs the logged members to accept
     * a peer that has moved.
     */
    private byte[] word(@Nullable Members forNamesake) {
      var out = new Encoder().string("");
      new FieldWriter(out)
          .fixed(1, process)
          .message(2, forNamesake, Members::write)
          .message(3, inbox.loggedMembers()::write);
      return out.toBytes();
    }

    /** The link on which another process answers under the caller's name, if there is one. */
    private @Nullable Outgoing rival() {
      Pair pair = from == null ? null : pairs.get(from);
      return pair != null && pair.prompt.isUp() && pair.prompt.answerer != caller
          ? pair.prompt
          : null;
    }

    /** A rival that still answers so long after the call is not the caller's former process. */
    void ping() {
      link.send(PING);
      Outgoing rival = rival();
      if (rival != null
          && bundle == 0
          && rival.answeredAt - calledAt > SILENCE_NANOS
          && members.names().contains(rival.peer)) {
        link.send(word(members));
      }
    }

    void drop() {
      link.close();
      incoming.remove(this);
    }

    @Override
    public void onClose(String reason) {
      incoming.remove(this);
      // A reset is the network's doing.
      if (isTripwire && from != null && reason.equals(Link.CLOSED_BY_PEER)) {
        inbox.onTripped(from);
      }
    }
  }
}
