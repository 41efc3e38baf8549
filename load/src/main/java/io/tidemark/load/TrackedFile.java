package io.tidemark.load;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A recorded file, and where its lines are now.
 *
 * @param file null unless it has the followed path or a rotated name
 * @param content null unless it is held open. It may be the original of a compressed file, to which
 *     a producer can still add lines
 */
record TrackedFile(FileOffset saved, @Nullable LogFile file, @Nullable OpenFile content) {
  /** With the size that the content has now. */
  static TrackedFile of(FileOffset saved, @Nullable LogFile file, @Nullable OpenFile content)
      throws IOException {
    return new TrackedFile(content == null ? saved : saved.withSize(content.size()), file, content);
  }

  /** A rotation may rename a file aside, and only then copy it to its rotated name. */
  boolean isNamelessOriginalOf(OpenFile copy) throws IOException {
    return file == null && content != null && !saved.copy() && content.startsWithAllOf(copy);
  }

  boolean isMissing() {
    return file == null && content == null;
  }
}
