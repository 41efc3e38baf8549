package io.tidemark.stream.tree;

import io.tidemark.core.Node;
import io.tidemark.stream.tree.Situation.Trials;
import org.jspecify.annotations.Nullable;

/** One step that the {@link ParentChoice} of parents calls for. */
sealed interface ParentStep {
  /** Makes a connected parent the primary. One that it {@code overtook} gets a penalty. */
  record Follow(Node node, String reason, boolean overtook) implements ParentStep {}

  record Dial(Node node) implements ParentStep {}

  /**
   * Dials one more on trial, if need be in the place of another, which gets a penalty.
   *
   * @param count what {@link Trials#count} becomes
   */
  record Try(Node node, @Nullable Node replaced, int count) implements ParentStep {}

  /** Closes a connection that is dead, with a penalty. */
  record Drop(Node node) implements ParentStep {}

  /** Closes a connection that is not needed. */
  record Release(Node node) implements ParentStep {}
}
