package io.tidemark.formats.table;

import io.tidemark.formats.FormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the footers and headers of a table's files say of its columns.
 *
 * @param timestampTags the tags that Parquet files give as timestamps
 * @param reading how the files are read: each option's value, and each column's meaning where it
 *     has values. The commands that upload one build must not contradict each other in it
 * @param unfit a complaint for each option that fits none of these files
 */
public record TableColumns(
    Set<String> timestampTags, Map<String, String> reading, List<String> unfit) {
  /** What a column's values become. */
  enum Meaning {
    PLAIN("plain values"),
    IDS("lists of ids"),
    FLOATS("lists of floats"),
    PAIRS("names with values"),
    /** It has no values, so its type may be anything that a data frame inferred. */
    NONE("nothing");

    private final String words;

    Meaning(String words) {
      this.words = words;
    }
  }

  private record OfFile(TableFile file, Map<String, Meaning> columns, List<String> timestamps) {}

  /**
   * Refuses a column with two meanings, and an option that fits no file of a whole table.
   *
   * @param whole false if other commands have more of the table's files
   * @param anyTag stands for the tags of a map or list of timestamps, whose names are in the rows
   */
  public static TableColumns of(
      List<TableFile> files, TableOptions options, boolean whole, String anyTag) {
    boolean parquet = has(files, TableFile.Format.PARQUET);
    List<TableFile> described =
        files.stream()
            .filter(file -> file.format() != TableFile.Format.JSONL && (parquet || !whole))
            .toList();
    List<OfFile> all =
        described.parallelStream()
            .map(file -> of(file, options, anyTag))
            .filter(Objects::nonNull)
            .toList();
    Map<String, Meaning> meanings = agreed(all);
    List<String> unfit =
        all.size() == described.size()
            ? unfit(options, meanings, parquet || has(files, TableFile.Format.CSV))
            : List.of();
    if (whole && !unfit.isEmpty()) {
      throw new FormatException(unfit.getFirst());
    }
    var reading = new TreeMap<>(options.byFlag());
    meanings.forEach((column, meaning) -> {
      if (meaning != Meaning.NONE) {
        reading.put("the column " + TableOptions.quote(column), meaning.words);
      }
    });
    return new TableColumns(
        all.stream().flatMap(each -> each.timestamps.stream()).collect(Collectors.toSet()),
        reading,
        unfit);
  }

  private static boolean has(List<TableFile> files, TableFile.Format format) {
    return files.stream().anyMatch(file -> file.format() == format);
  }

  private static @Nullable OfFile of(TableFile file, TableOptions options, String anyTag) {
    try (var opener = new PartOpener(options, _ -> {});
        Part part = opener.open(file)) {
      return part instanceof ParquetPart parquet
          ? new OfFile(file, parquet.layout().meanings(), parquet.layout().timestampTags(anyTag))
          : new OfFile(file, ((CsvPart) part).meanings(), List.of());
    } catch (IllegalArgumentException e) {
      return null; // Reading its rows reports that, with the file's name.
    } catch (IOException e) {
      throw new UncheckedIOException(file.path() + ": " + e.getMessage(), e);
    }
  }

  private static Map<String, Meaning> agreed(List<OfFile> files) {
    var meanings = new HashMap<String, Meaning>();
    var shownBy = new HashMap<String, TableFile>();
    for (OfFile each : files) {
      each.columns.forEach((column, meaning) -> {
        Meaning before = meanings.getOrDefault(column, Meaning.NONE);
        if (before == Meaning.NONE) {
          meanings.put(column, meaning);
          shownBy.put(column, each.file);
        } else if (meaning != Meaning.NONE && meaning != before) {
          throw new FormatException(
              "the column %s holds %s in %s, and %s in %s: give it one type in all files"
                  .formatted(
                      TableOptions.quote(column),
                      before.words,
                      Objects.requireNonNull(shownBy.get(column)).path(),
                      meaning.words,
                      each.file.path()));
        }
      });
    }
    return meanings;
  }

  private static List<String> unfit(
      TableOptions options, Map<String, Meaning> meanings, boolean hasColumns) {
    var unfit = new ArrayList<String>();
    if (!hasColumns
        && !Objects.requireNonNullElse(options.expiresColumn(), "expires").equals("expires")) {
      unfit.add(
          "--expires-column is for Parquet and CSV; in JSON Lines the field is always \"expires\"");
    }
    for (String name : options.prefixes().keySet()) {
      if (meanings.getOrDefault(name, Meaning.PLAIN) == Meaning.PLAIN) {
        unfit.add("no list or map is named %s: check --prefix".formatted(TableOptions.quote(name)));
      }
    }
    return unfit;
  }
}
