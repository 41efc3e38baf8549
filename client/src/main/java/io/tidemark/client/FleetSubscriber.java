package io.tidemark.client;

import static io.tidemark.client.Supervisor.LEAVE_TIME;

import io.tidemark.core.Change;
import io.tidemark.core.Cursors;
import io.tidemark.core.Failures;
import io.tidemark.core.Health;
import io.tidemark.core.io.Clock;
import io.tidemark.net.Address;
import io.tidemark.net.FolderLock;
import io.tidemark.net.Shutdown;
import io.tidemark.net.SystemClock;
import io.tidemark.net.tls.Credentials;
import io.tidemark.replica.ExactState;
import io.tidemark.replica.Observer;
import io.tidemark.replica.Subscription;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The host's side of a subscriber: its folder, listeners and review, around its {@link Supervisor}.
 */
final class FleetSubscriber extends TableSubscriber {
  private static final Logger log = LoggerFactory.getLogger(FleetSubscriber.class);

  /** No other origins can have taken over, and saved a write, this soon after a tick. */
  private static final Duration SAME_ORIGINS = Duration.ofMillis(500);

  record Options(
      List<String> origins,
      List<String> relays,
      Path directory,
      String name,
      String region,
      String zone,
      Address listen,
      @Nullable String advertise,
      String statusUrl,
      @Nullable Credentials credentials,
      Subscription.Settings settings) {}

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final List<ListenerThread> listeners = new ArrayList<>();
  private final @Nullable ReviewThreads reviews;
  private final Supervisor supervisor;
  private volatile boolean closed;

  FleetSubscriber(Options options, List<Listener> hearers, @Nullable Review review)
      throws IOException {
    reviews = review == null ? null : new ReviewThreads(review, SystemClock.INSTANCE);
    // An interrupt would close the lock's file, which passes for a broken disk.
    boolean interrupted = Thread.interrupted();
    try {
      if (reviews != null) {
        opened.push(reviews);
      }
      lock(options.directory());
      for (Listener hearer : hearers) {
        listeners.add(new ListenerThread(hearer));
        opened.push(listeners.getLast()::close);
      }
      supervisor = new Supervisor(options, new Events());
      opened.push(supervisor);
      supervisor.start();
      var hook = new Thread(this::leaveTheCountIfSignalled, "tidemark-leave");
      Runtime.getRuntime().addShutdownHook(hook);
      opened.push(() -> unhook(hook));
    } catch (IOException | RuntimeException | Error e) {
      close();
      throw e;
    } finally {
      restore(interrupted);
    }
  }

  /** It goes on serving, as the host's own hooks may still be finishing their bids. */
  private synchronized void leaveTheCountIfSignalled() {
    if (!closed && Shutdown.isBySignal()) {
      supervisor.announceLeaving();
    }
  }

  private static void unhook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The hooks are already running.
    }
  }

  /** A broken disk costs restarts their speed, and is no reason to keep the host from serving. */
  private void lock(Path directory) throws FolderLock.InUseException {
    try {
      opened.push(FolderLock.acquire(directory));
    } catch (FolderLock.InUseException e) {
      throw e;
    } catch (IOException e) {
      log.warn("going on without a lock on {}: {}", directory, e.toString());
    }
  }

  @Override
  Table table() {
    return supervisor.shown().table;
  }

  Supervisor supervisor() {
    return supervisor;
  }

  @Override
  Clock clock() {
    return SystemClock.INSTANCE;
  }

  @Override
  public boolean isReady() {
    return !closed && supervisor.isReady();
  }

  @Override
  boolean followedOriginsAt(long nanos) {
    return supervisor.shown().replica.provenAsOfNanos() >= nanos - SAME_ORIGINS.toNanos();
  }

  @Override
  public Scan scan() {
    return pinned().scan();
  }

  @Override
  public Capture capture() {
    ExactState state = pinned();
    Cursors cursors = state.cursors();
    boolean level = cursors != null && cursors.position() == state.scan().position();
    return new Capture(state.scan(), state.logId(), level ? cursors : null);
  }

  private ExactState pinned() {
    requireReady();
    Incarnation life = supervisor.shown();
    if (life.fuse.isBlown()) {
      if (life.transport.loopsHaveEnded()) {
        return life.captureStopped();
      }
      throw new NotReadyException("the table cannot be scanned: " + status().health().reason());
    }
    try {
      return life.replica.capture().orTimeout(LEAVE_TIME.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new NotReadyException("the table's writer does not answer");
    }
  }

  @Override
  public Status status() {
    return supervisor.status();
  }

  @Override
  boolean isClosed() {
    return closed;
  }

  @Override
  public synchronized void close() {
    closed = true;
    // On an interrupted thread it would neither leave the fleet nor free its table.
    boolean interrupted = Thread.interrupted();
    Failures.closeAll(opened);
    restore(interrupted);
  }

  private static void restore(boolean interrupted) {
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Takes the shown life's events off its loop. */
  private final class Events implements Supervisor.Audience {
    @Override
    public Observer observer(BooleanSupplier shown) {
      return new LifeEvents(shown);
    }

    @Override
    public void onStopped(Health health) {
      onHealth(health);
      listeners.forEach(ListenerThread::gap);
    }

    @Override
    public void onHealth(Health health) {
      tell(listener -> listener.onHealth(health), List.of());
    }

    @Override
    public void onResumed(Health health) {
      tell(listener -> listener.onSwitch(health.version(), health.position()), List.of());
      onHealth(health);
    }
  }

  private void tell(Consumer<Listener> call, List<Change> changes) {
    signal();
    listeners.forEach(listener -> listener.offer(call, changes));
  }

  private final class LifeEvents implements Observer {
    private final BooleanSupplier shown;

    LifeEvents(BooleanSupplier shown) {
      this.shown = shown;
    }

    @Override
    public void onApplied(long version, long position, List<Change> changes) {
      List<Change> shared = Collections.unmodifiableList(changes);
      tellIfShown(listener -> listener.onChanges(version, position, shared), changes);
    }

    @Override
    public void onSwitched(long version, long position) {
      tellIfShown(listener -> listener.onSwitch(version, position), List.of());
    }

    @Override
    public void onHealth(Health health) {
      tellIfShown(listener -> listener.onHealth(health), List.of());
    }

    private void tellIfShown(Consumer<Listener> call, List<Change> changes) {
      if (shown.getAsBoolean()) {
        tell(call, changes);
      }
    }

    @Override
    public boolean reviews() {
      return reviews != null;
    }

    @Override
    public CompletableFuture<Optional<String>> review(TableView staged) {
      return reviews == null ? Observer.NONE.review(staged) : reviews.verdict(staged);
    }
  }
}
