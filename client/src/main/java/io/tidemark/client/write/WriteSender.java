package io.tidemark.client.write;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;

import io.tidemark.api.write.LineMessage;
import io.tidemark.api.write.OriginUrls;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Restriction;
import io.tidemark.net.SocketFailures;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers writes to the leader. From its first call until the {@link Origins} are closed it keeps
 * a {@link OriginConnection} to every origin, on which a new leader announces itself.
 *
 * <p>One rule covers every fault: the line that the {@link Route} chooses carries all unanswered
 * calls, in order. Sending a write twice is harmless, and the first answer counts. Safe on any
 * thread.
 */
public final class WriteSender implements Carrier {
  /** How long a write is retried if nobody has set a timeout. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** How long it may then wait for a table, or cross a slow link, besides. */
  public static final Duration DEFAULT_LOADING = Duration.ofMinutes(10);

  /** A frozen origin or a broken path gives no sign, so an answer is late after this and more. */
  private static final long MIN_PATIENCE_NANOS = Duration.ofMillis(50).toNanos();

  /** The first calls run on cold code. */
  private static final Duration FIRST_USUAL = Duration.ofMillis(100);

  private static final Duration LOOK_WHILE_BUSY = Duration.ofMillis(5);
  private static final Duration LOOK_WHILE_IDLE = Duration.ofMillis(500);

  /** A busy timer that has not run for this long was lost to an error. */
  private static final long TIMER_LOST_NANOS = Duration.ofMillis(100).toNanos();

  private final Origins origins;
  private final List<OriginConnection> lines;
  private final Events events = new Events();
  private final Route route;
  private final DeadlineClock clock;
  private final List<PendingCall> errands = new ArrayList<>();
  private long usualNanos = FIRST_USUAL.toNanos();
  private @Nullable Future<?> idleLook;
  private OriginUrls namedOrigins = OriginUrls.NONE;
  private boolean looking;
  private volatile boolean waitsWhileRestricted;
  private long lookedNanos;
  private @Nullable Throwable shaken;
  private volatile LineMessage.@Nullable Standing log;
  private volatile BiConsumer<UUID, LineMessage.Former> onNewLog = (_, _) -> {};

  /**
   * One that never leaves its log for one that was not restored from it. Up to {@code loading} of
   * waiting for a table, or of crossing a slow link, counts against no deadline.
   */
  public static WriteSender loyal(Origins origins, Duration loading) {
    return new WriteSender(origins, true, loading);
  }

  /** For a sender whose own cursor keeps it from writing into a log that does not know it. */
  public WriteSender(Origins origins) {
    this(origins, Duration.ZERO);
  }

  /** For such a sender, with the allowance of {@link #loyal}. */
  public WriteSender(Origins origins, Duration loading) {
    this(origins, false, loading);
  }

  private WriteSender(Origins origins, boolean loyal, Duration loading) {
    this.clock = new DeadlineClock(System::nanoTime, loading);
    this.origins = origins.choosingLog(false); // Its allegiance does, and can outlive a restore.

    this.lines =
        origins.urls().stream()
            .map(url -> new OriginConnection(url, origins, events))
            .collect(toCollection(CopyOnWriteArrayList::new));
    this.route =
        new Route(
            lines,
            new LogPin(lines.size(), loyal, (from, former) -> onNewLog.accept(from, former)));
    origins.loop().terminationFuture().addListener(_ -> failAll(stopped()));
  }

  /** For a feed. A block, a freeze or a full table is then waited out, and is no refusal. */
  public WriteSender waitingWhileRestricted() {
    waitsWhileRestricted = true;
    return this;
  }

  /** Starts to connect now, so that the first call does not wait for that. */
  public void connect() {
    origins
        .loop()
        .execute(() -> {
          if (idleLook == null) {
            look();
          }
        });
  }

  @Override
  public CompletableFuture<byte[]> send(Call call, long deadlineNanos, Runnable onDoubt) {
    var errand = new PendingCall(call, deadlineNanos, onDoubt);
    try {
      origins.loop().execute(() -> start(errand));
    } catch (RejectedExecutionException closed) {
      errand.fail(stopped());
    }
    return errand.result;
  }

  @Override
  public long nanos() {
    return clock.nanos();
  }

  @Override
  public void onNewLog(BiConsumer<UUID, LineMessage.Former> listener) {
    onNewLog = listener;
  }

  /** What the origin that was last written to says of its log. A call must have been answered. */
  public LineMessage.Standing log() {
    return Objects.requireNonNull(log);
  }

  private void start(PendingCall errand) {
    errands.add(errand);
    if (looking && System.nanoTime() - lookedNanos < TIMER_LOST_NANOS) {
      dispatch();
    } else {
      if (idleLook != null) {
        idleLook.cancel(false);
      }
      look();
    }
  }

  /** The one timer. */
  private void look() {
    if (origins.loop().isShuttingDown()) {
      return;
    }
    long now = System.nanoTime();
    lookedNanos = now;
    looking = false;
    try {
      tendLines(now);
    } catch (RuntimeException | Error e) {
      shaken = e;
    }
    dispatch();
    Duration wait = errands.isEmpty() ? LOOK_WHILE_IDLE : LOOK_WHILE_BUSY;
    idleLook = origins.loop().schedule(this::look, wait.toNanos(), TimeUnit.NANOSECONDS);
    looking = !errands.isEmpty();
  }

  /** After a failure no line's books are trusted. All are opened afresh, and calls sent again. */
  private void tendLines(long now) {
    Throwable failure = shaken;
    if (failure != null) {
      lines.forEach(line -> line.end(failure));
      shaken = null;
    }
    boolean needed = !errands.isEmpty() && route.current() == null;
    for (OriginConnection line : lines) {
      line.tend(now, MIN_PATIENCE_NANOS + 4 * usualNanos, needed);
    }
  }

  /** Keeps a line to each origin that the cluster names, beside those to the addresses given. */
  private void learnOrigins() {
    OriginUrls newest = route.newestOrigins();
    // The number can fall, when all origins go back to old copies.
    if (newest.urls().isEmpty() || newest.equals(namedOrigins)) {
      return;
    }
    namedOrigins = newest;
    List<URI> learned = origins.learn(newest.urls());
    List<OriginConnection> extra = lines.subList(origins.urls().size(), lines.size());
    List<OriginConnection> gone =
        extra.stream().filter(line -> !learned.contains(line.url)).toList();
    extra.removeAll(gone);
    for (URI url : learned) {
      if (extra.stream().noneMatch(line -> line.url.equals(url))) {
        extra.add(new OriginConnection(url, origins, events));
      }
    }
    route.setMembers(origins.parse(newest.urls()));
    gone.forEach(line -> line.end(new IOException("it is no longer an origin")));
  }

  private void dispatch() {
    try {
      dispatchAll();
      learnOrigins();
    } catch (RuntimeException | Error e) {
      shaken = e;
    }
  }

  private void dispatchAll() {
    long now = System.nanoTime();
    OriginConnection chosen = route.choose(now);
    LineMessage.Standing standing = chosen == null ? null : chosen.standing();
    if (chosen != null && standing != null) {
      log = standing;
      origins.writingTo(standing.logId(), chosen.url);
    }
    for (OriginConnection line : lines) {
      if (line.standing() != null) {
        origins.setForeign(line.url, route.isForeign(line));
      }
    }
    long due = clock.nanos();
    for (PendingCall errand : errands) {
      errand.settle(now);
      if (due - errand.deadlineNanos >= 0) {
        errand.fail(unavailable());
      } else if (chosen != null && shaken == null && errand.isDueOn(chosen, now)) {
        chosen.send(errand, now);
      }
    }
    errands.removeIf(errand -> errand.result.isDone());
  }

  private final class Events implements OriginConnection.Events {
    @Override
    public void answered(
        OriginConnection line, PendingCall errand, LineMessage.Answer answer, long tookNanos) {
      if (answer.status() < 300) {
        // An answer that another origin has beaten says nothing of what is usual.
        if (errand.result.complete(answer.body())) {
          usualNanos += (tookNanos - usualNanos) / 8;
          clock.onSaved();
        }
        return;
      }
      long now = System.nanoTime();
      var error = RefusedException.of(answer.status(), answer.body());
      if (error.code().equals("table_behind") || error.code().equals("rate_limited")) {
        clock.onTableBehind();
      }
      boolean current = line.equals(route.current());
      if (waitsWhileRestricted && Restriction.isCode(error.code())) {
        // The origins answer, so the allowance for waiting starts again.
        clock.onSaved();
        clock.onTableBehind();
        route.failed(line, error, now, false);
        errand.pause(now);
        return;
      }
      if (Origins.isPassing(error)) {
        if (answer.status() != 429) {
          errand.doubt();
        }
        route.failed(line, error, now, answer.status() != 429);
        if (current) {
          errand.pause(now);
        }
      } else if (!error.code().equals(Session.SKIPPED)) {
        errand.refuse(error, now);
      } else if (current) {
        // It is sent again as soon as its turn has come, so other attempts are not waited for.
        errand.fail(error);
      }
    }

    /** Retries count in full, or a call that keeps failing would hold the clock. */
    @Override
    public void crossed(PendingCall errand, long tookNanos) {
      if (errand.tries == 1) {
        clock.onCrossed(tookNanos);
      }
    }

    @Override
    public void couldNotOpen() {
      List<Throwable> problems =
          lines.stream().map(OriginConnection::problem).filter(Objects::nonNull).toList();
      if (problems.size() < lines.size()) {
        return;
      }
      List<RefusedException> refusals =
          problems.stream()
              .filter(
                  problem -> problem instanceof RefusedException error && !Origins.isPassing(error))
              .map(RefusedException.class::cast)
              .toList();
      // Every origin judges a certificate's roles alike, so those that are down need not be heard.
      if (refusals.size() == lines.size()) {
        failAll(refusals.getFirst());
      } else if (problems.stream().allMatch(SocketFailures::isDistrust)) {
        failAll(unavailable());
      } else {
        refusals.stream()
            .filter(refusal -> refusal.status() == 401 || refusal.status() == 403)
            .findAny()
            .ifPresent(WriteSender.this::failAll);
      }
    }

    @Override
    public void changed() {
      dispatch();
    }
  }

  private void failAll(RuntimeException failure) {
    errands.forEach(errand -> errand.fail(failure));
  }

  private static UnavailableException stopped() {
    return new UnavailableException("stopped before an answer came", null);
  }

  private UnavailableException unavailable() {
    long now = System.nanoTime();
    return new UnavailableException(
        lines.stream()
            .map(line -> line.url + ": " + route.trouble(line, now))
            .collect(
                joining(
                    "; ", "no origin confirmed the write, which may or may not be saved (", ")")),
        lines.stream().map(route::cause).filter(Objects::nonNull).findAny().orElse(null));
  }
}
