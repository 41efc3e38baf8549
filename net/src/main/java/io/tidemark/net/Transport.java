package io.tidemark.net;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Limits;
import io.tidemark.core.TableName;
import io.tidemark.core.fleet.Validity;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import io.tidemark.core.io.SharedEnvs;
import io.tidemark.core.io.TableScope;
import io.tidemark.net.tls.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's loops, workers and one listening port, shared by all planes. Safe on any thread. */
public final class Transport implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 20_000;
  private static final int IDLE_WORKER_SECONDS = 5;

  /**
   * For what callers are sending, and what they have yet to read. The largest write always fits.
   */
  private static final long CALLERS_BYTES =
      Math.max(HeapShare.bufferBytes(), 2L * Limits.BATCH_BYTES);

  private final @Nullable Credentials credentials;
  private final Urgency bulk;
  private final Consumer<Throwable> onFailure;
  private final @Nullable Fuse fuse;
  private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();
  private final List<ForkJoinPool> pools = new CopyOnWriteArrayList<>();
  private final ClusterIdentity membership = new ClusterIdentity();
  private final Acceptor acceptor;
  private final Env streamEnv;
  private final Env bulkEnv;
  private final @Nullable Channel listener;
  private final String address;
  private final List<LoopPool> loopPools = new CopyOnWriteArrayList<>();
  private @Nullable SharedEnvs shared;

  /** Opens a table's share of the node. */
  public interface Tables {
    TableScope open(TableName table);
  }

  /** For a server. */
  public Transport(
      @Nullable Address listen, @Nullable Credentials credentials, Consumer<Throwable> onFailure)
      throws IOException {
    this(listen, credentials, Urgency.BULK, onFailure);
  }

  /** For a library. Whatever is thrown on one of its threads blows the fuse. */
  public Transport(Address listen, @Nullable Credentials credentials, Fuse fuse)
      throws IOException {
    this(listen, credentials, Urgency.LIVE, fuse::blow, fuse);
  }

  /**
   * Starts to listen. The caller has judged the address with {@link Address#requireSafeToListen}.
   *
   * @param listen null for a node that only calls others
   * @param credentials null for plain connections
   * @param bulk how the bulk loop and all workers give way
   * @param onFailure is given whatever a task or a receiver throws, which is a broken invariant.
   *     The loops run on: a server exits here
   */
  public Transport(
      @Nullable Address listen,
      @Nullable Credentials credentials,
      Urgency bulk,
      Consumer<Throwable> onFailure)
      throws IOException {
    this(listen, credentials, bulk, onFailure, null);
  }

  private Transport(
      @Nullable Address listen,
      @Nullable Credentials credentials,
      Urgency bulk,
      Consumer<Throwable> onFailure,
      @Nullable Fuse fuse)
      throws IOException {
    this.fuse = fuse;
    this.credentials = credentials;
    this.bulk = bulk;
    this.onFailure = onFailure;
    this.acceptor = new Acceptor(credentials, membership, new MemoryBudget(CALLERS_BYTES));
    try {
      this.streamEnv = newEnv("stream");
      this.bulkEnv = newEnv("bulk", bulk, bulk);
      if (listen == null) {
        this.listener = null;
        this.address = "";
        return;
      }
      // Strangers knock on another loop than the stream's, where they cannot delay it. One that
      // gives way would leave children waiting at a busy parent's door until they gave up.
      if (bulk != Urgency.LIVE) {
        loops.add(new NettyLoop("accept", Urgency.LIVE, onFailure, fuse));
      }
      this.listener =
          Sockets.listen(listen, loops.getLast().thread(), MAX_CONNECTIONS, acceptor::accepted);
    } catch (IOException | RuntimeException | Error e) {
      loops.forEach(NettyLoop::close);
      throw e;
    }
    this.address = listen.withPort(Sockets.port(listener)).toString();
  }

  public Env streamEnv() {
    return streamEnv;
  }

  public Env bulkEnv() {
    return bulkEnv;
  }

  /** The first table that is not the default one starts a thread, so a worker must not open it. */
  public Tables tables() {
    return table -> table.isDefault() ? TableScope.ofDefault() : shared().open(table);
  }

  /** The default table's loops may be long at a task, so the others' connections have their own. */
  private synchronized SharedEnvs shared() {
    if (shared == null) {
      Env env = newEnv("shared");
      var keeper = (NettyLoop) env.loop();
      var timers = new SharedTimers(keeper);
      var urgent = new LoopPool(keeper, timers, Urgency.LIVE.threads("tidemark-table-"));
      var slow =
          bulk == Urgency.LIVE
              ? urgent
              : new LoopPool(keeper, timers, bulk.threads("tidemark-table-bulk-"));
      loopPools.addAll(List.of(urgent, slow));
      shared =
          new SharedEnvs(
              env, bulkEnv, like -> (like.loop().equals(bulkEnv.loop()) ? slow : urgent).newLoop());
    }
    return shared;
  }

  /**
   * Another loop, with workers of its own, so that one loop's work never queues behind another's.
   */
  public Env newEnv(String name) {
    return newEnv(name, Urgency.LIVE, bulk);
  }

  /** The same, with workers that give way to nothing, as a write waits for them. */
  public Env newUrgentEnv(String name) {
    return newEnv(name, Urgency.LIVE, Urgency.LIVE);
  }

  private Env newEnv(String name, Urgency urgency, Urgency ofWorkers) {
    var loop = new NettyLoop(name, urgency, onFailure, fuse);
    loops.add(loop);
    // Look-ups and handshakes are as urgent as their loop, and never wait behind a disk.
    Executor helpers = workers(name + "-connect", 4, urgency);
    var dialer = new Dialer(loop, credentials, helpers, membership);
    var turnstile = new Turnstile(SystemClock.INSTANCE, loop, helpers);
    int threads = Math.max(4, Runtime.getRuntime().availableProcessors());
    Executor workers = workers(name, threads, ofWorkers);
    Executor computers = workers(name + "-compute", threads, ofWorkers);
    var network =
        new Network() {
          @Override
          public Link connect(String remote, Plane plane, Link.Receiver receiver) {
            return connect(remote, plane, Priority.USUAL, receiver);
          }

          @Override
          public Link connect(
              String remote, Plane plane, Priority priority, Link.Receiver receiver) {
            return dialer.connect(remote, plane, priority, receiver);
          }

          @Override
          public void listen(Plane plane, Function<Link, Link.Receiver> accept) {
            acceptor.serve(plane, loop, helpers, turnstile, accept);
          }

          @Override
          public int openFileLimit() {
            return OpenFileLimit.VALUE;
          }

          @Override
          public void belongTo(UUID logId) {
            membership.join(logId);
          }

          @Override
          public @Nullable Validity certificate() {
            return credentials == null ? null : credentials.validity(workers);
          }

          @Override
          public @Nullable String credentialsProblem() {
            return credentials == null ? null : credentials.problem();
          }
        };
    // Unlike the default seed, this differs between processes that start in the same instant.
    var random = new SplittableRandom(UUID.randomUUID().getLeastSignificantBits());
    return new Env(SystemClock.INSTANCE, loop, workers, computers, network, random);
  }

  /** The address that is listened on, with its real port; empty if none. */
  public String address() {
    return address;
  }

  /** This kind of pool starts a thread only when all of its others are busy. */
  private Executor workers(String name, int threads, Urgency urgency) {
    var pool =
        new ForkJoinPool(
            threads,
            owner -> {
              var thread =
                  new ForkJoinWorkerThread(owner) {
                    @Override
                    @SuppressWarnings("DoNotCall") // This is the thread itself.
                    public void run() {
                      urgency.around(super::run).run();
                    }
                  };
              thread.setName("tidemark-" + name + "-worker");
              return thread;
            },
            (_, failure) -> onFailure.accept(failure),
            true,
            0,
            Short.MAX_VALUE,
            1,
            null,
            IDLE_WORKER_SECONDS,
            TimeUnit.SECONDS);
    pools.add(pool);
    return task -> {
      try {
        pool.execute(fuse == null ? task : () -> runUnlessBlown(task, fuse));
      } catch (RejectedExecutionException e) {
        if (!pool.isShutdown()) {
          throw e;
        }
      } catch (Error e) {
        if (fuse != null) {
          fuse.blow(e);
        }
        throw e;
      }
    };
  }

  /**
   * The pool would tell of a failure only once the thread had ended, and only with heap to spare.
   */
  private static void runUnlessBlown(Runnable task, Fuse fuse) {
    try {
      if (!fuse.isBlown()) {
        task.run();
      }
    } catch (Throwable e) {
      fuse.blow(e);
    }
  }

  /** Whether its loops have ended, some time after {@link #close}. */
  public boolean loopsHaveEnded() {
    return loops.stream().allMatch(NettyLoop::hasEnded)
        && loopPools.stream().allMatch(LoopPool::isStill);
  }

  /** Whether its workers have ended too, so that nothing of it touches the disk any more. */
  public boolean hasEnded() {
    return loopsHaveEnded() && pools.stream().allMatch(ForkJoinPool::isTerminated);
  }

  /** Runs the tasks already queued, closes every link, and waits briefly for the workers. */
  @Override
  public void close() {
    if (listener != null && listener.isOpen() && !loopsHaveEnded()) {
      listener.close();
    }
    loops.forEach(NettyLoop::close);
    loopPools.forEach(LoopPool::close);
    pools.forEach(ForkJoinPool::shutdown);
    try {
      if (listener instanceof UnixChannel socket && loopsHaveEnded()) {
        // Netty tries only once, and keeps the port if it had no heap just then.
        socket.fd().close();
      }
      for (ForkJoinPool pool : pools) {
        pool.awaitTermination(3, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
