package io.tidemark.cli;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Writes lines on a thread of its own, so that a reader that stops holds up nobody who logs. Lines
 * past a bound are dropped and counted. Safe on any thread.
 */
final class LogQueue {
  private final Consumer<String> out;
  private final int mostChars;

  /** The first is being written. */
  private final ArrayDeque<String> lines = new ArrayDeque<>();

  private int chars;
  private long dropped;

  private LogQueue(Consumer<String> out, int mostChars) {
    this.out = out;
    this.mostChars = mostChars;
  }

  static LogQueue start(Consumer<String> out, int mostChars) {
    var queue = new LogQueue(out, mostChars);
    Thread.ofPlatform().daemon().name("tidemark-log").start(queue::write);
    return queue;
  }

  synchronized void add(String line) {
    if (dropped > 0 || chars > mostChars) {
      dropped++;
    } else {
      enqueue(line);
    }
  }

  private void enqueue(String line) {
    lines.add(line);
    chars += line.length();
    notifyAll();
  }

  /** Waits until all is written, or for so long. */
  synchronized void flush(Duration limit) {
    long end = System.nanoTime() + limit.toNanos();
    try {
      for (long left = limit.toNanos();
          !lines.isEmpty() && left > 0;
          left = end - System.nanoTime()) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void write() {
    try {
      while (true) {
        out.accept(next());
        written();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized String next() throws InterruptedException {
    while (lines.isEmpty()) {
      wait();
    }
    return lines.element();
  }

  private synchronized void written() {
    chars -= lines.remove().length();
    if (lines.isEmpty() && dropped > 0) {
      enqueue(LogLines.dropped(dropped));
      dropped = 0;
    }
    notifyAll();
  }
}
