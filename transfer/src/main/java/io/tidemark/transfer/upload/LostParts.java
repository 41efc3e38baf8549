package io.tidemark.transfer.upload;

import static java.util.stream.Collectors.toSet;

import io.tidemark.formats.table.TableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds a part of a Spark or Hadoop job that the names in its folders show to be lost. */
public final class LostParts {
  private static final Pattern CHECKSUM = Pattern.compile("\\.(part.+)\\.crc");

  /** Spark numbers the files of one task, folder and bucket from 0, and skips none. */
  private static final Pattern COUNTED =
      Pattern.compile("(?<before>part-\\d+-.*[-.]c)(?<number>\\d{3,6})(?<after>\\..*)");

  private static final Pattern BUCKET_OR_COUNTER =
      Pattern.compile("(_\\d{5})?[-.]c\\d{3,6}(?=\\.)");

  private LostParts() {}

  /** {@code files} are the parts that were found in the {@code given} files and folders. */
  public static void check(List<Path> given, List<Path> files) throws IOException {
    var folders = new LinkedHashSet<Path>();
    for (Path path : given) {
      folders.addAll(
          Files.isDirectory(path)
              ? TableFile.folders(path)
              : List.of(path.toAbsolutePath().resolveSibling("")));
    }
    Set<String> runs =
        files.stream().map(file -> run(file.getFileName().toString())).collect(toSet());
    for (Path folder : folders) {
      checkSums(folder, runs);
    }
    checkCounters(files);
  }

  /** Hadoop writes a checksum beside each part, which outlasts a part that is lost. */
  private static void checkSums(Path folder, Set<String> runs) {
    var names =
        new TreeSet<>(List.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0])));
    for (String name : names) {
      Matcher sum = CHECKSUM.matcher(name);
      if (sum.matches() && !names.contains(sum.group(1)) && runs.contains(run(sum.group(1)))) {
        throw NumberedParts.missing(folder, "has the checksum %s without its part".formatted(name));
      }
    }
  }

  /** What the names of all the parts from one run of a job have in common. */
  private static String run(String name) {
    return BUCKET_OR_COUNTER.matcher(name.replaceFirst("\\d+", "#")).replaceAll("");
  }

  private static void checkCounters(List<Path> files) {
    var series = new HashMap<Path, TreeSet<Integer>>();
    for (Path file : files) {
      Matcher name = COUNTED.matcher(file.getFileName().toString());
      if (name.matches()) {
        Path shape = file.resolveSibling(name.group("before") + "*" + name.group("after"));
        series
            .computeIfAbsent(shape, _ -> new TreeSet<>())
            .add(Integer.valueOf(name.group("number")));
      }
    }
    series.forEach((shape, numbers) -> {
      // Some committers give each file an id of its own, so a lone one shows nothing.
      if (numbers.size() > 1 && numbers.last() >= numbers.size()) {
        throw NumberedParts.missing(
            shape, "has only %d of the files 0 to %d".formatted(numbers.size(), numbers.last()));
      }
    });
  }
}
