package io.tidemark.client;

import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Change;
import io.tidemark.core.Cursors;
import io.tidemark.core.Failures;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Clock;
import io.tidemark.net.Address;
import io.tidemark.net.FileDisk;
import io.tidemark.net.FolderLock;
import io.tidemark.net.Shutdown;
import io.tidemark.net.SystemClock;
import io.tidemark.net.Transport;
import io.tidemark.net.Urgency;
import io.tidemark.net.tls.Credentials;
import io.tidemark.replica.ExactState;
import io.tidemark.replica.Observer;
import io.tidemark.replica.Replica;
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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Subscription} on real sockets and a real disk. */
final class FleetSubscriber extends TableSubscriber {
  private static final Logger log = LoggerFactory.getLogger(FleetSubscriber.class);
  private static final Duration LEAVE_TIME = Duration.ofSeconds(5);

  /** No other origins can have taken over, and saved a write, this soon after a tick. */
  private static final Duration SAME_ORIGINS = Duration.ofMillis(500);

  record Options(
      List<String> origins,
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
  private final Node self;
  private final @Nullable ReviewThreads reviews;
  private final Subscription subscription;
  private final Replica replica;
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
      var directory = new HttpDirectory(options.origins(), options.credentials());
      var transport =
          new Transport(
              options.listen(),
              options.credentials(),
              Urgency.LIVE,
              failure -> log.error("internal error", failure));
      opened.push(transport);
      String address =
          Address.parse(transport.address()).advertised(options.advertise()).toString();
      self =
          new Node(
              options.name(),
              Role.SUBSCRIBER,
              options.region(),
              options.zone(),
              address,
              options.statusUrl());
      subscription =
          new Subscription(
              transport.streamEnv(),
              transport.bulkEnv(),
              new FileDisk(options.directory()),
              self,
              directory,
              options.settings(),
              new Events());
      replica = subscription.replica();
      opened.push(() -> subscription.leave().get(LEAVE_TIME.toMillis(), TimeUnit.MILLISECONDS));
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
      subscription
          .announceLeaving()
          .completeOnTimeout(null, LEAVE_TIME.toMillis(), TimeUnit.MILLISECONDS)
          .join();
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
    return replica.table();
  }

  @Override
  Clock clock() {
    return SystemClock.INSTANCE;
  }

  @Override
  public boolean isReady() {
    return !closed && replica.ready();
  }

  @Override
  boolean followedOriginsAt(long nanos) {
    return replica.provenAsOfNanos() >= nanos - SAME_ORIGINS.toNanos();
  }

  @Override
  public Scan scan() {
    return pinned(replica::scan);
  }

  @Override
  public Capture capture() {
    ExactState state = pinned(replica::capture);
    Cursors cursors = state.cursors();
    boolean level = cursors != null && cursors.position() == state.scan().position();
    return new Capture(state.scan(), state.logId(), level ? cursors : null);
  }

  private <T> T pinned(Supplier<CompletableFuture<T>> pin) {
    requireReady();
    try {
      return pin.get().orTimeout(LEAVE_TIME.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new NotReadyException("the table's writer does not answer");
    }
  }

  @Override
  public Status status() {
    Replica.Counts counts = replica.counts();
    var bulk = subscription.bulk();
    return new Status(
        self,
        isReady(),
        subscription.health(),
        replica.upstream(),
        counts.snapshotLoads(),
        counts.repairs(),
        counts.anomalies(),
        replica.rows(),
        counts.rowBytes(),
        counts.memoryBytes(),
        bulk.bytesSent(),
        bulk.bytesReceived(),
        bulk.bytesReceived(Role.SUBSCRIBER));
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

  /** Takes the replica's events off its loop. */
  private final class Events implements Observer {
    @Override
    public void onApplied(long version, long position, List<Change> changes) {
      List<Change> shared = Collections.unmodifiableList(changes);
      tell(listener -> listener.onChanges(version, position, shared), changes);
    }

    @Override
    public void onSwitched(long version, long position) {
      tell(listener -> listener.onSwitch(version, position), List.of());
    }

    @Override
    public void onHealth(Health health) {
      tell(listener -> listener.onHealth(health), List.of());
    }

    private void tell(Consumer<Listener> call, List<Change> changes) {
      signal();
      listeners.forEach(listener -> listener.offer(call, changes));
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
