package io.tidemark.consensus;

import io.tidemark.consensus.journal.Journal;
import io.tidemark.consensus.raft.Committed;
import io.tidemark.consensus.raft.DiskWrite;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.Envelope;
import io.tidemark.consensus.raft.Event;
import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.Message;
import io.tidemark.consensus.raft.Output;
import io.tidemark.consensus.raft.Raft;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.consensus.raft.Snapshot;
import io.tidemark.core.Failures;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.io.Env;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member whose journal is open. Inputs only change Raft's state, and one task then settles all
 * that came in the same turn of the loop. A commit leaves the loop once, for its sync.
 */
final class Running implements Output, Links.Inbox {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDriver.class);
  private static final long CHORES_NANOS = Duration.ofMillis(500).toNanos();
  private static final long STATUS_NANOS = Duration.ofMillis(100).toNanos();

  /** A long replay gives way to heartbeats this often. */
  private static final long APPLY_NANOS = Duration.ofMillis(2).toNanos();

  /** What an operator would ask about, beside the events that come with a reason. */
  private static final Set<Event> NEWS =
      EnumSet.of(
          Event.HANDED_OVER_AS_NO_VOTER,
          Event.GAVE_UP_HANDING_OVER,
          Event.LOWERED_FLOOR,
          Event.INSTALLED_SNAPSHOT);

  private interface Chore {
    void run() throws IOException;
  }

  private final Env env;
  private final Settings settings;
  private final Journal journal;
  private final Machine machine;
  private final StatusReporter reporter;
  private final CompletableFuture<Void> failed;
  private final Links links;
  private final LinkMeter meter;
  private final Supplier<OtherLoad> otherLoad;
  private final Raft raft;
  private final List<CompletableFuture<Boolean>> handOvers = new ArrayList<>();
  private final CompletableFuture<Void> idle = new CompletableFuture<>();
  private final CompletableFuture<Void> outdated = new CompletableFuture<>();
  private @Nullable CompletableFuture<?> stopped;
  private @Nullable UUID tiedTo;
  private @Nullable EntryId applied;
  private boolean settleDue;
  private boolean snapshotting;
  private boolean renewing;
  private boolean preparing;
  private int onDisk;
  private long tickedAt;
  private long statusAt;
  private long spareAt;
  private long snapshotAt;

  Running(
      Env env,
      Journal.Opened opened,
      Machine machine,
      StatusReporter reporter,
      Consumer<Duration> onLinkDelay,
      Supplier<OtherLoad> otherLoad,
      CompletableFuture<Void> failed) {
    this.env = env;
    this.settings = opened.settings();
    this.journal = opened.journal();
    this.machine = machine;
    this.reporter = reporter;
    this.failed = failed;
    this.links = new Links(env, settings, this);
    this.tickedAt = env.clock().nanos();
    this.otherLoad = otherLoad;
    this.meter =
        new LinkMeter(
            settings.self(), tickedAt, onLinkDelay, queue -> otherLoad.get().onQueue(queue));
    this.raft = new Raft(settings, opened.stored(), tickedAt, env.random(), this);
  }

  void start() {
    guard(() -> {
      tie();
      links.listen();
      tick();
    });
  }

  /** Completes if {@link Raft#isOutdated}, once this member has stopped and closed the files. */
  CompletableFuture<Void> outdated() {
    return outdated;
  }

  /** Raft's state cannot be trusted once anything has thrown, so the member falls silent. */
  private void guard(Runnable task) {
    if (stopped == null) {
      try {
        task.run();
        if (raft.isOutdated()) {
          stop().whenComplete((_, _) -> outdated.complete(null));
        }
      } catch (RuntimeException | Error e) {
        stop();
        failed.completeExceptionally(e);
      }
    }
  }

  private void tick() {
    // Behind the loop's other tasks, so that a punctual tick shows that the last pulse has left.
    env.loop().schedule(Raft.TICK, () -> env.loop().execute(() -> guard(this::tick)));
    long now = env.clock().nanos();
    links.excuse(Math.max(0, now - tickedAt - 2 * Raft.TICK.toNanos()));
    tickedAt = now;
    links.keep(raft.addresses(), raft.members());
    links.tick(now, raft::distance);
    raft.state(otherLoad.get().strain());
    raft.tick(now);
    awaitEndOfPatience();
    if (now >= spareAt && !preparing && raft.isStarted() && !journal.hasSpare()) {
      // At most so often: under a heavy load, zeros would double what is written.
      spareAt = now + 2 * CHORES_NANOS;
      preparing = true;
      offload(journal::prepareSpare, _ -> preparing = false);
    }
    settle();
  }

  private void awaitEndOfPatience() {
    raft.patienceLeft()
        .ifPresent(nanos -> env.loop().schedule(Duration.ofNanos(nanos), this::readThenLook));
  }

  private void readThenLook() {
    env.loop().afterInput(() -> guard(this::onPatienceEnded));
  }

  private void onPatienceEnded() {
    raft.onPatienceEnded(env.clock().nanos());
    awaitEndOfPatience();
    settle();
  }

  @Override
  public void onTripped(String peer) {
    guard(() -> {
      raft.onNoticeOfDeath(env.clock().nanos(), peer);
      awaitEndOfPatience();
    });
  }

  @Override
  public void onNamesake(Members theirs) {
    guard(() -> raft.onNamesake(theirs));
  }

  @Override
  public Members loggedMembers() {
    return raft.loggedMembers();
  }

  @Override
  public void receive(String from, Envelope envelope) {
    guard(() -> {
      long now = env.clock().nanos();
      raft.receive(now, from, envelope);
      if (envelope.message() instanceof Message.Pulse pulse) {
        meter.onPulse(from, pulse, now);
      }
      settleSoon();
    });
  }

  @Nullable EntryId propose(byte[] entry) {
    EntryId id = stopped == null ? raft.propose(entry) : null;
    if (id != null) {
      settleSoon();
    }
    return id;
  }

  void tellAtOnce() {
    raft.tellAtOnce();
  }

  long distanceNanos(String peer) {
    return raft.distance(peer);
  }

  boolean holds(EntryId id) {
    return raft.holds(id);
  }

  boolean change(Members next) {
    boolean began = stopped == null && raft.change(next);
    if (began) {
      settleSoon();
    }
    return began;
  }

  void mayJoin(UUID logId) {
    raft.mayJoin(logId);
  }

  @Nullable String addressOf(String peer) {
    return links.addressOf(peer);
  }

  void handOver(Predicate<String> heirs, String why, CompletableFuture<Boolean> done) {
    if (stopped != null) {
      done.complete(true);
      return;
    }
    handOvers.add(done);
    guard(() -> {
      boolean begun = raft.isHandingOver();
      raft.handOver(heirs);
      if (!begun && raft.isHandingOver()) {
        LOG.info("In term {} this origin hands the lead over, as {}", raft.term(), why);
      }
      settle();
    });
  }

  void renew() {
    journal.endSegment();
    renewing = true;
  }

  private void settleSoon() {
    if (!settleDue) {
      settleDue = true;
      env.loop().execute(() -> guard(this::settle));
    }
  }

  private void settle() {
    settleDue = false;
    tie();
    raft.flush();
    for (DiskWrite write; (write = raft.nextWrite()) != null; ) {
      begin(write);
    }
    // The machine hears that it no longer leads before it is given another leader's entries.
    report();
    apply();
    report();
    if (!handOvers.isEmpty() && !raft.isHandingOver()) {
      finishHandOvers(!settings.self().equals(raft.leader()));
    }
  }

  private void tie() {
    links.keep(raft.addresses(), raft.members());
    UUID logId = raft.logId();
    if (logId != null && !logId.equals(tiedTo)) {
      tiedTo = logId;
      env.network().belongTo(logId);
      links.redial(env.clock().nanos());
    }
  }

  private void begin(DiskWrite write) {
    offload(
        () -> journal.write(write),
        failure -> {
          if (failure == null) {
            raft.onSynced(env.clock().nanos(), write);
          } else if (failure instanceof IOException) {
            raft.onFailed(env.clock().nanos(), write, Failures.describe(failure));
          } else {
            throw new IllegalStateException("the Raft journal failed: " + failure, failure);
          }
          settle();
        });
  }

  private void offload(Chore chore, Consumer<@Nullable Throwable> then) {
    onDisk++;
    env.offload(
            () -> {
              chore.run();
              return chore;
            })
        .whenComplete((_, failure) -> {
          onDisk--;
          guard(() -> then.accept(failure));
          if (stopped != null && onDisk == 0) {
            idle.complete(null);
          }
        });
  }

  private void apply() {
    long until = env.clock().nanos() + APPLY_NANOS;
    for (Committed next; (next = raft.nextCommitted()) != null; ) {
      applied = next instanceof Committed.Entry entry ? entry.id() : null;
      switch (next) {
        case Committed.Jump(Snapshot snapshot) ->
            machine.restore(snapshot.last(), snapshot.state());
        case Committed.Entry(EntryId id, byte[] bytes) when bytes.length > 0 ->
            machine.apply(id, bytes);
        // A new leader says so before it applies any entry of its own.
        case Committed.Entry _ -> report();
      }
      if (env.clock().nanos() > until) {
        settleSoon();
        break;
      }
    }
    snapshotIfDue();
  }

  private void snapshotIfDue() {
    EntryId at = renewing ? applied : raft.snapshotDue();
    if (at == null || snapshotting || env.clock().nanos() < snapshotAt) {
      return;
    }
    snapshotAt = env.clock().nanos() + CHORES_NANOS;
    CompletableFuture<Rope> capture = machine.snapshot();
    if (capture == null) {
      return;
    }
    snapshotting = true;
    capture.whenCompleteAsync(
        (state, failure) ->
            guard(() -> {
              snapshotting = false;
              if (failure == null) {
                snapshotAt = 0;
                renewing = false;
                raft.onSnapshot(at, state);
                settle();
              } else {
                LOG.debug("No Raft snapshot at {}: {}", at, Failures.describe(failure));
              }
            }),
        env.loop());
  }

  private void report() {
    RaftStatus last = reporter.status();
    long now = env.clock().nanos();
    if (now >= statusAt
        || last.term() != raft.term()
        || last.leading() != raft.isLeading()
        || last.started() != raft.isStarted()
        || last.settled() != raft.isSettled()
        || !last.members().equals(raft.members())
        || !Objects.equals(last.leader(), raft.leader())) {
      statusAt = now + STATUS_NANOS;
      if (settings.self().equals(last.leader()) && !settings.self().equals(raft.leader())) {
        links.dropBacklog(now);
      }
      reporter.report(raft.status());
    }
  }

  private void finishHandOvers(boolean handedOver) {
    List<CompletableFuture<Boolean>> waiting = List.copyOf(handOvers);
    handOvers.clear();
    waiting.forEach(done -> done.complete(handedOver));
  }

  /** Completes once the files are closed. */
  CompletableFuture<?> stop() {
    if (stopped == null) {
      stopped =
          idle.thenCompose(_ ->
              env.offload(() -> {
                journal.close();
                return journal;
              }));
      links.close();
      finishHandOvers(true);
      if (onDisk == 0) {
        idle.complete(null);
      }
    }
    return stopped;
  }

  @Override
  public void send(String to, Envelope envelope) {
    links.send(to, envelope);
  }

  @Override
  public String obstacle(String peer) {
    return links.obstacle(peer);
  }

  @Override
  public void note(Event event, String why) {
    LOG.info("In term {} this origin {}: {}", raft.term(), event.words(), why);
  }

  @Override
  public void note(Event event) {
    if (NEWS.contains(event)) {
      LOG.info("In term {} this origin {}", raft.term(), event.words());
    } else if (LOG.isTraceEnabled()) {
      LOG.trace("In term {} this origin {}", raft.term(), event.words());
    }
  }
}
