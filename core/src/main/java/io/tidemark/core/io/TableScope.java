package io.tidemark.core.io;

import io.tidemark.core.TableName;
import io.tidemark.core.fleet.Validity;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One table's share of a node: its loops, its tasks and its links, which all end together. Safe on
 * any thread.
 */
public final class TableScope {
  private static final ThreadLocal<TableName> CURRENT =
      ThreadLocal.withInitial(() -> TableName.DEFAULT);

  private final TableName name;
  private final Map<Plane, SharedPlane> planes;
  private final Map<Turn.Work, Turns> turns;
  private final LogRoom.Share logRoom;
  private final Function<Env, Loop> newLoop;
  private final Consumer<TableScope> onClose;
  private final Map<Plane, Listener> listeners = new ConcurrentHashMap<>();
  private final Set<TableLink> links = new LinkedHashSet<>();

  /** The tasks that are running, and one more until it is closed. */
  private final AtomicInteger running = new AtomicInteger(1);

  private final AtomicInteger onLoops = new AtomicInteger();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Idleness idleness = new Idleness();
  private final LongTimers timers = new LongTimers();
  private volatile @Nullable UUID logId;
  private volatile @Nullable Consumer<Throwable> onFailure;
  private final List<GuardedNetwork> guarded = new CopyOnWriteArrayList<>();
  private final Set<Disk.File> files = ConcurrentHashMap.newKeySet();

  /** Who takes a plane's incoming links, and on which loop. */
  record Listener(Loop loop, Function<Link, Link.Receiver> acceptor) {}

  TableScope(
      TableName name,
      Map<Plane, SharedPlane> planes,
      Map<Turn.Work, Turns> turns,
      LogRoom.Share logRoom,
      Function<Env, Loop> newLoop,
      Consumer<TableScope> onClose) {
    this.name = name;
    this.planes = planes;
    this.turns = turns;
    this.logRoom = logRoom;
    this.newLoop = newLoop;
    this.onClose = onClose;
  }

  /** That of the default table, which has the node's own worlds and ends only with the node. */
  public static TableScope ofDefault() {
    return new TableScope(
        TableName.DEFAULT, Map.of(), Map.of(), LogRoom.unshared(), Env::loop, _ -> {});
  }

  /** For logs: the table whose task this thread is running, or else the default one. */
  public static TableName current() {
    return CURRENT.get();
  }

  /**
   * Has an exception in one of its tasks close this scope, and leave the node's other tables alone.
   * An {@link Error} is still the node's. Call it before {@link #env}.
   */
  public void failAlone(Consumer<Throwable> handler) {
    onFailure = handler;
  }

  /** Whether it is closed, and none of its loops is at a task. Workers may still be. */
  public boolean loopsHaveEnded() {
    return closed.get() && onLoops.get() == 0;
  }

  public TableName name() {
    return name;
  }

  /**
   * A world for this table with a new loop, and with the clock and workers of one of the node's.
   */
  public Env env(Env like) {
    if (name.isDefault() && onFailure == null) {
      return like;
    }
    var loop = new ScopedLoop(like.clock(), newLoop.apply(like));
    return new Env(
        like.clock(),
        loop,
        task -> like.workers().execute(scoped(task)),
        task -> like.computers().execute(scoped(task)),
        name.isDefault() ? guard(like) : new ScopedNetwork(loop, like.network()),
        name.isDefault() ? like.random() : plane(Plane.STREAM).newRandom());
  }

  /** The table's folder in the node's. A named table's open files are closed with the scope. */
  public Disk folderIn(Disk node) {
    return name.isDefault() ? node : own(name.folderIn(node));
  }

  /** The same folder, whose open files are closed with the scope. */
  public Disk own(Disk folder) {
    return new TrackedDisk(folder, files);
  }

  private Network guard(Env node) {
    var network = new GuardedNetwork(node, task -> looped(task).run());
    guarded.add(network);
    return network;
  }

  /** Ends its links. No task starts after this, and the future completes once none is running. */
  public CompletableFuture<Void> close() {
    if (closed.compareAndSet(false, true)) {
      onClose.accept(this);
      failLinks("the peer no longer serves the table " + name);
      guarded.forEach(GuardedNetwork::close);
      timers.close();
      leaveTurns();
      leave();
    }
    return ended;
  }

  private Runnable scoped(Runnable task) {
    return () -> {
      running.incrementAndGet();
      try {
        if (!closed.get()) {
          CURRENT.set(name);
          task.run();
        }
      } catch (RuntimeException e) {
        Consumer<Throwable> handler = onFailure;
        if (handler == null) {
          throw e;
        }
        handler.accept(e);
        var _ = close();
      } finally {
        CURRENT.set(TableName.DEFAULT);
        if (closed.get()) {
          leaveTurns(); // The task may have taken one meanwhile.
        }
        leave();
      }
    };
  }

  private Runnable looped(Runnable task) {
    Runnable scoped = scoped(task);
    return onFailure == null
        ? scoped
        : () -> {
          onLoops.incrementAndGet();
          try {
            scoped.run();
          } finally {
            onLoops.decrementAndGet();
          }
        };
  }

  private void leaveTurns() {
    turns
        .values()
        .forEach(queue ->
            queue.leave(turn -> turn.loop() instanceof ScopedLoop loop && equals(loop.scope())));
  }

  private void leave() {
    if (running.decrementAndGet() == 0) {
      try {
        files.forEach(this::closeFile);
      } finally {
        ended.complete(null);
      }
    }
  }

  private void closeFile(Disk.File file) {
    try {
      file.close();
    } catch (IOException _) {
      // Nothing relies on what it had not synced.
    }
    files.remove(file);
  }

  /** The log that the table belongs to; null until it has learned that. */
  @Nullable UUID logId() {
    return logId;
  }

  @Nullable Listener listener(Plane plane) {
    return listeners.get(plane);
  }

  /** False if the scope has closed, or joined another log than the link's. */
  synchronized boolean adopt(TableLink link) {
    idleness.stir();
    return !closed.get() && Objects.equals(logId, link.logId()) && links.add(link);
  }

  synchronized void forget(TableLink link) {
    links.remove(link);
  }

  private synchronized void failLinks(String reason) {
    List.copyOf(links).forEach(link -> link.fail(reason));
  }

  private synchronized void join(UUID id) {
    if (!id.equals(logId)) {
      logId = id;
      failLinks("the table has joined a log since the link opened");
    }
  }

  private SharedPlane plane(Plane plane) {
    return Objects.requireNonNull(planes.get(plane), "this plane is the whole node's");
  }

  private final class ScopedLoop implements Loop {
    private final Clock clock;
    private final Loop loop;

    ScopedLoop(Clock clock, Loop loop) {
      this.clock = clock;
      this.loop = loop;
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(looped(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return timers.schedule(loop, delay, looped(task));
    }

    @Override
    public void executeLast(Runnable task) {
      loop.executeLast(task);
    }

    @Override
    public void onBeat(Duration period, Runnable task) {
      if (LongTimers.isLong(period)) {
        schedule(period, task);
      } else {
        loop.onBeat(period, looped(task));
      }
    }

    TableScope scope() {
      return TableScope.this;
    }

    @Override
    public @Nullable Turns turns(Turn.Work work) {
      return turns.get(work);
    }

    @Override
    public @Nullable SlotClock slotClock() {
      return name.isDefault() ? null : plane(Plane.STREAM).slotClock;
    }

    @Override
    public LogRoom.Share logRoom() {
      return logRoom;
    }

    @Override
    public Timer afterInput(Runnable task) {
      return loop.afterInput(looped(task));
    }

    @Override
    public void routinely(Duration usually, Duration whenIdle, Runnable task) {
      idleness.schedule(clock, this, usually, whenIdle, task);
    }

    @Override
    public void stir() {
      idleness.stir();
    }

    @Override
    public void sawError(Error error) {
      loop.sawError(error);
    }
  }

  private final class ScopedNetwork implements Network {
    private final Loop loop;
    private final Network node;

    ScopedNetwork(Loop loop, Network node) {
      this.loop = loop;
      this.node = node;
    }

    @Override
    public Link connect(String address, Plane plane, Link.Receiver receiver) {
      return connect(address, plane, Priority.USUAL, receiver);
    }

    @Override
    public Link connect(String address, Plane plane, Priority priority, Link.Receiver receiver) {
      return plane(plane).connect(TableScope.this, loop, address, priority, receiver);
    }

    @Override
    public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
      listeners.put(plane, new Listener(loop, acceptor));
    }

    @Override
    public int openFileLimit() {
      return node.openFileLimit();
    }

    @Override
    public void belongTo(UUID id) {
      join(id);
    }

    @Override
    public @Nullable Validity certificate() {
      return node.certificate();
    }

    @Override
    public @Nullable String credentialsProblem() {
      return node.credentialsProblem();
    }
  }
}
