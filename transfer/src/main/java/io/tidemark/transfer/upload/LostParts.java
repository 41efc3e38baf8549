package io.tidemark.transfer.upload;

import static java.util.stream.Collectors.toSet;

import io.tidemark.formats.Json;
import io.tidemark.formats.table.TableFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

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
    for (Path path : given) {
      checkSummary(path, files.stream().filter(file -> file.startsWith(path)).toList());
    }
  }

  /**
   * Hadoop's committers for object stores list the job's files in {@code _SUCCESS}. A part that is
   * not listed shows that the folder was reworked since, or that the list is cut short.
   */
  private static void checkSummary(Path folder, List<Path> files) throws IOException {
    List<String> left = summarized(folder.resolve("_SUCCESS"));
    if (files.stream().allMatch(file -> left.remove(file.getFileName().toString()))
        && !left.isEmpty()) {
      throw NumberedParts.missing(
          folder, "lacks a %s that its _SUCCESS lists".formatted(left.getFirst()));
    }
  }

  /** Without their folders, which are those of the store. */
  private static List<String> summarized(Path summary) throws IOException {
    var names = new ArrayList<String>();
    if (Files.isRegularFile(summary)) {
      try (InputStream in = Files.newInputStream(summary)) {
        for (JsonNode url : Json.mapper().readTree(in).path("filenames")) {
          names.add(url.asString().replaceFirst(".*/", ""));
        }
      } catch (JacksonException e) {
        names.clear(); // Other jobs write what they like there.
      }
    }
    return names;
  }

  /** Hadoop writes a checksum beside each part, which outlasts a part that is lost. */
  private static void checkSums(Path folder, Set<String> runs) {
    var names = new TreeSet<String>();
    try (var entries = Files.list(folder)) {
      entries.forEach(entry -> names.add(entry.getFileName().toString()));
    } catch (IOException e) {
      // A part may be given from a folder that cannot be listed.
    }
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
