package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.SchemaNode;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Numerals;
import io.tidemark.formats.FloatingPoint;
import io.tidemark.formats.FormatException;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;

/** Turns the values of one Parquet column into the bytes of keys, names and tags. */
enum ParquetValues {
  /** Text or binary, taken raw: decoding would replace bytes that are not UTF-8. */
  BYTES,
  UNSIGNED,
  FLOATING,
  /** The items of a list of floats, which {@link #of} never gives. */
  PACKED,
  /** Integers, booleans, decimals, dates, times and UUIDs. */
  PRINTED;

  static ParquetValues of(SchemaNode column) {
    if (!(column instanceof SchemaNode.PrimitiveNode leaf)
        || leaf.repetitionType() == RepetitionType.REPEATED) {
      throw new FormatException(
          "the column "
              + TableOptions.quote(column.name())
              + " is nested: flatten it, or if it holds all the tags, give --tags-column");
    }
    return ofEach(leaf);
  }

  /** As {@link #of}, for a column that may be repeated. */
  static ParquetValues ofEach(SchemaNode.PrimitiveNode leaf) {
    PhysicalType type = leaf.type();
    return switch (leaf.logicalType()) {
      case LogicalType.IntType whole when !whole.isSigned() -> UNSIGNED;
      case LogicalType.Float16Type _ -> FLOATING;
      case LogicalType.DecimalType _, LogicalType.UuidType _ -> PRINTED;
      case LogicalType.IntervalType _ ->
          throw new FormatException(
              "the column "
                  + TableOptions.quote(leaf.name())
                  + " holds intervals: cast it to text");
      case null, default ->
          switch (type) {
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> BYTES;
            case FLOAT, DOUBLE -> FLOATING;
            case BOOLEAN, INT32, INT64, INT96 -> PRINTED;
          };
    };
  }

  static boolean holdsTimestamps(SchemaNode.PrimitiveNode leaf) {
    return leaf.type() == PhysicalType.INT96
        || leaf.logicalType() instanceof LogicalType.TimestampType;
  }

  /** Whether {@link #print} takes the stored value, and not the one that its logical type gives. */
  boolean raw() {
    return this == BYTES || this == UNSIGNED;
  }

  /** Appends a value's text. */
  void print(Object value, Encoder out) {
    if (value instanceof byte[] bytes) {
      out.raw(bytes);
    } else if (this == PRINTED
        && (value instanceof Integer || value instanceof Long)
        && Math.abs(((Number) value).doubleValue()) < 1e15) {
      byte[] room = out.reserve(Numerals.ROOM_BYTES);
      out.length(Numerals.print(((Number) value).longValue(), 0, room, out.length()));
    } else {
      out.raw(text(value).getBytes(UTF_8));
    }
  }

  private String text(Object value) {
    return switch (value) {
      case Long number when this == UNSIGNED -> Long.toUnsignedString(number);
      case Integer number when this == UNSIGNED -> Integer.toUnsignedString(number);
      case BigDecimal number -> number.toPlainString();
      // Data frames store whole numbers with gaps as doubles, and a counter must read "3".
      case Number number when this == FLOATING && Double.isFinite(number.doubleValue()) ->
          FloatingPoint.text(number);
      case LocalDateTime time -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      default -> value.toString();
    };
  }
}
