package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.formats.BytesJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.RowBuilder;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How the columns of CSV and Parquet become rows.
 *
 * @param tagsColumn a nested Parquet column that holds all tags; null if every column is a tag
 * @param nameField the field that is the tag's name, where that column is a list of pairs
 * @param deletions whether a line of JSON may delete its key's row
 * @param expiresColumn the column, or the field of a list's entries, that holds deadlines
 * @param valuesAreDeadlines whether each tag's value is its deadline, and the tag has none
 * @param prefixes for some Parquet lists and maps, how the names of their tags begin
 * @param merges whether a null is a {@link RowBuilder#remove removal}, and not just no tag
 */
public record TableOptions(
    String keyColumn,
    @Nullable String tagsColumn,
    @Nullable String nameField,
    boolean deletions,
    @Nullable String expiresColumn,
    boolean valuesAreDeadlines,
    Map<String, String> prefixes,
    boolean merges) {
  public static final TableOptions DEFAULTS = new TableOptions("key", null);

  private static final int NAMES_SHOWN = 8;

  public TableOptions(String keyColumn, @Nullable String tagsColumn) {
    this(keyColumn, tagsColumn, null);
  }

  public TableOptions(String keyColumn, @Nullable String tagsColumn, @Nullable String nameField) {
    this(keyColumn, tagsColumn, nameField, false);
  }

  public TableOptions(
      String keyColumn,
      @Nullable String tagsColumn,
      @Nullable String nameField,
      boolean deletions) {
    this(keyColumn, tagsColumn, nameField, deletions, null, false);
  }

  public TableOptions(
      String keyColumn,
      @Nullable String tagsColumn,
      @Nullable String nameField,
      boolean deletions,
      @Nullable String expiresColumn,
      boolean valuesAreDeadlines) {
    this(
        keyColumn,
        tagsColumn,
        nameField,
        deletions,
        expiresColumn,
        valuesAreDeadlines,
        Map.of(),
        false);
  }

  /**
   * Refuses a missing column of deadlines, and a column that its author may well expect to delete
   * rows.
   */
  void checkColumns(List<String> columns) {
    if (expiresColumn != null && tagsColumn == null) {
      indexOf(expiresColumn, columns, "check --expires-column");
    }
    if (deletions && columns.contains("deleted")) {
      throw new FormatException(
          "a column named \"deleted\" deletes no row: give deletions, and rows with such a tag, as JSON Lines");
    }
  }

  /** The value of each flag that changes how files are read. */
  Map<String, String> byFlag() {
    Function<@Nullable String, String> shown = name -> name == null ? "none" : quote(name);
    return Map.of(
        "--key-column", quote(keyColumn),
        "--tags-column", shown.apply(tagsColumn),
        "--name-field", shown.apply(nameField),
        "--expires-column", shown.apply(expiresColumn),
        "--values-are-deadlines", Boolean.toString(valuesAreDeadlines),
        "--prefix", new TreeMap<>(prefixes).toString());
  }

  /** Where a column is, given the names of all, which must differ. */
  static int indexOf(String column, List<String> columns, String advice) {
    var seen = new HashSet<String>();
    for (String name : columns) {
      if (!name.isEmpty() && !seen.add(name)) {
        throw new FormatException("two columns are named " + quote(name));
      }
    }
    if (!columns.contains(column)) {
      String shown =
          columns.stream()
              .limit(NAMES_SHOWN)
              .map(TableOptions::quote)
              .collect(Collectors.joining(", "));
      throw new FormatException(
          "no column is named %s, only %s%s: %s"
              .formatted(
                  quote(column), shown, columns.size() > NAMES_SHOWN ? " and more" : "", advice));
    }
    return columns.indexOf(column);
  }

  static String quote(String column) {
    return BytesJson.quote(column.getBytes(UTF_8));
  }
}
