package io.tidemark.stream.tree;

import io.tidemark.core.io.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The subscribers that are catching up on the live stream. They get a frame each in turn, and the
 * loop does its other work after every megabyte. A crowd may lack gigabytes in all, and were each
 * sent what it has room for, rounds and newcomers would wait for seconds behind that.
 */
final class CatchUpQueue {
  private static final long TURN_BYTES = 1 << 20;

  private final Loop loop;
  private final Frames frames;
  private final SequencedSet<Child> waiting = new LinkedHashSet<>();
  private boolean due;

  CatchUpQueue(Loop loop, Frames frames) {
    this.loop = loop;
    this.frames = frames;
  }

  /** One that is waiting already keeps its place. */
  void add(Child child) {
    waiting.add(child);
    wake();
  }

  void remove(Child child) {
    waiting.remove(child);
  }

  private void wake() {
    if (!due && !waiting.isEmpty()) {
      due = true;
      loop.execute(this::takeTurn);
    }
  }

  /** A child with no room leaves the line, and is added again once it has read what it has. */
  private void takeTurn() {
    long bytes = 0;
    while (bytes < TURN_BYTES && !waiting.isEmpty()) {
      Child child = waiting.removeFirst();
      if (child.hasRoom()) {
        long before = child.sentBytes;
        if (frames.sendNext(child)) {
          waiting.add(child);
        }
        bytes += child.sentBytes - before;
      }
    }
    frames.endRound();
    due = false;
    wake();
  }
}
