package io.tidemark.formats.table;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.schema.SchemaNode;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Json;
import io.tidemark.formats.table.TableColumns.Meaning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Where a Parquet file's schema keeps each row's key and tags. */
final class ParquetLayout {
  /** The row labels that pandas and Dask store beside the data once a frame was filtered. */
  private static final Pattern FRAME_INDEX =
      Pattern.compile("__index_level_\\d+__|__null_dask_index__");

  /** What fastparquet calls them. A column of the data may have such a name too. */
  private static final Pattern PLAIN_FRAME_INDEX = Pattern.compile("index|level_\\d+");

  private final SchemaNode keyColumn;
  private final boolean keepsEmpty;
  private final ParquetTags tags;
  private final List<ParquetList> lists;
  private final List<SchemaNode> deadlines;
  private final Map<String, Meaning> meanings = new HashMap<>();

  private final SparkCalendar calendar;
  private final boolean valuesAreDeadlines;
  private final boolean merges;

  ParquetLayout(List<SchemaNode> columns, FileMetaData footer, TableOptions options) {
    Map<String, String> notes = footer.keyValueMetadata();
    calendar = SparkCalendar.of(notes);
    List<String> names = columns.stream().map(SchemaNode::name).toList();
    options.checkColumns(names);
    valuesAreDeadlines = options.valuesAreDeadlines();
    merges = options.merges();
    keyColumn =
        columns.get(TableOptions.indexOf(options.keyColumn(), names, "--key-column picks the key"));
    if (ParquetValues.of(keyColumn) == ParquetValues.FLOATING) {
      throw new FormatException(
          "the keys are floating-point numbers, which lose digits: write them as integers or text");
    }
    String nested = options.tagsColumn();
    SchemaNode tagsColumn =
        nested == null
            ? null
            : columns.get(TableOptions.indexOf(nested, names, "check --tags-column"));
    keepsEmpty = tagsColumn != null;
    List<SchemaNode> own =
        columns.stream().filter(column -> nested == null && isTag(column.name(), notes)).toList();
    tags =
        tagsColumn == null
            ? ParquetTags.flat(own.stream().filter(column -> !ParquetList.isList(column)).toList())
            : ParquetTags.nested(tagsColumn, options);
    lists =
        own.stream()
            .filter(ParquetList::isList)
            .map(list -> ParquetList.of(list, options, leaf -> hasValues(leaf, footer)))
            .toList();
    lists.forEach(list -> meanings.put(list.column(), list.meaning()));
    for (SchemaNode column : own) {
      if (!ParquetList.isList(column) && column instanceof SchemaNode.PrimitiveNode leaf) {
        meanings.put(leaf.name(), hasValues(leaf, footer) ? Meaning.PLAIN : Meaning.NONE);
      }
    }
    if (lists.stream().anyMatch(list -> list.column().equals(options.expiresColumn()))) {
      throw new FormatException("a map of deadlines needs --tags-column");
    }
    deadlines = deadlines(columns, options);
    if (String.valueOf(footer.createdBy()).startsWith("Polars")) {
      allLeaves().forEach(ParquetLayout::refuseWideIntegers);
    }
  }

  /** True also where the footer does not count the nulls, among which are empty lists. */
  private static boolean hasValues(SchemaNode.PrimitiveNode leaf, FileMetaData footer) {
    return !(leaf.logicalType() instanceof LogicalType.NullType)
        && footer.rowGroups().stream()
            .map(group -> group.columns().get(leaf.columnIndex()).metaData())
            .anyMatch(chunk ->
                chunk.numValues()
                    > Optional.ofNullable(chunk.statistics())
                        .map(Statistics::nullCount)
                        .orElse(0L));
  }

  /** Of the columns that stand beside each other as tags. */
  Map<String, Meaning> meanings() {
    return meanings;
  }

  private List<SchemaNode> deadlines(List<SchemaNode> columns, TableOptions options) {
    String name = options.expiresColumn();
    if (name == null || options.tagsColumn() == null) {
      return List.of();
    } else if (tags.deadline() != null) {
      return List.of(tags.leaves().getFirst(), tags.deadline());
    }
    List<String> names = columns.stream().map(SchemaNode::name).toList();
    SchemaNode column = columns.get(TableOptions.indexOf(name, names, "check --expires-column"));
    if (column instanceof SchemaNode.PrimitiveNode) {
      return ParquetTags.flat(List.of(column)).leaves();
    }
    ParquetTags map = ParquetTags.nested(column, new TableOptions("", name, options.nameField()));
    if (!map.listed() || map.leaves().size() != 2) {
      throw new FormatException(
          "the column %s is not a map of tags' names to their deadlines"
              .formatted(TableOptions.quote(name)));
    }
    return map.leaves();
  }

  /**
   * Beside a column of tags: none, or one deadline for a row, or names and then their deadlines.
   */
  List<SchemaNode.PrimitiveNode> deadlineLeaves() {
    return deadlines.stream().map(SchemaNode.PrimitiveNode.class::cast).toList();
  }

  /** Polars has no binary type of a fixed length, and stores its 128-bit integers as one. */
  private static void refuseWideIntegers(SchemaNode.PrimitiveNode leaf) {
    if (leaf.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY && leaf.logicalType() == null) {
      throw new FormatException(
          "the column %s holds 128-bit integers, which Parquet has no type for: cast it to text"
              .formatted(TableOptions.quote(leaf.name())));
    }
  }

  private boolean isTag(String column, Map<String, String> notes) {
    return !column.equals(keyColumn.name())
        && !FRAME_INDEX.matcher(column).matches()
        && !(PLAIN_FRAME_INDEX.matcher(column).matches() && isFastparquetIndex(column, notes));
  }

  private static boolean isFastparquetIndex(String column, Map<String, String> notes) {
    try {
      JsonNode frame = Json.mapper().readTree(notes.getOrDefault("pandas", "{}"));
      return frame.at("/creator/library").asString("").equals("fastparquet")
          && frame
              .path("index_columns")
              .valueStream()
              .anyMatch(each -> each.asString("").equals(column));
    } catch (JacksonException e) {
      throw new FormatException("the pandas entry of its footer is not JSON", e);
    }
  }

  /** Whether an empty value is a tag. In a column of its own it is none, as in CSV. */
  boolean keepsEmpty() {
    return keepsEmpty;
  }

  /** The key's column, and then those of {@link ParquetTags#leaves}. */
  List<SchemaNode.PrimitiveNode> leaves() {
    return Stream.concat(Stream.of(keyColumn), tags.leaves().stream())
        .map(SchemaNode.PrimitiveNode.class::cast)
        .toList();
  }

  /** Those that stand beside the columns of {@link #leaves}. */
  List<ParquetList> lists() {
    return lists;
  }

  List<SchemaNode.PrimitiveNode> allLeaves() {
    return Stream.concat(leaves().stream(), lists.stream().flatMap(list -> list.leaves().stream()))
        .toList();
  }

  /** See {@link TableColumns#of}. */
  List<String> timestampTags(String anyTag) {
    return Stream.concat(
            leaves().stream()
                .skip(listsTags() ? 2 : 1)
                .filter(ParquetValues::holdsTimestamps)
                .map(leaf -> listsTags() ? anyTag : leaf.name()),
            lists.stream()
                .flatMap(list -> list.leaves().stream().skip(1))
                .filter(ParquetValues::holdsTimestamps)
                .map(_ -> anyTag))
        .toList();
  }

  SparkCalendar calendar() {
    return calendar;
  }

  boolean listsTags() {
    return tags.listed();
  }

  static FormatException keyless() {
    return new FormatException("the key is null or empty");
  }

  /** Whether a listed tag with a null value is a removal, or else one that never expires. */
  boolean keepsNullValues() {
    return merges || valuesAreDeadlines;
  }

  boolean merges() {
    return merges;
  }
}
