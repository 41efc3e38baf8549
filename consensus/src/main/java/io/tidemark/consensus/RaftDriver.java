package io.tidemark.consensus;

import io.tidemark.consensus.journal.DamageException;
import io.tidemark.consensus.journal.Journal;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.Raft;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.consensus.raft.RemovedException;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.core.Failures;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one member: Raft on the loop, its journal on the workers, and links on {@code Plane.RAFT}.
 * Unless they say otherwise, its methods are for the loop alone.
 */
public final class RaftDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDriver.class);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final String SET_ASIDE = "The Raft journal is set aside, and counts as empty: {}";

  private final Env env;
  private final Disk disk;
  private final Settings settings;

  private final StatusReporter reporter;
  private final Machine machine;
  private final CompletableFuture<Void> failed = new CompletableFuture<>();
  private CompletableFuture<?> opening = CompletableFuture.completedFuture(null);
  private @Nullable Running running;
  private volatile Consumer<Duration> linkListener = _ -> {};
  private volatile OtherLoad otherLoad = OtherLoad.NONE;
  private @Nullable UUID toJoin;
  private boolean closed;

  /**
   * Does nothing yet. Safe on any thread.
   *
   * @param env whose workers sync the journal, and so must be as urgent as the loop
   * @param disk a folder for the journal alone
   */
  public RaftDriver(Env env, Disk disk, Settings settings, Machine machine) {
    this.env = env;
    this.disk = disk;
    this.settings = settings;

    this.machine = machine;
    this.reporter = new StatusReporter(env.clock(), machine, RaftStatus.opening(settings));
  }

  /**
   * Reads the journal, restores its snapshot, agrees on the log id, ties the network to it, makes
   * the safe start and joins Raft. Returns at once. Safe on any thread.
   */
  public void start() {
    env.loop().execute(this::open);
  }

  private void open() {
    if (closed) {
      return;
    }
    long salt = env.random().nextLong();
    opening =
        env.offload(() -> Journal.open(disk, settings, salt))
            .thenAccept(this::run)
            .exceptionally(this::onUnopened);
  }

  private void run(Journal.Opened opened) {
    if (opened.damage() != null) {
      LOG.warn(SET_ASIDE, opened.damage());
    }
    if (!closed) {
      running =
          new Running(
              env,
              opened,
              machine,
              reporter,
              delay -> linkListener.accept(delay),
              () -> otherLoad,
              failed);
      running.outdated().thenRun(this::onOutdated);
      Optional.ofNullable(toJoin).ifPresent(running::mayJoin);
      running.start();
    }
  }

  private void onOutdated() {
    LOG.warn(
        SET_ASIDE, "it is from before release 0.4.0, and the other origins have gone on since");
    running = null;
    setAside();
  }

  private void setAside() {
    if (closed) {
      return;
    }
    opening =
        env.offload(
                () -> {
                  Journal.setAside(disk);
                  return disk;
                })
            .handleAsync(
                (_, failure) -> {
                  if (failure == null) {
                    open();
                  } else {
                    reportFailingDisk("its disk refuses writes", failure);
                    env.loop().schedule(RETRY, this::setAside);
                  }
                  return disk;
                },
                env.loop());
  }

  private void reportFailingDisk(String what, Throwable failure) {
    String trouble = what + " (" + Failures.describe(failure) + ")";
    reporter.report(
        RaftStatus.unopened(settings, "its disk, which fails", Map.of(settings.self(), trouble)));
  }

  private @Nullable Void onUnopened(Throwable failure) {
    Throwable cause = Failures.cause(failure);
    if (cause instanceof IOException && !(cause instanceof DamageException)) {
      reportFailingDisk("its disk cannot be read", cause);
      env.loop().schedule(RETRY, this::open);
    } else {
      failed.completeExceptionally(cause);
    }
    return null;
  }

  /**
   * Adds an entry, which must not be empty. All that are proposed in one task of the loop are sent
   * and synced together. It is saved if {@link Machine#apply} is given the same id. If the status
   * stops saying {@code leading} first, it may still be.
   *
   * @return null, with nothing added, unless this member is leading and has room
   */
  public @Nullable EntryId propose(byte[] entry) {
    return running == null ? null : running.propose(entry);
  }

  /** See {@link Raft#tellAtOnce}. */
  public void tellAtOnce() {
    if (running != null) {
      running.tellAtOnce();
    }
  }

  /** See {@link Raft#distance}. */
  public long distanceNanos(String peer) {
    return running == null ? 0 : running.distanceNanos(peer);
  }

  /** See {@link Raft#holds}. */
  public boolean holds(EntryId id) {
    return running != null && running.holds(id);
  }

  /** See {@link Raft#change}. The status says when it has ended. */
  public boolean change(Members next) {
    return running != null && running.change(next);
  }

  /** Lets that cluster add this member, which was told of no founders. Safe on any thread. */
  public void mayJoin(UUID logId) {
    env.loop()
        .execute(() -> {
          toJoin = logId;
          if (running != null) {
            running.mayJoin(logId);
          }
        });
  }

  /** Where a peer is dialled; null if it is not known. */
  public @Nullable String addressOf(String peer) {
    return running == null ? null : running.addressOf(peer);
  }

  /** Why a peer may not have answered, in words. */
  public String obstacle(String peer) {
    return running == null ? "no answer yet" : running.obstacle(peer);
  }

  /**
   * Passes the lead to the best placed of these peers that is not sick. Completes, within about
   * half a second, with whether this member now does not lead. Safe on any thread.
   */
  public CompletableFuture<Boolean> handOver(Predicate<String> heirs) {
    return handOver(heirs, "it was asked to");
  }

  /** The same, with a reason for the log. */
  public CompletableFuture<Boolean> handOver(Predicate<String> heirs, String why) {
    var done = new CompletableFuture<Boolean>();
    env.loop()
        .execute(() -> {
          if (running == null) {
            done.complete(true);
          } else {
            running.handOver(heirs, why, done);
          }
        });
    return done;
  }

  /**
   * Soon takes a snapshot and starts a new file, however little was applied. After the third time,
   * the journal has nothing from before the first. Safe on any thread.
   */
  public void renew() {
    env.loop().execute(() -> Optional.ofNullable(running).ifPresent(Running::renew));
  }

  /**
   * Sets who hears, on the loop and about ten times a second, by how much this member's own link
   * holds messages up. Safe on any thread.
   */
  public void onLinkDelay(Consumer<Duration> listener) {
    linkListener = listener;
  }

  /** Safe on any thread. */
  public void runBeside(OtherLoad load) {
    otherLoad = load;
  }

  /** Safe on any thread. */
  public RaftStatus status() {
    return reporter.status();
  }

  /**
   * Fails if this member cannot go on: the folder is of other members or of a later format, a lone
   * member's journal is damaged, the machine threw, a majority runs in another history, or it has
   * been {@linkplain RemovedException removed}. Never completes otherwise. A disk that is full or
   * fails is not such a case: it is tried again, and the status names it. Safe on any thread.
   */
  public CompletableFuture<Void> failed() {
    return failed;
  }

  /**
   * Stops without handing over. Completes once the files are closed, which a hung disk holds up.
   * Safe on any thread.
   */
  public CompletableFuture<Void> close() {
    return CompletableFuture.supplyAsync(
            () -> {
              closed = true;
              return running == null ? opening : running.stop();
            },
            env.loop())
        .thenCompose(stopped -> stopped.thenRun(() -> {}));
  }
}
