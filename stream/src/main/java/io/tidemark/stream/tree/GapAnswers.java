package io.tidemark.stream.tree;

import io.tidemark.stream.history.SpareLink;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * An origin's answers to subscribers that fetch what they have skipped. While any wait in line,
 * these get only what the stream leaves of the link. Otherwise the line would take as history all
 * that it was refused as frames.
 */
final class GapAnswers implements SpareLink {
  private static final int MAX_WAITING = 16;

  private record Answer(int bytes, Runnable send) {}

  private final Queue<Answer> waiting = new ArrayDeque<>();
  private final CatchUpRate rate = new CatchUpRate();
  private boolean scarce;

  void onLook(boolean anyInLine, boolean delayed, int tables, boolean raftMetQueue) {
    scarce = anyInLine;
    if (scarce) {
      rate.onLook(delayed, tables, raftMetQueue);
    }
    release();
    if (!scarce) {
      rate.restart();
    }
  }

  @Override
  public boolean isScarce() {
    return scarce;
  }

  @Override
  public boolean isCrowded() {
    return waiting.size() >= MAX_WAITING;
  }

  @Override
  public void whenFree(int bytes, Runnable send) {
    waiting.add(new Answer(bytes, send));
    release();
  }

  private void release() {
    while (!waiting.isEmpty() && !(scarce && rate.isSpent())) {
      Answer next = waiting.remove();
      rate.spend(next.bytes());
      next.send().run();
    }
  }
}
