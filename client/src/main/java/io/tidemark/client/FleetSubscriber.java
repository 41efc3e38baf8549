package io.tidemark.client;

import io.tidemark.client.http.KnownOrigins;
import io.tidemark.client.scan.ScanServer;
import io.tidemark.core.Failures;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.net.Address;
import io.tidemark.net.FileDisk;
import io.tidemark.net.FolderLock;
import io.tidemark.net.Shutdown;
import io.tidemark.net.SystemClock;
import io.tidemark.net.tls.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a host's tables share: its folder, its transport, and one thread for their supervisors. */
final class FleetSubscriber extends TableSet<HeldTable> {
  private static final Logger log = LoggerFactory.getLogger(FleetSubscriber.class);

  private static final Duration LOOK_WHILE_WELL = Duration.ofMillis(250);
  private static final Duration LOOK_WHILE_FAILED = Duration.ofMillis(25);

  record Options(
      KnownOrigins origins,
      List<String> relays,
      Path directory,
      @Nullable SharedFolder share,
      String name,
      String region,
      String zone,
      Address listen,
      @Nullable String advertise,
      String statusUrl,
      @Nullable Credentials credentials) {}

  private interface Chore {
    void run(TableFolders folders) throws IOException;
  }

  private final Options options;
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final List<Supervisor> supervisors = new ArrayList<>();
  private final SharedTransport transports;
  private final @Nullable ScanServer scans;

  /** Started beforehand, as a failure may leave no threads to be had. */
  private final Thread thread =
      Thread.ofPlatform().name("tidemark-supervisor").daemon().unstarted(this::supervise);

  private final ClaimsNote claims;
  private volatile boolean closed;
  private boolean tidied;

  FleetSubscriber(Options options, List<HeldTable.Options> tables) throws IOException {
    this.options = options;
    transports = new SharedTransport(options, tables.size() > 1, () -> LockSupport.unpark(thread));
    SharedFolder share = options.share();
    scans = share == null ? null : new ScanServer(share.path(), name -> table(name).scan());
    claims =
        new ClaimsNote(
            new FileDisk(options.directory()),
            tables.stream()
                .collect(
                    Collectors.toMap(HeldTable.Options::name, each -> each.settings().table())));
    // An interrupt would close the lock's file, which passes for a broken disk.
    boolean interrupted = Thread.interrupted();
    try {
      lock(options.directory());
      opened.push(claims::close);
      try {
        for (HeldTable.Options each : tables) {
          var table = new HeldTable(options, each, transports, opened);
          held.put(each.name().value(), table);
          supervisors.add(table.supervisor());
        }
      } finally {
        opened.push(this::leave);
      }
      if (scans != null) {
        opened.push(scans);
        scans.keepListening();
      }
      thread.start();
      tidy(TableFolders::deleteDropped);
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

  /** Outside its guarded steps it takes no heap, as there may be none. */
  private void supervise() {
    for (boolean well = true; !closed; ) {
      Thread.interrupted();
      LockSupport.parkNanos((well ? LOOK_WHILE_WELL : LOOK_WHILE_FAILED).toNanos());
      well = true;
      for (int i = 0; i < supervisors.size(); i++) {
        well &= supervisors.get(i).look();
      }
      try {
        tidyOnceConfirmed();
        claims.saveIfDue();
        if (scans != null) {
          scans.keepListening();
        }
        SystemClock.INSTANCE.lookForPause();
        listSharedTables();
      } catch (Throwable _) {
        // It is tried on the next look.
      }
    }
  }

  private void listSharedTables() throws IOException {
    SharedFolder share = options.share();
    if (share != null && (tidied || supervisors.stream().anyMatch(Supervisor::isDropped))) {
      share.promiseOnly(tables().stream().filter(name -> !table(name).isDropped()).toList());
    }
  }

  /** Not sooner, so that a start with a mistyped name deletes nothing. */
  private void tidyOnceConfirmed() {
    if (!tidied && supervisors.stream().allMatch(this::isConfirmed)) {
      tidy(folders -> folders.deleteAllBut(tables()));
      SharedFolder share = options.share();
      if (share != null) {
        tidy(_ -> giveUpOtherFiles(share));
      }
      tidied = true;
    }
  }

  /** The origins count a stopped agent for as long as its file can be read. */
  private void giveUpOtherFiles(SharedFolder share) throws IOException {
    var gone = new ArrayList<>(share.tables());
    share.deleteAllBut(tables());
    gone.removeAll(tables());
    gone.removeAll(share.tables());
    Farewell.sayOfDeleted(
        options,
        supervisors.getFirst(),
        gone.stream().filter(TableName::isValid).map(TableName::new).toList());
  }

  /** An unused default table alone is what a host holds whose list was forgotten. */
  private boolean isConfirmed(Supervisor table) {
    return table.isNameConfirmed()
        || (table.awaitsFirstPublish() && !tables().equals(List.of(TableName.DEFAULT.value())));
  }

  /** On a thread of its own, as the disk may hang. It ends before the folder's lock does. */
  private synchronized void tidy(Chore chore) {
    Runnable task =
        () -> {
          try {
            chore.run(new TableFolders(new FileDisk(options.directory())));
          } catch (IOException e) {
            log.warn(
                "could not delete the tables that this host no longer holds: {}", e.toString());
          }
        };
    if (!closed) {
      Thread tidying = Thread.ofPlatform().name("tidemark-tidy").daemon().start(task);
      opened.push(() -> tidying.join(Supervisor.LEAVE_TIME));
    }
  }

  /** It goes on serving, as the host's own hooks may still be finishing their bids. */
  private synchronized void leaveTheCountIfSignalled() {
    if (!closed && Shutdown.isBySignal()) {
      onAll(Supervisor::announceLeaving)
          .completeOnTimeout(null, Supervisor.LEAVE_TIME.toMillis(), TimeUnit.MILLISECONDS)
          .join();
      Farewell.say(options, unheard());
    }
  }

  /** Leaves the fleet if it can, and frees every table. */
  private void leave() throws Exception {
    supervisors.forEach(Supervisor::stop);
    List<Supervisor> unheard = unheard();
    try {
      onAll(Supervisor::leave).get(Supervisor.LEAVE_TIME.toMillis(), TimeUnit.MILLISECONDS);
    } finally {
      transports.close();
      supervisors.forEach(Supervisor::free);
      Farewell.say(options, unheard);
    }
  }

  private CompletableFuture<Void> onAll(Function<Supervisor, CompletableFuture<Void>> step) {
    return CompletableFuture.allOf(
        supervisors.stream().map(step).toArray(CompletableFuture<?>[]::new));
  }

  private List<Supervisor> unheard() {
    return supervisors.stream().filter(Supervisor::isUnheard).toList();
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
      opened.push(FolderLock.acquire(directory, Role.SUBSCRIBER));
    } catch (FolderLock.InUseException e) {
      throw e;
    } catch (IOException e) {
      log.warn("going on without a lock on {}: {}", directory, e.toString());
    }
  }

  /** The port is closed first. */
  synchronized void serve(HttpPort port) {
    opened.push(port);
    try {
      port.serve(this);
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    }
  }

  Supervisor supervisor() {
    return defaultTable().supervisor();
  }

  @Override
  public synchronized void close() {
    closed = true;
    LockSupport.unpark(thread);
    // On an interrupted thread it would neither leave the fleet nor free its tables.
    boolean interrupted = Thread.interrupted();
    Failures.closeAll(opened);
    restore(interrupted);
  }

  private static void restore(boolean interrupted) {
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
