package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Groups;
import io.tidemark.core.Selection;
import io.tidemark.stream.log.Excerpts;
import io.tidemark.stream.log.Window;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A parent's {@link Window} of whole batches, as a child that takes a selection gets it. */
final class SelectedWindow {
  private final Window window;
  private final Excerpts excerpts;

  /** Whether the last batch that was looked at had excerpts. Until then, children get it all. */
  private boolean cutting;

  SelectedWindow(Window window, Excerpts excerpts) {
    this.window = window;
    this.excerpts = excerpts;
  }

  /** The batch after a position; null if that is outside the window, or is still being cut. */
  @Nullable Batch next(long position, Selection wanted) {
    Batch whole = window.next(position);
    if (whole == null || wanted.isWhole()) {
      return whole;
    }
    CompletableFuture<Batch> cut = excerpts.of(whole, wanted);
    if (!cut.isDone() || cut.isCompletedExceptionally()) {
      // One that has rotted here goes as it is. The child refuses it, and takes another parent.
      return cut.isDone() ? whole : null;
    }
    cutting = !cut.resultNow().equals(whole);
    return cut.resultNow();
  }

  /** Runs the action once {@link #next} has no more to wait for, which may be at once. */
  void whenCut(long position, Selection wanted, Runnable action) {
    Batch whole = window.next(position);
    if (whole == null || wanted.isWhole()) {
      action.run();
    } else {
      excerpts.of(whole, wanted).whenComplete((_, _) -> action.run());
    }
  }

  /** As {@link Window#read}, up to the first that is still being cut. */
  List<Batch> read(long position, Selection wanted, int maxBytes) {
    if (wanted.isWhole()) {
      return window.read(position, Long.MAX_VALUE, maxBytes);
    }
    int wholeBytes = (int) Math.min(Excerpts.ON_LOOP_BYTES, ofWhole(maxBytes, wanted));
    List<Batch> cuts =
        excerpts.ofRecent(window.read(position, Long.MAX_VALUE, wholeBytes), wanted, maxBytes);
    Batch rotten = cuts.isEmpty() ? next(position, wanted) : null;
    return rotten == null ? cuts : List.of(rotten);
  }

  /** As {@link Window#bytesAfter}, roughly. */
  long bytesAfter(long position, Selection wanted) {
    long bytes = window.bytesAfter(position);
    return bytes == Long.MAX_VALUE || !cutting ? bytes : wanted.groups().shareOf(bytes);
  }

  /** As {@link Window#isFarBehind}. */
  boolean isFarBehind(long position, Selection wanted, long bytes) {
    return window.isFarBehind(position, ofWhole(bytes, wanted));
  }

  private long ofWhole(long bytes, Selection wanted) {
    return cutting ? bytes * Groups.COUNT / wanted.groups().size() : bytes;
  }
}
