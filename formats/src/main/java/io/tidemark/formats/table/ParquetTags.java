package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.ConvertedType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.SchemaNode;
import io.tidemark.formats.FormatException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a row's tags are, for each shape that they can have in Parquet.
 *
 * @param leaves if {@code listed}, the column of names and then any of values; or else one a tag
 * @param deadline the field of a list's entries that is their deadline
 */
record ParquetTags(List<SchemaNode> leaves, boolean listed, @Nullable SchemaNode deadline) {
  static final byte[] NO_VALUE = {};

  ParquetTags(List<SchemaNode> leaves, boolean listed) {
    this(leaves, listed, null);
  }

  /** Each column is a tag. */
  static ParquetTags flat(List<SchemaNode> columns) {
    // In the order of a row's tags, which spares sorting each row.
    List<SchemaNode> sorted =
        columns.stream()
            .sorted(
                Comparator.comparing(
                    column -> column.name().getBytes(UTF_8), Arrays::compareUnsigned))
            .toList();
    return checked(sorted, false);
  }

  /** One column holds all tags. */
  static ParquetTags nested(SchemaNode column, TableOptions options) {
    String name = column.name();
    return switch (column) {
      // The oldest form of a list has no group around it.
      case SchemaNode bare when bare.repetitionType() == RepetitionType.REPEATED ->
          list(name, bare, options);
      case SchemaNode.GroupNode list when list.getListElement() != null ->
          list(name, list.getListElement(), options);
      // Some writers put the mark of a map's pairs on the map itself.
      case SchemaNode.GroupNode map when map.convertedType() == ConvertedType.MAP_KEY_VALUE ->
          nested(asMap(map), options);
      // A map with no values is a set of names.
      case SchemaNode.GroupNode map when map.getMapKey() != null ->
          checked(
              map.getMapValue() == null
                  ? List.of(map.getMapKey())
                  : List.of(map.getMapKey(), map.getMapValue()),
              true);
      case SchemaNode.GroupNode struct when struct.isStruct() -> flat(struct.children());
      default -> throw shapeless(name);
    };
  }

  private static SchemaNode asMap(SchemaNode.GroupNode group) {
    return new SchemaNode.GroupNode(
        group.name(),
        group.repetitionType(),
        ConvertedType.MAP,
        group.logicalType(),
        group.children(),
        group.maxDefinitionLevel(),
        group.maxRepetitionLevel());
  }

  private static ParquetTags list(String name, SchemaNode element, TableOptions options) {
    String nameField = options.nameField();
    Predicate<SchemaNode> isDeadline = field -> field.name().equals(options.expiresColumn());
    return switch (element) {
      case SchemaNode.PrimitiveNode plain -> {
        ParquetValues.ofEach(plain);
        yield new ParquetTags(List.of(plain), true);
      }
      case SchemaNode.GroupNode entry
          when entry.isStruct() && entry.children().stream().anyMatch(isDeadline) -> {
        List<SchemaNode> rest = entry.children().stream().filter(isDeadline.negate()).toList();
        if (rest.isEmpty() || rest.size() > 2) {
          throw shapeless(name);
        }
        entry.children().forEach(ParquetValues::of);
        yield new ParquetTags(
            rest.size() == 1 ? rest : nameFirst(rest, nameField),
            true,
            entry.children().stream().filter(isDeadline).findAny().orElseThrow());
      }
      case SchemaNode.GroupNode pair when pair.isStruct() && pair.children().size() == 2 ->
          checked(nameFirst(pair.children(), nameField), true);
      default -> throw shapeless(name);
    };
  }

  /** Refuses a column that cannot be read, even in a file with no rows. */
  private static ParquetTags checked(List<SchemaNode> leaves, boolean listed) {
    leaves.forEach(ParquetValues::of);
    return new ParquetTags(leaves, listed);
  }

  /** Their order says nothing: writers that sort fields put "expires" before "segment". */
  private static List<SchemaNode> nameFirst(List<SchemaNode> pair, @Nullable String nameField) {
    String first = pair.getFirst().name();
    String last = pair.getLast().name();
    int order =
        first.equals(nameField) || last.equals(nameField)
            ? Boolean.compare(first.equals(nameField), last.equals(nameField))
            : namelike(first) - namelike(last);
    if (order == 0) {
      throw new FormatException(
          "is a tag's name %s or %s? Say which with --name-field"
              .formatted(TableOptions.quote(first), TableOptions.quote(last)));
    }
    return order > 0 ? pair : pair.reversed();
  }

  private static int namelike(String field) {
    return switch (field.toLowerCase(Locale.ROOT)) {
      case "name", "key" -> 1;
      case "value" -> -1;
      default -> 0;
    };
  }

  private static FormatException shapeless(String column) {
    return new FormatException(
        "the column "
            + TableOptions.quote(column)
            + " is not a map, a struct, or a list of names or of name-value structs");
  }

  static FormatException nameless() {
    return new FormatException("a tag has a value but no name");
  }
}
