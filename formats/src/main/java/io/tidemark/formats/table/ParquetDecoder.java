package io.tidemark.formats.table;

import static io.tidemark.formats.table.ParquetColumn.require;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.encoding.DeltaByteArrayDecoder;
import dev.hardwood.internal.encoding.DeltaLengthByteArrayDecoder;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import io.tidemark.core.codec.Decoder;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The values of one page that has no dictionary, as boxed numbers, booleans or arrays of bytes. */
interface ParquetDecoder {
  Object next() throws IOException;

  /** For a page that stands at its first value, and has at most {@code cells} of them. */
  static ParquetDecoder of(ColumnSchema column, Encoding encoding, ByteBuffer page, int cells)
      throws IOException {
    boolean flags = column.type() == PhysicalType.BOOLEAN;
    return switch (encoding) {
      case PLAIN -> flags ? flags(ParquetRuns.packed(page, 1)) : () -> plain(column, page);
      case RLE -> {
        require(flags, "only booleans can be in runs");
        yield flags(new ParquetRuns(page.position(page.position() + Integer.BYTES), 1));
      }
      case BYTE_STREAM_SPLIT -> split(column, page.slice());
      case DELTA_BINARY_PACKED -> {
        var numbers = new DeltaBinaryPackedDecoder(take(page, page.remaining()), 0);
        yield column.type() == PhysicalType.INT32 ? numbers::readInt : numbers::readLong;
      }
      case DELTA_LENGTH_BYTE_ARRAY -> {
        byte[] rest = take(page, page.remaining());
        var texts = new DeltaLengthByteArrayDecoder(rest, 0);
        texts.initialize(deltas(rest, cells));
        yield () -> {
          ByteBuffer text = texts.readValue();
          return take(text, text.remaining());
        };
      }
      case DELTA_BYTE_ARRAY -> {
        byte[] rest = take(page, page.remaining());
        var texts = new DeltaByteArrayDecoder(rest, 0);
        texts.initialize(deltas(rest, cells));
        yield texts::readValue;
      }
      default -> throw new IllegalStateException("values cannot have the encoding " + encoding);
    };
  }

  private static ParquetDecoder flags(ParquetRuns bits) {
    return () -> bits.next() != 0;
  }

  private static Object plain(ColumnSchema column, ByteBuffer in) {
    return switch (column.type()) {
      case INT32 -> Integer.valueOf(in.getInt());
      case INT64 -> Long.valueOf(in.getLong());
      case FLOAT -> Float.valueOf(in.getFloat());
      case DOUBLE -> Double.valueOf(in.getDouble());
      case BYTE_ARRAY -> take(in, in.getInt());
      default -> take(in, width(column));
    };
  }

  private static int width(ColumnSchema column) {
    return switch (column.type()) {
      case INT32, FLOAT -> 4;
      case INT64, DOUBLE -> 8;
      case INT96 -> 12;
      case FIXED_LEN_BYTE_ARRAY -> column.typeLength();
      case BOOLEAN, BYTE_ARRAY -> throw new IllegalStateException("its values have no one width");
    };
  }

  /** The first bytes of all values come first, then all the second ones, and so on. */
  private static ParquetDecoder split(ColumnSchema column, ByteBuffer streams) {
    int width = width(column);
    int count = streams.remaining() / width;
    var joined = new byte[count * width];
    for (int i = 0; i < joined.length; i++) {
      joined[i] = streams.get(i % width * count + i / width);
    }
    ByteBuffer values = ByteBuffer.wrap(joined).order(LITTLE_ENDIAN);
    return () -> plain(column, values);
  }

  /** How many values there are, which follows the sizes of the blocks. */
  private static int deltas(byte[] page, int cells) {
    var header = new Decoder(page);
    header.varint();
    header.varint();
    return header.upTo(cells);
  }

  private static byte[] take(ByteBuffer in, int length) {
    require(length >= 0 && length <= in.remaining(), "a value passes the end of its page");
    var value = new byte[length];
    in.get(value);
    return value;
  }
}
