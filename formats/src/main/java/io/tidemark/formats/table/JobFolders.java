package io.tidemark.formats.table;

import io.tidemark.formats.FormatException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parts in a job's folder, and refuses one whose files alone are not the table: a job has
 * yet to finish there, or a commit log says which of them count.
 */
final class JobFolders {
  /** The folders in which other systems keep such a log, beside the data. */
  private enum CommitLog {
    DELTA("_delta_log", "a Delta table", "delta"),
    HUDI(".hoodie", "a Hudi table", "hudi"),
    ICEBERG("metadata", "an Iceberg table", "iceberg"),
    SINK("_spark_metadata", "the output of a streaming query", "parquet");

    private final String folder;
    private final String words;
    private final String sparkFormat;

    CommitLog(String folder, String words, String sparkFormat) {
      this.folder = folder;
      this.words = words;
      this.sparkFormat = sparkFormat;
    }

    void refuseIfIs(Path log) throws IOException {
      if (isFolder(log)
          && (this != ICEBERG
              || entries(log).stream()
                  .anyMatch(file -> JobFolders.name(file).contains(".metadata.json")))) {
        throw refusal(log);
      }
    }

    FormatException refusal(Path mark) {
      return new FormatException(
          "%s is %s, whose files can hold rows that were deleted, replaced or never committed. Write its rows to a plain folder and publish that, as with spark.read.format(\"%s\").load(TABLE).write.parquet(FOLDER)"
              .formatted(mark.toAbsolutePath().getParent(), words, sparkFormat));
    }
  }

  private static final Pattern NO_PART = Pattern.compile("^[._]|(\\.crc|_\\$folder\\$)$");

  private static final Pattern UUID_IN_NAME =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private JobFolders() {}

  static void walk(Path folder, Consumer<Path> onFolder, Consumer<Path> onPart) throws IOException {
    Files.walkFileTree(
        folder,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes)
              throws IOException {
            for (CommitLog log : CommitLog.values()) {
              if (inner.endsWith(log.folder)) {
                log.refuseIfIs(inner);
              }
            }
            requireFinished(inner, List.of());
            if (!inner.equals(folder) && isHidden(inner)) {
              return FileVisitResult.SKIP_SUBTREE;
            }
            onFolder.accept(inner);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            requireFinished(file, List.of());
            if (name(file).startsWith(".hoodie_partition_metadata")) {
              throw CommitLog.HUDI.refusal(file);
            } else if (!NO_PART.matcher(name(file)).find()) {
              onPart.accept(file);
            }
            return FileVisitResult.CONTINUE;
          }
        });
  }

  /** Looks for the same marks above where these lead, as they may be only some of a table. */
  static void checkAbove(List<Path> paths) throws IOException {
    var byFolder = new HashMap<Path, List<Path>>();
    for (Path path : paths) {
      Path real = path.toRealPath();
      byFolder.computeIfAbsent(real.getParent(), _ -> new ArrayList<>()).add(real);
    }
    for (var given : byFolder.entrySet()) {
      checkAbove(given.getKey(), given.getValue());
    }
  }

  /**
   * For some entries of one folder. A commit log governs all below it that is not hidden, and
   * Iceberg's only {@code data}. A job's mark lies beside its parts, or above their partitions'
   * folders.
   */
  private static void checkAbove(@Nullable Path folder, List<Path> given) throws IOException {
    boolean inOutput =
        given.stream().anyMatch(each -> isPartition(each) || Files.isRegularFile(each));
    List<Path> below = given;
    for (Path above = folder; above != null; above = above.getParent()) {
      if (below.stream().allMatch(JobFolders::isHidden)) {
        return;
      }
      for (CommitLog log : CommitLog.values()) {
        if (log != CommitLog.ICEBERG || below.stream().anyMatch(each -> each.endsWith("data"))) {
          try {
            log.refuseIfIs(above.resolve(log.folder));
          } catch (AccessDeniedException _) {
            requireOwnOutput(above, below, given);
          }
        }
      }
      for (Path entry : inOutput ? readableEntries(above) : List.<Path>of()) {
        requireFinished(entry, given);
      }
      inOutput &= isPartition(above);
      below = List.of(above);
    }
  }

  /**
   * A job may be granted only its own folder. But a table's writers put a UUID in each file's name
   * and no {@code _SUCCESS} in a partition, so such a partition may lie under a log that is unseen.
   */
  private static void requireOwnOutput(Path denied, List<Path> below, List<Path> given)
      throws IOException {
    if (below.stream().noneMatch(each -> isPartition(each) || each.endsWith("data"))
        && given.stream()
            .noneMatch(each -> denied.equals(each.getParent()) && Files.isRegularFile(each))) {
      return;
    }
    var parts = new ArrayList<Path>();
    for (Path each : given) {
      walk(each, _ -> {}, parts::add);
    }
    var vouched = new HashMap<Path, Boolean>();
    for (Path part : parts) {
      if (UUID_IN_NAME.matcher(name(part)).find()
          && !vouched.computeIfAbsent(part.getParent(), folder -> hasSuccess(folder, denied))) {
        throw new FormatException(
            "%s may belong to a Delta, Iceberg or Hudi table or a streaming query, whose files can hold deleted rows, and the credentials may not look in %s for its log. Grant listing there. Or if it is a plain job's finished output, put an empty _SUCCESS in its folder"
                .formatted(part, denied));
      }
    }
  }

  private static boolean hasSuccess(@Nullable Path folder, Path denied) {
    return folder != null
        && !folder.equals(denied)
        && (Files.exists(folder.resolve("_SUCCESS"))
            || (isPartition(folder) && hasSuccess(folder.getParent(), denied)));
  }

  /**
   * Refuses what the committers of Hadoop, Spark and Databricks leave while a job writes, unless a
   * job has succeeded there since. A job that overwrites its output in place leaves the {@code
   * _SUCCESS} of the run before.
   *
   * @param given if only these are read, it is enough that a job has succeeded since their parts
   */
  private static void requireFinished(Path path, List<Path> given) throws IOException {
    String name = name(path);
    boolean staged =
        name.equals("_temporary")
            || name.startsWith("__magic")
            || name.startsWith(".spark-staging-");
    boolean begun =
        name.startsWith("_started_")
            && !Files.exists(path.resolveSibling(name.replace("_started_", "_committed_")));
    if ((staged || begun) && !hasSucceeded(path, given)) {
      throw new FormatException(
          path + " shows that the job has not finished writing its parts. If it has, remove that");
    }
  }

  private static boolean hasSucceeded(Path mark, List<Path> given) throws IOException {
    Path success = mark.resolveSibling("_SUCCESS");
    if (!Files.exists(success)) {
      return false;
    }
    FileTime ended = Files.getLastModifiedTime(success);
    if (given.isEmpty()) {
      try (var later =
          Files.find(
              mark, Integer.MAX_VALUE, (_, file) -> file.lastModifiedTime().compareTo(ended) > 0)) {
        return later.findAny().isEmpty();
      }
    }
    var parts = new ArrayList<Path>();
    for (Path each : given) {
      walk(each, _ -> {}, parts::add);
    }
    for (Path part : parts) {
      if (Files.getLastModifiedTime(part).compareTo(ended) > 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean isPartition(Path folder) {
    return name(folder).contains("=");
  }

  /** As Spark has it. */
  private static boolean isHidden(Path folder) {
    return name(folder).startsWith(".") || (name(folder).startsWith("_") && !isPartition(folder));
  }

  private static String name(Path path) {
    return String.valueOf(path.getFileName());
  }

  private static boolean isFolder(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static List<Path> entries(Path folder) throws IOException {
    try (var entries = Files.list(folder)) {
      return entries.toList();
    }
  }

  private static List<Path> readableEntries(Path folder) throws IOException {
    try {
      return entries(folder);
    } catch (AccessDeniedException _) {
      return List.of();
    }
  }
}
