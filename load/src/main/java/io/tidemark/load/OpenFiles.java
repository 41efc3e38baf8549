package io.tidemark.load;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The files that a follower holds open, each once. */
final class OpenFiles implements Closeable {
  /** What was unpacked of a compressed file is out of date once that is written to. */
  private record Key(FileId id, long modifiedMillis, long size) {
    static Key of(LogFile file) {
      return file.isPacked()
          ? new Key(file.id(), file.modifiedMillis(), file.size())
          : new Key(file.id(), 0, 0);
    }
  }

  private final LogFolder folder;
  private final Map<Key, OpenFile> open = new HashMap<>();

  OpenFiles(LogFolder folder) {
    this.folder = folder;
  }

  /** Throws {@link NoSuchFileException} if its name has passed to another since it was listed. */
  OpenFile of(LogFile file) throws IOException, AmbiguousRotation {
    OpenFile content = open.get(Key.of(file));
    if (content != null) {
      return content;
    } else if (!file.isReadable()) {
      throw new AmbiguousRotation(
          "%s may hold lines that are not saved, but is compressed: unpack it if so, and otherwise move it away"
              .formatted(file));
    }
    content = OpenFile.open(file);
    LogFile now = folder.describe(file.path());
    if (now == null || !now.id().mayBe(file.id())) {
      content.close();
      throw new NoSuchFileException(file.toString());
    }
    open.put(Key.of(file), content);
    return content;
  }

  boolean isEmpty(LogFile file) throws IOException, AmbiguousRotation {
    return file.isTooSmallForLines()
        || (file.isPacked() && file.isReadable() && of(file).isEmpty());
  }

  List<LogFile> withLines(List<LogFile> files) throws IOException, AmbiguousRotation {
    var found = new ArrayList<LogFile>();
    for (LogFile file : files) {
      if (!isEmpty(file)) {
        found.add(file);
      }
    }
    return found;
  }

  void keepOnly(Collection<OpenFile> kept, FileId current) throws IOException {
    for (var entry : Map.copyOf(open).entrySet()) {
      if (!kept.contains(entry.getValue()) && !entry.getKey().id.equals(current)) {
        open.remove(entry.getKey());
        entry.getValue().close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (OpenFile content : open.values()) {
      content.close();
    }
    open.clear();
  }
}
