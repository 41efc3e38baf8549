package io.tidemark.formats.table;

import io.tidemark.formats.ByteWords;
import io.tidemark.formats.RowBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lines that nearly all tables consist of, several times as fast as a JSON parser: the
 * key and then the tags, all as ASCII strings without escapes or as whole numbers. It judges no
 * other line, so what is valid, and what is said of the rest, stays the parser's business. One
 * thread.
 */
final class PlainRow {

  private static final byte[] KEY = {'k', 'e', 'y'};
  private static final byte[] TAGS = {'t', 'a', 'g', 's'};

  /** No name is too long for the parser in a line of this size. */
  private static final int LINE_BYTES = 48_000;

  private final byte[] bytes;
  private int at;
  private int end;

  /** Where the text of the last string or number lies. */
  private int from;

  private int to;

  /** Reads lines that lie in this array. */
  PlainRow(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Puts a line's tags into the builder and returns its key; null if the line is not plain. */
  byte @Nullable [] read(int offset, int length, RowBuilder tags) {
    at = offset;
    end = offset + length;
    if (length > LINE_BYTES || !take('{') || !field(KEY) || !value()) {
      return null;
    }
    byte[] key = Arrays.copyOfRange(bytes, from, to);
    boolean plain = take(',') && field(TAGS) && take('{') && tags(tags.clear()) && take('}');
    skipSpace();
    return plain && at == end ? key : null;
  }

  private boolean tags(RowBuilder tags) {
    if (take('}')) {
      return true;
    }
    do {
      if (!string() || !take(':')) {
        return false;
      }
      tags.add(bytes, from, to - from);
      if (!value()) {
        return false;
      }
      tags.add(bytes, from, to - from);
    } while (take(','));
    return take('}');
  }

  private boolean field(byte[] name) {
    return string() && Arrays.equals(bytes, from, to, name, 0, name.length) && take(':');
  }

  private boolean value() {
    return string() || wholeNumber();
  }

  private boolean wholeNumber() {
    from = at;
    while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
      at++;
    }
    to = at;
    return to > from && (bytes[from] != '0' || to == from + 1);
  }

  /** Looks at eight bytes at a time, and so declines a string that ends the array. */
  private boolean string() {
    if (!take('"')) {
      return false;
    }
    for (int next = at; next < end && next <= bytes.length - Long.BYTES; next += Long.BYTES) {
      long word = ByteWords.at(bytes, next);
      long stops =
          ByteWords.equalTo(word, '"')
              | ByteWords.equalTo(word, '\\')
              | ByteWords.unprintable(word);
      if (stops != 0) {
        from = at;
        to = next + ByteWords.first(stops);
        if (to < end && bytes[to] == '"') {
          at = to + 1;
          return true;
        }
        break;
      }
    }
    at = end;
    return false;
  }

  private boolean take(char expected) {
    if (at < end && bytes[at] != expected) {
      skipSpace();
    }
    boolean found = at < end && bytes[at] == expected;
    at += found ? 1 : 0;
    return found;
  }

  private void skipSpace() {
    while (at < end && (bytes[at] == ' ' || bytes[at] == '\r')) {
      at++;
    }
  }
}
