package io.tidemark.load;

import org.jspecify.annotations.Nullable;

/**
 * Where a mark's lines are now.
 *
 * @param file null if they have no name in the folder
 * @param feed null if there is nothing to read
 */
record Spot(@Nullable FeedFile file, @Nullable OpenFeed feed) {
  static final Spot NOWHERE = new Spot(null, null);

  @Nullable FileId id() {
    return file == null ? null : file.id();
  }
}
