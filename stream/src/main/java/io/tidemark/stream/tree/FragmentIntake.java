package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.io.Env;
import io.tidemark.stream.log.Assembly;
import io.tidemark.stream.log.Fragment;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins the fragments that one parent sends. The frame that follows the last delivers their batch.
 * One for which the heap has no room is passed over, and fetched as history when there is.
 */
final class FragmentIntake {
  private final Env env;
  private final Selection needed;
  private final Consumer<Assembly> onUnfinished;
  private @Nullable Assembly assembly;
  private long beganNanos;

  /** The last that came of a batch which is being passed over. */
  private @Nullable Fragment skipped;

  FragmentIntake(Env env, Selection needed, Consumer<Assembly> onUnfinished) {
    this.needed = needed;
    this.env = env;
    this.onUnfinished = onUnfinished;
  }

  boolean isUnderWay() {
    return assembly != null || skipped != null;
  }

  /** When the first fragment came of the batch that is under way. */
  long beganNanos() {
    return beganNanos;
  }

  void add(Fragment fragment, long now) {
    if (assembly != null && fragment.offset() > 0) {
      assembly.add(fragment);
      env.loop().logRoom().keep(fragment.length(), now);
    } else if (skipped != null && fragment.offset() > 0) {
      skipped = fragment;
    } else {
      breakOff();
      beganNanos = now;
      if (env.loop().logRoom().takeIfFree(fragment.length(), now)) {
        assembly = new Assembly(fragment);
      } else {
        skipped = fragment;
      }
    }
  }

  /** The way past a batch that has just been passed over, if any. */
  Down.@Nullable Jump jump() {
    return skipped == null || skipped.end() < skipped.length()
        ? null
        : new Down.Jump(skipped.piece().through(), skipped.piece().chain());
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
    Batch batch = whole.verified(needed);
    return frame.with(List.of(batch));
  }

  /** No more will come of the batch that is under way. */
  void breakOff() {
    if (assembly != null && !assembly.isWhole()) {
      onUnfinished.accept(assembly);
    }
    assembly = null;
    skipped = null;
  }
}
