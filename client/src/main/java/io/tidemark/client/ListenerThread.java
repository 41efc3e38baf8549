package io.tidemark.client;

import io.tidemark.core.Change;
import io.tidemark.net.Urgency;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries events from the table's writer to one {@link Listener}, through a bounded queue. */
final class ListenerThread {
  private static final Logger log = LoggerFactory.getLogger(ListenerThread.class);

  /** The queue's bound. An event weighs its changes' bytes, and at least this much a change. */
  private static final long MAX_WEIGHT = 64L << 20;

  private static final int MIN_WEIGHT = (int) (MAX_WEIGHT / 200_000);

  private static final long PAUSE_NANOS = 10_000_000;

  private record Event(Consumer<Listener> call, long weight) {}

  private static final Event GAP = new Event(Listener::onGap, 0);

  private final Queue<Event> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong weight = new AtomicLong();
  private final Listener listener;
  private final Thread thread;
  private volatile boolean dropping;
  private volatile boolean closed;
  private boolean gapDue;
  private boolean hasThrown;

  ListenerThread(Listener listener) {
    this.listener = listener;
    this.thread =
        Thread.ofPlatform()
            .name("tidemark-listener")
            .daemon()
            .unstarted(Urgency.LIVE.around(this::run));
    thread.start();
  }

  /** Called by one thread at a time. Never blocks. */
  void offer(Consumer<Listener> call, List<Change> changes) {
    if (dropping) {
      return;
    }
    if (weight.get() > MAX_WEIGHT) {
      gap();
      return;
    }
    long size = changes.isEmpty() ? MIN_WEIGHT : 0;
    for (Change change : changes) {
      size += Math.max(MIN_WEIGHT, change.size());
    }
    queue.add(new Event(call, size));
    weight.addAndGet(size);
    LockSupport.unpark(thread);
  }

  /** For a rare event, which no gap stands for. */
  void insist(Consumer<Listener> call) {
    queue.add(new Event(call, 0));
    LockSupport.unpark(thread);
  }

  /** Drops events until the listener has had those before, and then its gap. Takes no memory. */
  void gap() {
    dropping = true;
    LockSupport.unpark(thread);
  }

  private void run() {
    while (true) {
      // A listener may have set the flag. Closing sets it too, but only after its own.
      Thread.interrupted();
      if (closed) {
        queue.clear();
        return;
      }
      try {
        deliverNext();
      } catch (Throwable e) {
        gapDue = true;
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
  }

  private void deliverNext() {
    boolean dropped = dropping;
    Event event = gapDue ? GAP : queue.poll();
    gapDue = false;
    if (event != null) {
      deliver(event);
    } else if (dropped) {
      dropping = false;
      gapDue = true;
    } else {
      LockSupport.park(this);
    }
  }

  private void deliver(Event event) {
    try {
      event.call().accept(listener);
    } catch (Throwable e) {
      if (!hasThrown) {
        hasThrown = true;
        report(e);
      }
      // It is the host's other work that has cost the listener this event.
      if (e instanceof OutOfMemoryError lack) {
        throw lack;
      }
    } finally {
      weight.addAndGet(-event.weight());
    }
  }

  private static void report(Throwable thrown) {
    String message = "a listener threw; it stays registered, and later exceptions are not logged";
    try {
      log.warn(message, thrown);
    } catch (Throwable _) {
      // Printing an exception runs the host's code too.
      log.warn("{}: {}", message, thrown.getClass().getName());
    }
  }

  void close() {
    closed = true;
    thread.interrupt();
  }
}
