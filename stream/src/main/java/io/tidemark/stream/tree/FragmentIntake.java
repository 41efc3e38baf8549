package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Decoder;
import io.tidemark.stream.log.Assembly;
import io.tidemark.stream.log.Fragment;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins the fragments that one parent sends. The frame that follows the last delivers their batch.
 */
final class FragmentIntake {
  private final Consumer<Assembly> onUnfinished;
  private @Nullable Assembly assembly;
  private long beganNanos;

  FragmentIntake(Consumer<Assembly> onUnfinished) {
    this.onUnfinished = onUnfinished;
  }

  boolean isUnderWay() {
    return assembly != null;
  }

  /** When the first fragment came of the batch that is under way. */
  long beganNanos() {
    return beganNanos;
  }

  void add(Fragment fragment, long now) {
    if (assembly != null && fragment.offset() > 0) {
      assembly.add(fragment);
    } else {
      breakOff();
      assembly = new Assembly(fragment);
      beganNanos = now;
    }
  }

  /** The frame, with the batch that came before it if that is whole. */
  Down.Frame complete(Down.Frame frame) {
    if (assembly == null || !assembly.isWhole()) {
      breakOff();
      return frame;
    }
    Assembly whole = assembly;
    assembly = null;
    Decoder.require(frame.batches().isEmpty(), "other batches between fragments and their frame");
    Batch batch = whole.verified();
    return frame.with(List.of(batch));
  }

  /** No more will come of the batch that is under way. */
  void breakOff() {
    if (assembly != null && !assembly.isWhole()) {
      onUnfinished.accept(assembly);
    }
    assembly = null;
  }
}
