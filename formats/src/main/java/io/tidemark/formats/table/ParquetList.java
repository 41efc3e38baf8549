package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.SchemaNode;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.table.TableColumns.Meaning;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/**
 * A list or map that stands beside plain columns. Floats become one packed tag. Other items become
 * tags under a prefix.
 *
 * @param label the packed tag's name, or else the prefix
 * @param leaves the items or names, and then any values
 */
@SuppressWarnings("ArrayRecordComponent")
record ParquetList(
    String column,
    byte[] label,
    List<SchemaNode.PrimitiveNode> leaves,
    boolean packed,
    Meaning meaning) {

  static boolean isList(SchemaNode column) {
    return column.repetitionType() == RepetitionType.REPEATED
        || (column instanceof SchemaNode.GroupNode group && !group.isStruct());
  }

  static ParquetList of(
      SchemaNode column, TableOptions options, Predicate<SchemaNode.PrimitiveNode> hasValues) {
    String name = column.name();
    List<SchemaNode.PrimitiveNode> leaves =
        ParquetTags.nested(column, new TableOptions("", name, options.nameField()))
            .leaves()
            .stream()
            .map(SchemaNode.PrimitiveNode.class::cast)
            .toList();
    boolean packed =
        leaves.size() == 1 && ParquetValues.ofEach(leaves.getFirst()) == ParquetValues.FLOATING;
    Meaning meaning =
        !hasValues.test(leaves.getFirst())
            ? Meaning.NONE
            : packed ? Meaning.FLOATS : leaves.size() == 1 ? Meaning.IDS : Meaning.PAIRS;
    boolean prefixed = options.prefixes().containsKey(name);
    if (meaning == Meaning.IDS
        && !prefixed
        && leaves.getFirst().logicalType() instanceof LogicalType.DecimalType decimal
        && decimal.scale() > 0) {
      throw new FormatException(
          "the column %s holds decimals: cast them to floats for one packed tag, or if they are ids, give --prefix"
              .formatted(TableOptions.quote(name)));
    } else if (meaning == Meaning.FLOATS && prefixed) {
      throw new FormatException(
          "the column %s holds floats, which become one tag: if they are ids, cast them to integers"
              .formatted(TableOptions.quote(name)));
    }
    String label = packed ? name : options.prefixes().getOrDefault(name, name + ":");
    return new ParquetList(name, label.getBytes(UTF_8), leaves, packed, meaning);
  }

  ParquetValues typeOf(SchemaNode.PrimitiveNode leaf) {
    return packed ? ParquetValues.PACKED : ParquetValues.ofEach(leaf);
  }

  /**
   * Adds one row's tags, and moves past that row.
   *
   * @param columns one for each leaf
   */
  void addTo(ParquetBatch rows, List<ParquetColumn> columns, ParquetLayout layout)
      throws IOException {
    if (packed) {
      addPacked(rows, columns.getFirst(), layout);
    } else {
      addPrefixed(rows, columns, layout);
    }
  }

  private void addPacked(ParquetBatch rows, ParquetColumn items, ParquetLayout layout)
      throws IOException {
    Encoder text = rows.joined;
    int start = text.length();
    do {
      if (items.isNullItem()) {
        throw new FormatException(
            "the list %s has a null among its floats".formatted(TableOptions.quote(column)));
      } else if (!items.isNull()) {
        items.appendTo(text);
        Limits.check("a row", text.length() - start, Limits.OVERFULL_ROW_BYTES);
      }
      items.advance();
    } while (items.continuesRow());
    if (text.length() > start) {
      rows.names.add(label, 0, label.length);
      rows.values.add(text.array(), start, text.length() - start);
    } else if (layout.merges()) {
      rows.addRemoval(label, 0, label.length);
    }
  }

  private void addPrefixed(ParquetBatch rows, List<ParquetColumn> columns, ParquetLayout layout)
      throws IOException {
    ParquetColumn name = columns.getFirst();
    ParquetColumn value = columns.getLast();
    do {
      if (name.isNull() && !value.isNull()) {
        throw ParquetTags.nameless();
      } else if (!name.isNull() && (!value.isNull() || layout.keepsNullValues())) {
        Encoder text = rows.joined;
        int start = text.length();
        name.appendTo(text.raw(label));
        Limits.check("a tag name", text.length() - start, Limits.TAG_NAME_BYTES);
        if (value.isNull() && layout.merges()) {
          rows.addRemoval(text.array(), start, text.length() - start);
        } else {
          rows.names.add(text.array(), start, text.length() - start);
          if (columns.size() == 1 || value.isNull()) {
            rows.values.add(ParquetTags.NO_VALUE, 0, 0);
          } else {
            value.addTo(rows.values);
          }
        }
      }
      for (ParquetColumn each : columns) {
        each.advance();
      }
      ParquetColumn.require(
          name.continuesRow() == value.continuesRow(), "its names and values do not pair up");
    } while (name.continuesRow());
  }
}
