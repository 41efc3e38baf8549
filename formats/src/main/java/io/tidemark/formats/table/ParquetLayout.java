package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.PqStruct;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.RowBuilder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Where a Parquet file's schema keeps each row's key and tags. */
final class ParquetLayout {
  private static final Set<String> NAME_FIELDS = Set.of("name", "key");

  private record Field(String name, byte[] nameBytes, ParquetValues values) {
    static Field of(SchemaNode column) {
      return new Field(column.name(), column.name().getBytes(UTF_8), ParquetValues.of(column));
    }

    byte @Nullable [] read(StructAccessor from) {
      return from.isNull(name)
          ? null
          : values.bytes(values.raw() ? from.getRawValue(name) : from.getValue(name));
    }
  }

  private final SchemaNode keyColumn;
  private final @Nullable SchemaNode tagsColumn;

  /** The column of tags, if it can be read without the row reader. */
  private final SchemaNode.@Nullable GroupNode plainMap;

  private final Field key;
  private final BiConsumer<StructAccessor, RowBuilder> tags;

  ParquetLayout(List<SchemaNode> columns, TableOptions options) {
    List<String> names = columns.stream().map(SchemaNode::name).toList();
    keyColumn =
        columns.get(TableOptions.indexOf(options.keyColumn(), names, "--key-column picks the key"));
    key = Field.of(keyColumn);
    if (key.values() == ParquetValues.FLOATING) {
      throw new FormatException(
          "the keys are floating-point numbers, which lose digits: write them as integers or text");
    }
    String nested = options.tagsColumn();
    tagsColumn =
        nested == null
            ? null
            : columns.get(TableOptions.indexOf(nested, names, "check --tags-column"));
    tags =
        tagsColumn == null
            ? flat(columns.stream().filter(column -> !column.name().equals(key.name())).toList())
            : nested(tagsColumn);
    plainMap =
        tagsColumn instanceof SchemaNode.GroupNode map && ParquetMapColumns.suits(keyColumn, map)
            ? map
            : null;
  }

  /** The heap that the reader may take for each value, beyond the value's own bytes. */
  int decodedBytesAValue() {
    return plainMap == null ? 100 : 32;
  }

  /** Starts to read these row groups of a file that has this layout. */
  ParquetRows open(ParquetFileReader file, RowGroupPredicate groups) {
    // The dot makes a name a path from the root. Hardwood 1.0.1 takes a bare one for the first leaf
    // of that name at any depth, and every map has a leaf named "key".
    var wanted =
        tagsColumn == null
            ? ColumnProjection.all()
            : ColumnProjection.columns(key.name() + ".", tagsColumn.name() + ".");
    if (plainMap != null) {
      var columns = file.buildColumnReaders(wanted).filter(groups);
      return new ParquetMapColumns(
          columns.batchSize(ParquetMapColumns.BATCH_ROWS).build(), keyColumn, plainMap);
    }
    RowReader reader = file.buildRowReader().projection(wanted).filter(groups).build();
    return new ParquetRows() {
      @Override
      public byte @Nullable [] next(RowBuilder into) {
        if (!reader.hasNext()) {
          return null;
        }
        reader.next();
        byte[] bytes = checkKey(key.read(reader));
        tags.accept(reader, into.clear());
        return bytes;
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  static byte[] checkKey(byte @Nullable [] bytes) {
    if (bytes == null || bytes.length == 0) {
      throw new FormatException("the key is null or empty");
    }
    return bytes;
  }

  static FormatException nameless() {
    return new FormatException("a tag has a value but no name");
  }

  private static BiConsumer<StructAccessor, RowBuilder> flat(List<SchemaNode> columns) {
    // In the order of a row's tags, which spares sorting each row.
    List<Field> fields =
        columns.stream()
            .map(Field::of)
            .sorted(Comparator.comparing(Field::nameBytes, Arrays::compareUnsigned))
            .toList();
    return (row, into) -> {
      for (Field field : fields) {
        byte[] value = field.read(row);
        if (value != null && value.length > 0) {
          into.put(field.nameBytes(), value);
        }
      }
    };
  }

  private static BiConsumer<StructAccessor, RowBuilder> nested(SchemaNode column) {
    String name = column.name();
    BiConsumer<StructAccessor, RowBuilder> reader =
        switch (column) {
          case SchemaNode.GroupNode map when map.isMap() -> {
            var names = ParquetValues.of(map.getMapKey());
            var values = ParquetValues.of(map.getMapValue());
            yield (row, into) -> readMap(row.getMap(name), names, values, into);
          }
          case SchemaNode.GroupNode list
              when list.isList()
                  && list.getListElement() instanceof SchemaNode.GroupNode pair
                  && pair.isStruct()
                  && pair.children().size() == 2 -> {
            List<Field> fields = pair.children().stream().map(Field::of).toList();
            boolean swapped =
                NAME_FIELDS.contains(fields.getLast().name())
                    || fields.getFirst().name().equals("value");
            List<Field> ordered = swapped ? fields.reversed() : fields;
            yield (row, into) ->
                readPairs(row.getList(name), ordered.getFirst(), ordered.getLast(), into);
          }
          case SchemaNode.GroupNode struct when struct.isStruct() -> {
            var inner = flat(struct.children());
            yield (row, into) -> inner.accept(row.getStruct(name), into);
          }
          default ->
              throw new FormatException(
                  "the column "
                      + TableOptions.quote(name)
                      + " is not a map, a struct or a list of name-value structs");
        };
    return (row, into) -> {
      if (!row.isNull(name)) {
        reader.accept(row, into);
      }
    };
  }

  private static void readMap(
      PqMap map, ParquetValues names, ParquetValues values, RowBuilder into) {
    for (PqMap.Entry entry : map.getEntries()) {
      if (!entry.isValueNull()) {
        into.put(
            names.bytes(names.raw() ? entry.getRawKey() : entry.getKey()),
            values.bytes(values.raw() ? entry.getRawValue() : entry.getValue()));
      }
    }
  }

  private static void readPairs(PqList list, Field names, Field values, RowBuilder into) {
    for (PqStruct pair : list.structs()) {
      byte[] value = pair == null ? null : values.read(pair);
      if (pair != null && value != null) {
        byte[] name = names.read(pair);
        if (name == null) {
          throw nameless();
        }
        into.put(name, value);
      }
    }
  }
}
