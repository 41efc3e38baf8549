package io.tidemark.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists a followed path, and the files that it has been rotated to in its own folder. */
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

  final Path path;
  private final Path folder;
  private final Pattern rotatedName;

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
    String name = path.getFileName().toString();
    int dot = name.lastIndexOf('.') > 0 ? name.lastIndexOf('.') : name.length();
    // feed.jsonl.1, feed.jsonl-20270105, feed.1.jsonl or feed-2027-01-05.jsonl; not feed-2.jsonl.
    // Any further ending counts as packing, so that no file is passed over for an unknown one.
    rotatedName =
        Pattern.compile(
            "(?:%s([-._]\\d[-._\\dT]*?)|%s(\\.\\d+|[-._]\\d{4}[-._\\dT]*)%s)((?:\\.\\d?[a-zA-Z]\\w*)*)"
                .formatted(
                    Pattern.quote(name),
                    Pattern.quote(name.substring(0, dot)),
                    Pattern.quote(name.substring(dot))));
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

  /** Changes when a file is made, renamed or removed. */
  FileTime modified() throws IOException {
    return Files.getLastModifiedTime(folder);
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
    var rotated = new ArrayList<>(files(folder, entry -> !rank(entry).isEmpty()));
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
    return files(folder, entry -> !entry.equals(path) && rank(entry).isEmpty()).stream()
        .filter(file -> file.id().mayBe(id))
        .findAny()
        .orElse(null);
  }

  /**
   * The files with rotated names in the subfolders that have changed since then, but for those that
   * are still being compressed. A subfolder that has the path's own name in it is another feed's.
   */
  List<LogFile> archived(long sinceMillis) throws IOException {
    var found = new ArrayList<LogFile>();
    try (var subfolders =
        Files.newDirectoryStream(
            folder, entry -> Files.isDirectory(entry) && Files.isReadable(entry))) {
      for (Path each : subfolders) {
        if (Files.getLastModifiedTime(each).toMillis() >= sinceMillis
            && !Files.exists(each.resolve(path.getFileName()))) {
          var there = new Listing(files(each, entry -> !rank(entry).isEmpty()), null);
          for (LogFile file : there.rotated()) {
            if (!file.isPacked()
                || (file.isCompressed()
                    && there.namesakes(file).stream().allMatch(LogFile::isPacked))) {
              found.add(file);
            }
          }
        }
      }
    }
    return found;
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

  private String rank(Path file) {
    return rotation(file)
        .map(name -> name.group(name.group(1) != null ? 1 : 2).substring(1))
        .orElse("");
  }

  private Optional<Matcher> rotation(Path file) {
    Matcher name = rotatedName.matcher(file.getFileName().toString());
    return name.matches() && !LogFile.isBackup(file) ? Optional.of(name) : Optional.empty();
  }

  /** Null unless it is a regular file. */
  @Nullable LogFile describe(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return null;
    }
    try {
      Map<String, Object> about = attributes(file);
      FileTime modified = time(about, "lastModifiedTime");
      return new LogFile(
          file,
          id(about),
          modified.toMillis(),
          number(about, "size"),
          rank(file),
          rotation(file).map(name -> name.group(3)).orElse(""));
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
