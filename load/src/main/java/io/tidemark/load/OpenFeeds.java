package io.tidemark.load;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The files that a follower holds open, each once. */
final class OpenFeeds implements Closeable {
  private final Folder folder;
  private final Map<FileId, OpenFeed> open = new HashMap<>();

  OpenFeeds(Folder folder) {
    this.folder = folder;
  }

  /** Throws {@link NoSuchFileException} if its name has passed to another since it was listed. */
  OpenFeed of(FeedFile file) throws IOException, Doubt {
    OpenFeed feed = open.get(file.id());
    if (feed != null) {
      return feed;
    } else if (!file.isReadable()) {
      throw new Doubt(
          "%s may hold lines that are not saved, but is compressed: unpack it if so, and otherwise move it away"
              .formatted(file));
    }
    feed = OpenFeed.open(file);
    FeedFile now = folder.describe(file.path());
    if (now == null || !now.id().mayBe(file.id())) {
      feed.close();
      throw new NoSuchFileException(file.toString());
    }
    open.put(file.id(), feed);
    return feed;
  }

  /** Null unless it is open. It may have no name any more. */
  @Nullable OpenFeed held(FileId id) {
    return open.get(id);
  }

  /**
   * From now on a file is read in place of its compressed copy. That spares the unpacking, and a
   * producer that has not closed it may still add lines.
   */
  void standIn(OpenFeed original, FileId copy) throws IOException {
    if (!original.equals(open.get(copy))) {
      open.values().remove(original);
      OpenFeed replaced = open.put(copy, original);
      if (replaced != null) {
        replaced.close();
      }
    }
  }

  void keepOnly(Collection<FileId> ids) throws IOException {
    for (FileId id : List.copyOf(open.keySet())) {
      if (!ids.contains(id)) {
        Objects.requireNonNull(open.remove(id)).close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    keepOnly(Set.of());
  }
}
