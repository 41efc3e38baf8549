package io.tidemark.formats.table;

import static io.tidemark.formats.table.ParquetColumn.require;

import com.github.luben.zstd.Zstd;
import dev.hardwood.metadata.CompressionCodec;
import io.tidemark.core.HeapShare;
import io.tidemark.formats.FormatException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;

/** Unpacks Parquet's pages. */
final class ParquetCodecs {
  private ParquetCodecs() {}

  /** The content of a page, which must be {@code size} bytes. */
  static byte[] unpack(CompressionCodec codec, ByteBuffer page, int size) throws IOException {
    require(size >= 0, "a page has a negative size");
    require(
        size <= HeapShare.FILES.bytes() / 2,
        "a page is too large for this heap: write smaller row groups, or raise -Xmx in TIDEMARK_JAVA_OPTS");
    int count = page.remaining();
    // A range from object storage is on the heap already, and a huge one must not be there twice.
    boolean inPlace =
        page.hasArray() && codec != CompressionCodec.UNCOMPRESSED && codec != CompressionCodec.LZ4;
    byte[] packed = inPlace ? page.array() : new byte[count];
    int from = inPlace ? page.arrayOffset() + page.position() : 0;
    if (!inPlace) {
      page.get(packed);
    }
    var stream = new ByteArrayInputStream(packed, from, count);
    var out = codec == CompressionCodec.UNCOMPRESSED ? packed : new byte[size];
    long length =
        switch (codec) {
          case UNCOMPRESSED -> count;
          // Snappy writes as much as the data says, whatever room it is given.
          case SNAPPY ->
              Snappy.uncompressedLength(packed, from, count) == size
                  ? Snappy.uncompress(packed, from, count, out, 0)
                  : -1;
          case ZSTD -> Zstd.decompressByteArray(out, 0, size, packed, from, count);
          case GZIP -> fill(out, new GZIPInputStream(stream, 1 << 16));
          case BROTLI -> fill(out, new BrotliInputStream(stream));
          case LZ4_RAW -> lz4(packed, from, count, out, 0);
          case LZ4 -> framedOrRawLz4(packed, out);
          case LZO ->
              throw new FormatException("its pages are LZO: write them with Snappy or zstd");
        };
    require(length == size, "a page does not unpack to its size");
    return out;
  }

  private static long fill(byte[] out, InputStream source) throws IOException {
    try (source) {
      return source.readNBytes(out, 0, out.length) + (source.read() < 0 ? 0L : 1L);
    }
  }

  /** Under this one name Spark and Hive write Hadoop's frames, and old Arrow a bare block. */
  private static int framedOrRawLz4(byte[] packed, byte[] out) {
    try {
      return hadoopLz4(packed, out);
    } catch (IllegalStateException | LZ4Exception e) {
      return lz4(packed, 0, packed.length, out, 0);
    }
  }

  /**
   * A frame is its unpacked size, and then as many blocks as that takes, each behind its length.
   */
  private static int hadoopLz4(byte[] packed, byte[] out) {
    var in = ByteBuffer.wrap(packed);
    int at = 0;
    while (in.hasRemaining()) {
      for (int end = at + length(in, out.length - at); at < end; ) {
        int length = length(in, in.remaining() - Integer.BYTES);
        at += lz4(packed, in.position(), length, out, at);
        in.position(in.position() + length);
      }
    }
    return at;
  }

  private static int length(ByteBuffer in, int most) {
    int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
    require(length >= 0 && length <= most, "a frame is cut off");
    return length;
  }

  private static int lz4(byte[] packed, int offset, int length, byte[] out, int at) {
    return LZ4Factory.fastestInstance()
        .safeDecompressor()
        .decompress(packed, offset, length, out, at, out.length - at);
  }
}
