package io.tidemark.consensus;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.Envelope;
import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.Message;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Real drivers on simulated hosts 2 ms apart, and a writer that times its writes. */
final class Fleet {
  static final Duration BEAT = Duration.ofMillis(4);

  final Simulation sim;
  final List<String> names;
  final List<Origin> origins = new ArrayList<>();
  long snapshotBytes = 1 << 20;

  /** Where the settings put a member from its next start, if not on the machine of its name. */
  final Map<String, String> machines = new HashMap<>();

  /** 2,000 changes a second, of 100 bytes each. */
  int writeBytes = 800;

  int stateBytes = 600_000;

  /** The most that any link has had waiting. */
  long mostQueuedBytes;

  /** The very array that the leader holds. */
  byte[] lastProposed;

  private final Deque<Long> unsaved = new ArrayDeque<>();
  private Duration formsWithin = Duration.ofSeconds(2);
  private long saved;
  private long sent;
  private long sentInTerm;
  private long worstNanos;

  Fleet(long seed, int size) {
    sim = new Simulation(seed);
    sim.network().delay(Duration.ofMillis(1), Duration.ofNanos(200_000));
    names = List.of("a", "b", "c", "d", "e").subList(0, size);
    names.forEach(name -> origins.add(new Origin(name)));
  }

  /** Puts them in three regions, in turn, between which one packet in a thousand is lost. */
  Fleet spread(Duration roundTrip) {
    BiPredicate<SimHost, SimHost> far = (a, b) -> region(a) != region(b);
    sim.network()
        .delay(
            (a, b) -> far.test(a, b) ? roundTrip.dividedBy(2) : Duration.ofMillis(1),
            Duration.ofNanos(200_000));
    sim.network().longPaths(far, 0.001);
    formsWithin = formsWithin.plus(roundTrip.multipliedBy(30));
    return this;
  }

  int region(SimHost host) {
    return names.indexOf(host.name()) % 3;
  }

  /** Starts all, writes from then on, and waits out the patience that new processes are given. */
  Fleet settle() {
    origins.forEach(Origin::start);
    sim.runUntil(() -> leader() != null, formsWithin);
    sim.runFor(Duration.ofSeconds(25));
    sim.every(BEAT, this::write);
    worstMillisOver(Duration.ofMillis(200));
    return this;
  }

  Origin leader() {
    Origin leader = null;
    for (Origin origin : origins) {
      if (origin.runs()
          && origin.status().leading()
          && (leader == null || origin.status().term() > leader.status().term())) {
        leader = origin;
      }
    }
    return leader;
  }

  Origin follower() {
    return origins.stream().filter(origin -> origin != leader()).findFirst().orElseThrow();
  }

  long term() {
    return origins.stream().mapToLong(origin -> origin.status().term()).max().orElseThrow();
  }

  private void write() {
    unsaved.add(sim.nanos());
    send();
  }

  /** A new leader is sent all that is unsaved. */
  private void send() {
    Origin leader = leader();
    if (leader == null) {
      return;
    }
    sent = leader.status().term() == sentInTerm ? Math.max(sent, saved) : saved;
    sentInTerm = leader.status().term();
    while (sent < saved + unsaved.size()) {
      byte[] entry = ByteBuffer.allocate(writeBytes).putLong(sent + 1).array();
      if (leader.driver.propose(entry) == null) {
        return;
      }
      lastProposed = entry;
      sent++;
    }
  }

  /** Runs, and returns the longest that any write waited to be saved. */
  long worstMillisOver(Duration time) {
    worstNanos = 0;
    sim.runFor(time);
    long waiting = unsaved.isEmpty() ? 0 : sim.nanos() - unsaved.peek();
    return Math.max(worstNanos, waiting) / 1_000_000;
  }

  /** From now on, counts the terms that find a leader. */
  IntSupplier countLeaders() {
    var terms = new HashSet<Long>();
    long before = term();
    sim.every(
        Duration.ofMillis(5),
        () ->
            origins.stream()
                .map(Origin::status)
                .filter(status -> status.leader() != null && status.term() > before)
                .forEach(status -> terms.add(status.term())));
    return terms::size;
  }

  long saved() {
    return saved;
  }

  final class Origin implements Machine {
    final String name;
    final SimHost host;
    RaftDriver driver;
    List<String> members = names;
    Set<String> startWithout = Set.of();
    Map<String, String> readdress = Map.of();
    Duration syncTime = Duration.ofMillis(1);
    double loss;

    /** Whether it names neither its process nor its members as a link opens, like release 0.4.0. */
    boolean greetsAsReleased;

    /** Its disk hangs for 200 ms at a time, and is quick for 20 ms in between. */
    boolean stalls;

    /** How many times faster than its link can send that other traffic joins its one queue. */
    private double overload = 1;

    private long overloadedAt;
    final List<Link> tripwires = new ArrayList<>();
    Duration stallAtNextPulse;
    long lastWrite;
    int restores;

    Origin(String name) {
      this(name, name);
    }

    Origin(String name, String machine) {
      this.name = name;
      this.host = sim.host(machine);
    }

    void start() {
      host.restart();
      Env real = host.env();
      var env =
          new Env(
              real.clock(),
              real.loop(),
              task ->
                  real.loop()
                      .schedule(
                          syncTime.plusNanos(stallNanos()), () -> real.workers().execute(task)),
              new Lossy(real),
              real.random());
      Map<String, String> addresses = new HashMap<>();
      members.forEach(member ->
          addresses.put(member, sim.host(machines.getOrDefault(member, member)).address()));
      lastWrite = 0;
      var settings =
          new Settings(name, Members.founders(addresses), startWithout, snapshotBytes)
              .readdressing(readdress);
      driver = new RaftDriver(env, host.disk().folder("raft"), settings, this);
      driver.start();
    }

    private long stallNanos() {
      return stalls ? Math.max(0, 200_000_000 - sim.nanos() % 220_000_000) : 0;
    }

    /** Says whether the frame has to wait for the process to go on. */
    private boolean stallsBefore(byte[] frame) {
      if (stallAtNextPulse != null
          && frame.length > 20
          && Envelope.decode(frame).message() instanceof Message.Pulse) {
        host.pause();
        sim.schedule(stallAtNextPulse, host::resume);
        stallAtNextPulse = null;
      }
      return host.isPaused();
    }

    void overload(double times) {
      overload = times;
      overloadedAt = sim.nanos();
    }

    /** The queue grows until it holds 400 ms. */
    private long queueNanos() {
      return Math.min((long) ((overload - 1) * (sim.nanos() - overloadedAt)), 400_000_000);
    }

    boolean runs() {
      return driver != null && host.isUp() && !host.isPaused();
    }

    RaftStatus status() {
      return driver.status();
    }

    @Override
    public void apply(EntryId id, byte[] entry) {
      lastWrite = Math.max(lastWrite, ByteBuffer.wrap(entry).getLong());
      for (; saved < lastWrite; saved++) {
        worstNanos = Math.max(worstNanos, sim.nanos() - unsaved.remove());
      }
    }

    @Override
    public void restore(EntryId last, Rope state) {
      restores++;
      lastWrite = ByteBuffer.wrap(state.toBytes()).getLong();
    }

    @Override
    public CompletableFuture<Rope> snapshot() {
      return CompletableFuture.completedFuture(
          Rope.of(ByteBuffer.allocate(stateBytes).putLong(lastWrite).array()));
    }

    @Override
    public void onStatus(RaftStatus status) {
      if (status.leading()) {
        send();
      }
    }

    private final class Lossy implements Network {
      private final Env env;

      Lossy(Env env) {
        this.env = env;
      }

      @Override
      public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
        env.network().listen(plane, link -> acceptor.apply(greetsAsReleased ? mute(link) : link));
      }

      private static byte[] releasedGreeting(byte[] frame) {
        FieldReader in = new Decoder(frame).format("greeting", 3).fields();
        return FieldWriter.toBytes(
            3,
            out ->
                out.string(1, in.string(1))
                    .strings(2, in.strings(2))
                    .string(3, in.string(3))
                    .uint(4, in.uint(4))
                    .bool(6, in.bool(6))
                    .bool(8, in.bool(8)));
      }

      private Link mute(Link link) {
        return new LossyLink(env, link, () -> 0, () -> 0, _ -> false) {
          @Override
          public void send(byte[] frame) {
            super.send(new byte[0]);
          }
        };
      }

      @Override
      public Link connect(String address, Plane plane, Link.Receiver receiver) {
        Link link = env.network().connect(address, plane, receiver);
        return new LossyLink(
            env,
            link,
            () -> loss,
            Origin.this::queueNanos,
            frame -> {
              mostQueuedBytes = Math.max(mostQueuedBytes, link.queuedBytes());
              return stallsBefore(frame);
            }) {
          private boolean greeted;

          @Override
          public void send(byte[] frame) {
            super.send(greetsAsReleased && !greeted ? releasedGreeting(frame) : frame);
            greeted = true;
          }

          @Override
          public void becomeTripwire() {
            tripwires.add(this);
          }
        };
      }
    }
  }
}
