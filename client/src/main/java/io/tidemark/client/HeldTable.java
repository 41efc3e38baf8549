package io.tidemark.client;

import static io.tidemark.client.Supervisor.LEAVE_TIME;

import io.tidemark.client.watch.WatchSource;
import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Clock;
import io.tidemark.core.source.Cursors;
import io.tidemark.net.SystemClock;
import io.tidemark.replica.ExactState;
import io.tidemark.replica.Observer;
import io.tidemark.replica.Subscription;
import io.tidemark.store.AttachedTable;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One table of a {@link FleetSubscriber}: its listeners and review, around its {@link Supervisor}.
 */
final class HeldTable extends StoreSubscriber {

  record Options(
      TableName name,
      Slice slice,
      Subscription.Settings settings,
      List<Listener> listeners,
      @Nullable Review review) {}

  private final TableName name;
  private final Slice slice;
  private final Duration drainNotice;
  private final AtomicBoolean toldOfDrain = new AtomicBoolean();
  private final List<ListenerThread> listeners = new ArrayList<>();
  private final @Nullable ReviewThreads reviews;
  private final Supervisor supervisor;

  /**
   * @param opened takes what is to be closed with the host
   */
  HeldTable(
      FleetSubscriber.Options host,
      Options options,
      SharedTransport transports,
      Deque<AutoCloseable> opened)
      throws IOException {
    name = options.name();
    slice = options.slice();
    drainNotice = options.settings().replica().drainNotice();
    reviews =
        options.review() == null ? null : new ReviewThreads(options.review(), SystemClock.INSTANCE);
    if (reviews != null) {
      opened.push(reviews);
    }
    for (Listener hearer : options.listeners()) {
      listeners.add(new ListenerThread(hearer));
      opened.push(listeners.getLast()::close);
    }
    supervisor = new Supervisor(host, options, transports, new Events());
  }

  @Override
  TableName name() {
    return name;
  }

  @Override
  Table store() {
    return supervisor.shown().table;
  }

  @Override
  WatchSource.@Nullable Written written() {
    Incarnation life = supervisor.shown();
    return life.isReady() && life.handedOver() == null
        ? new WatchSource.Written(life.table, life.loop)
        : null;
  }

  @Override
  @Nullable AttachedTable handedOver() {
    return supervisor.shown().handedOver();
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
    return answersReads() && !supervisor.shown().replica.draining();
  }

  @Override
  boolean answersReads() {
    return !isClosed() && supervisor.isReady();
  }

  @Override
  boolean followedOriginsAt(long nanos) {
    return supervisor.shown().subscription.followedOriginsAtNanos() >= nanos;
  }

  @Override
  public Scan scan() {
    // A view that is opened later has a time no earlier than the scan's last change.
    return withoutExpired(pinned().scan(), this::time);
  }

  private static Scan withoutExpired(Scan scan, LongSupplier seconds) {
    try {
      return scan.hideExpiredBy(seconds.getAsLong());
    } catch (RuntimeException e) {
      scan.close();
      throw e;
    }
  }

  @Override
  public Capture capture() {
    if (!slice.isWhole()) {
      throw NotHeldException.beyond(name.value(), slice);
    }
    ExactState state = pinned();
    Cursors cursors = state.cursors();
    boolean level = cursors != null && cursors.position() == state.scan().position();
    // A backup goes by its position's time, so that later changes can be applied to it.
    Scan scan =
        withoutExpired(state.scan(), () -> cursors == null || !level ? time() : cursors.time());
    return new Capture(scan, state.logId(), level ? cursors : null);
  }

  private long time() {
    try (View view = view()) {
      return view.time();
    }
  }

  private ExactState pinned() {
    requireReady();
    Incarnation life = supervisor.shown();
    if (life.fuse.isBlown()) {
      if (life.loopsHaveEnded()) {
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
    return supervisor.isClosed();
  }

  @Override
  public boolean isDropped() {
    return supervisor.isDropped();
  }

  @Override
  public void close() {}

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
    public void onDropped() {
      signal();
      listeners.forEach(listener -> listener.insist(Listener::onDropped));
      tellOfDrain(false);
    }

    @Override
    public void onResumed(Health health) {
      tell(listener -> listener.onSwitch(health.version(), health.position()), List.of());
      onHealth(health);
      tellOfDrain(false);
    }
  }

  /** No gap stands for these. */
  private void tellOfDrain(boolean draining) {
    if (toldOfDrain.getAndSet(draining) != draining) {
      signal();
      Consumer<Listener> call =
          draining ? listener -> listener.onDrain(drainNotice) : Listener::onDrainEnded;
      listeners.forEach(listener -> listener.insist(call));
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

    @Override
    public void onDraining(boolean draining) {
      if (shown.getAsBoolean()) {
        tellOfDrain(draining);
      }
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
