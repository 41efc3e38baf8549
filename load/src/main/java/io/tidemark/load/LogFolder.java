package io.tidemark.load;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a followed path, and the files that it has been rotated to in its own folder. If it is a
 * link, so are those beside each path that it leads to.
 */
public final class LogFolder {
  /** The rotated files are in no order. */
  record Listing(List<LogFile> rotated, @Nullable LogFile live) {
    boolean has(FileId id) {
      return rotated.stream().anyMatch(file -> file.id().equals(id));
    }

    private Map<Path, FileId> names() {
      return Stream.concat(rotated.stream(), Stream.ofNullable(live))
          .collect(Collectors.toMap(LogFile::path, LogFile::id, (first, _) -> first));
    }

    /** The others with this file's number or date. */
    List<LogFile> namesakes(LogFile file) {
      return rotated.stream()
          .filter(other -> other.rank().equals(file.rank()) && !other.path().equals(file.path()))
          .toList();
    }
  }

  /** As many as Linux follows. */
  private static final int MAX_LINKS = 40;

  /** How many levels of subfolders are searched for the copy of a truncated file. */
  private static final int SEARCH_DEPTH = 3;

  final Path path;
  private final Path folder;

  /** The path, and those that it led to at the last listing. */
  private List<FeedName> names;

  /** Where a file system keeps no time of birth, Java gives that of the last change instead. */
  private boolean keepsBirths;

  private final boolean readsBirths;

  LogFolder(Path path) {
    this(path, true);
  }

  /**
   * @param readsBirths false to see the files as a file system with no times of birth shows them
   */
  LogFolder(Path path, boolean readsBirths) {
    this.readsBirths = readsBirths;
    this.path = path;
    this.folder = path.resolveSibling("");
    this.names = List.of(new FeedName(path));
  }

  List<Path> paths() {
    return names.stream().map(name -> name.path).toList();
  }

  /** The last may be missing, as it is during a rotation. */
  private void followLinks() throws IOException {
    var paths = new ArrayList<>(List.of(path));
    try {
      while (paths.size() <= MAX_LINKS
          && Files.isSymbolicLink(paths.getLast())
          && !Files.isDirectory(path)) {
        Path link = paths.getLast();
        paths.add(inRealFolder(link.resolveSibling(Files.readSymbolicLink(link))));
      }
    } catch (NoSuchFileException | NotLinkException beingReplaced) {
      // It leads no further for now.
    }
    if (!paths.equals(paths())) {
      names = paths.stream().map(FeedName::new).toList();
    }
  }

  /** The form of a path that names its follower. The file itself may be a link. */
  public static Path inRealFolder(Path path) throws IOException {
    return path.resolveSibling("").toRealPath().resolve(path.getFileName());
  }

  @Nullable LogFile live() throws IOException {
    learnOfBirths();
    return describe(path);
  }

  /** Of the folder, whatever path leads to it. */
  FileId id() throws IOException {
    learnOfBirths();
    return id(attributes(folder));
  }

  private FileId id(Map<String, Object> about) {
    long born =
        keepsBirths && readsBirths ? time(about, "creationTime").to(TimeUnit.MICROSECONDS) : 0;
    return new FileId(number(about, "ino"), born);
  }

  /** Whether it has been neither written nor renamed since then. */
  static boolean restsSince(LogFile file, long millis) throws IOException {
    return time(Files.readAttributes(file.path(), "unix:ctime"), "ctime").toMillis() < millis;
  }

  /** Changes when a file is made, renamed or removed. */
  List<FileTime> modified() throws IOException {
    var times = new ArrayList<>(List.of(Files.getLastModifiedTime(folder)));
    for (FeedName name : names.subList(1, names.size())) {
      times.add(FileTime.fromMillis(name.folder.toFile().lastModified())); // It may be gone.
    }
    return times;
  }

  /**
   * A file that is renamed while the folder is read may be missed, so it is read until it rests.
   */
  Listing list() throws IOException {
    for (Listing last = listOnce(); ; ) {
      Listing next = listOnce();
      if (next.names().equals(last.names())) {
        return next;
      }
      last = next;
    }
  }

  private Listing listOnce() throws IOException {
    // The path comes first: whatever has been rotated away from that file is then listed too.
    LogFile live = live();
    followLinks();
    var rotated = new ArrayList<LogFile>();
    for (FeedName name : names) {
      rotated.addAll(files(name.folder, name::isRotated));
    }
    // The path may be a link to the current dated file. Later dates are then still to come.
    for (LogFile target : List.copyOf(rotated)) {
      if (live != null && target.id().mayBe(live.id())) {
        rotated.removeIf(file -> file.equals(target) || RotationOrder.isLaterDate(file, target));
      }
    }
    var ids = new HashSet<FileId>();
    rotated.removeIf(file -> !ids.add(file.id()));
    return new Listing(rotated, live);
  }

  /** A folder and a file that are both new show no time of birth, but the folders above may. */
  private void learnOfBirths() throws IOException {
    attributes(folder);
    if (keepsBirths) {
      return;
    }
    Object device = Files.getAttribute(folder, "unix:dev");
    for (Path above = folder.toRealPath().getParent();
        above != null && !keepsBirths && device.equals(Files.getAttribute(above, "unix:dev"));
        above = above.getParent()) {
      attributes(above);
    }
  }

  /** This file, if it has a name here that is neither the path nor that of a rotated file. */
  @Nullable LogFile findAside(FileId id) throws IOException {
    return find(id, aside(names.getFirst()));
  }

  private List<LogFile> aside(FeedName name) throws IOException {
    return files(name.folder, entry -> !paths().contains(entry) && !name.isRotated(entry));
  }

  /** This file, if it lies aside, or has a rotated name in a subfolder. */
  @Nullable LogFile findMoved(FileId id) throws IOException {
    var moved = new ArrayList<>(archived(0));
    for (FeedName name : names) {
      moved.addAll(aside(name));
    }
    return find(id, moved);
  }

  private static @Nullable LogFile find(FileId id, List<LogFile> files) {
    return files.stream().filter(file -> file.id().mayBe(id)).findAny().orElse(null);
  }

  /**
   * The files with rotated names in the subfolders that have changed since then, but for those that
   * are still being compressed. A subfolder that has the path's own name in it is another feed's.
   */
  List<LogFile> archived(long sinceMillis) throws IOException {
    var found = new LinkedHashSet<LogFile>();
    for (FeedName name : names) {
      found.addAll(archived(name, sinceMillis));
    }
    return List.copyOf(found);
  }

  private List<LogFile> archived(FeedName name, long sinceMillis) throws IOException {
    var found = new ArrayList<LogFile>();
    try (var subfolders =
        Files.newDirectoryStream(
            name.folder, entry -> Files.isDirectory(entry) && Files.isReadable(entry))) {
      for (Path each : subfolders) {
        if (Files.getLastModifiedTime(each).toMillis() >= sinceMillis
            && !Files.exists(each.resolve(name.path.getFileName()))) {
          var there = new Listing(files(each, name::isRotated), null);
          for (LogFile file : there.rotated()) {
            // An unknown ending is a checksum's only beside a file that it can be of.
            if (!file.isPacked()
                || there.namesakes(file).stream()
                    .allMatch(other ->
                        other.isPacked() && (file.isCompressed() || !other.isCompressed()))) {
              found.add(file);
            }
          }
        }
      }
    }
    return found;
  }

  /** A wider search than {@link #archived(long)}, which is too slow for every look. */
  List<LogFile> search() throws IOException {
    var found = new ArrayList<LogFile>();
    for (FeedName name : names) {
      search(name, name.folder, SEARCH_DEPTH, found);
    }
    var ids = new HashSet<FileId>();
    found.removeIf(file -> !ids.add(file.id()));
    return found;
  }

  private void search(FeedName name, Path in, int depth, List<LogFile> found) throws IOException {
    try (var subfolders = Files.newDirectoryStream(in, Files::isDirectory)) {
      for (LogFile file : files(in, name::mayBeRotated)) {
        String plain = file.path().toString().replaceFirst("\\.gz$", "");
        if (file.path().toString().equals(plain)) {
          found.add(file);
        } else if (!Files.exists(Path.of(plain))) {
          found.add(
              new LogFile(
                  file.path(), file.id(), file.modifiedMillis(), file.size(), file.rank(), ".gz"));
        }
      }
      for (Path each : subfolders) {
        if (depth > 0 && !Files.exists(each.resolve(name.path.getFileName()))) {
          search(name, each, depth - 1, found);
        }
      }
    } catch (NoSuchFileException | AccessDeniedException goneOrForeign) {
      // If the copy is there, the follower asks for it.
    }
  }

  private List<LogFile> files(Path in, Predicate<Path> wanted) throws IOException {
    var found = new ArrayList<LogFile>();
    try (var entries = Files.newDirectoryStream(in, wanted::test)) {
      for (Path entry : entries) {
        LogFile file = describe(entry);
        if (file != null) {
          found.add(file);
        }
      }
    }
    return found;
  }

  /** Null unless it is a regular file. */
  @Nullable LogFile describe(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return null;
    }
    try {
      Map<String, Object> about = attributes(file);
      FileTime modified = time(about, "lastModifiedTime");
      FeedName.Ending ending =
          names.stream()
              .flatMap(name -> name.ending(file).stream())
              .findFirst()
              .orElse(FeedName.Ending.NONE);
      return new LogFile(
          file,
          id(about),
          modified.toMillis(),
          number(about, "size"),
          ending.rank(),
          ending.packing());
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  private Map<String, Object> attributes(Path file) throws IOException {
    var about = Files.readAttributes(file, "unix:ino,size,creationTime,lastModifiedTime");
    keepsBirths |= !time(about, "creationTime").equals(time(about, "lastModifiedTime"));
    return about;
  }

  private static FileTime time(Map<String, Object> about, String name) {
    return (FileTime) Objects.requireNonNull(about.get(name));
  }

  private static long number(Map<String, Object> about, String name) {
    return (Long) Objects.requireNonNull(about.get(name));
  }
}
