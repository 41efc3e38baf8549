package io.tidemark.sidecar.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.codec.Decoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses commands: arrays of bulk strings, or one line of words as a health check sends. */
final class Requests {
  /** Keys and names are at most 1 KiB, so this is over a thousand of them. */
  static final int MAX_BYTES = 2 << 20;

  private static final int INCOMPLETE = -1;

  private Requests() {}

  /**
   * Takes the next command's words from the buffer, or leaves it as it was and returns null.
   *
   * @throws MalformedException if it is no command, or too large
   */
  static @Nullable List<byte[]> next(ByteBuf in) {
    if (!in.isReadable()) {
      return null;
    }
    int start = in.readerIndex();
    List<byte[]> words = in.getByte(start) == '*' ? array(in) : line(in);
    if (words == null) {
      Decoder.require(in.readerIndex(start).readableBytes() <= MAX_BYTES, "command too large");
    }
    return words;
  }

  private static @Nullable List<byte[]> array(ByteBuf in) {
    int count = number(in, '*');
    if (count == INCOMPLETE) {
      return null;
    }
    var words = new ArrayList<byte[]>(Math.min(count, 16));
    while (words.size() < count) {
      int length = number(in, '$');
      if (length == INCOMPLETE || in.readableBytes() < length + 2) {
        return null;
      }
      var word = new byte[length];
      in.readBytes(word);
      Decoder.require(in.readByte() == '\r' && in.readByte() == '\n', "expected a line break");
      words.add(word);
    }
    return words;
  }

  private static int number(ByteBuf in, char marker) {
    if (!in.isReadable()) {
      return INCOMPLETE;
    }
    Decoder.require(in.readByte() == marker, "expected a bulk string");
    int value = 0;
    while (in.readableBytes() >= 2) {
      byte next = in.readByte();
      if (next == '\r') {
        Decoder.require(in.readByte() == '\n', "expected a line break");
        return value;
      }
      value = value * 10 + next - '0';
      Decoder.require(next >= '0' && next <= '9' && value <= MAX_BYTES, "invalid length");
    }
    return INCOMPLETE;
  }

  private static @Nullable List<byte[]> line(ByteBuf in) {
    int length = in.bytesBefore((byte) '\n');
    if (length < 0) {
      return null;
    }
    String line = in.readCharSequence(length + 1, UTF_8).toString();
    Decoder.require(
        !line.contains("\"") && !line.contains("'"), "an inline command cannot have quotes");
    return Arrays.stream(line.split("\\s+"))
        .filter(word -> !word.isEmpty())
        .map(word -> word.getBytes(UTF_8))
        .toList();
  }
}
