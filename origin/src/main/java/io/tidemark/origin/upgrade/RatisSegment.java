package io.tidemark.origin.upgrade;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of Ratis's log: a header, then records of a length, a protocol buffer and a CRC-32C of
 * both, then zeros.
 *
 * @param last as its name states it, or {@link #OPEN}
 */
record RatisSegment(Path file, long first, long last) {
  private static final Logger LOG = LoggerFactory.getLogger(RatisSegment.class);
  private static final long OPEN = Long.MAX_VALUE;
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

  // A field's number and wire type, as protocol buffers join them.
  private static final int TERM = 1 << 3;
  private static final int INDEX = 2 << 3;
  private static final int APPLICATION = 3 << 3 | 2;
  private static final int APPLICATION_DATA = 1 << 3 | 2;

  static Optional<RatisSegment> named(Path file) {
    var name = NAME.matcher(file.getFileName().toString());
    if (!name.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        name.group(1) != null
            ? new RatisSegment(file, Long.parseLong(name.group(1)), OPEN)
            : new RatisSegment(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
  }

  /** An open segment ends at its first bad record, which a loss of power may have torn. */
  List<RatisLog.Entry> entries() throws IOException {
    var entries = new ArrayList<RatisLog.Entry>();
    byte[] bytes = Files.readAllBytes(file);
    var in = new Decoder(bytes);
    try {
      Decoder.require(Arrays.equals(in.raw(HEADER.length), HEADER), "its header is wrong");
      while (first + entries.size() <= last && in.hasMore() && bytes[in.offset()] != 0) {
        RatisLog.Entry entry = parse(record(bytes, in));
        Decoder.require(entry.index() == first + entries.size(), "an entry is out of place");
        entries.add(entry);
      }
      Decoder.require(last == OPEN || first + entries.size() > last, "it is cut short");
    } catch (MalformedException e) {
      if (last != OPEN) {
        throw new MalformedException(file.getFileName() + ": " + e.getMessage());
      }
      LOG.warn("{} is torn after {} entries: {}", file, entries.size(), e.getMessage());
    }
    return entries;
  }

  private static Decoder record(byte[] bytes, Decoder in) {
    int start = in.offset();
    int length = in.count();
    int body = in.skip(length);
    var sum = new CRC32C();
    sum.update(bytes, start, in.offset() - start);
    int stated = ByteBuffer.wrap(in.raw(Integer.BYTES)).getInt();
    Decoder.require(stated == (int) sum.getValue(), "an entry fails its checksum");
    return new Decoder(bytes, body, length);
  }

  private static RatisLog.Entry parse(Decoder in) {
    long term = 0;
    long index = 0;
    byte[] data = {};
    while (in.hasMore()) {
      int field = in.upTo(Integer.MAX_VALUE);
      switch (field) {
        case TERM -> term = in.varint();
        case INDEX -> index = in.varint();
        case APPLICATION -> data = data(new Decoder(in.bytes()));
        default -> skip(field, in);
      }
    }
    return new RatisLog.Entry(term, index, data);
  }

  private static byte[] data(Decoder in) {
    while (in.hasMore()) {
      int field = in.upTo(Integer.MAX_VALUE);
      if (field == APPLICATION_DATA) {
        return in.bytes();
      }
      skip(field, in);
    }
    throw new MalformedException("an entry holds no data");
  }

  private static void skip(int field, Decoder in) {
    switch (field & 7) {
      case 0 -> in.varint();
      case 2 -> in.skip(in.count());
      default -> throw new MalformedException("an entry has a field of an unknown type");
    }
  }
}
