package io.tidemark.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.TagCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Prints the usual tags, which are ASCII that JSON does not escape, eight bytes at a time. */
final class PlainTags {
  /** A wider row is streamed, as its text would be held twice. */
  private static final int WIDEST_BYTES = 16 << 10;

  private final byte[] tags;
  private final byte[] text;
  private int length;
  private long escaped;

  private PlainTags(byte[] all, int offset, int count) {
    tags = Arrays.copyOfRange(all, offset, offset + count + Long.BYTES);
    // Six bytes of punctuation take the place of a tag's two lengths.
    text = new byte[3 * count + 2 * Long.BYTES];
  }

  /** Encoded tags as a JSON object, or null unless they are of that kind. */
  static @Nullable String json(byte[] tags, int offset, int length) {
    return length == 0 || length > WIDEST_BYTES
        ? null
        : new PlainTags(tags, offset, length).print();
  }

  private @Nullable String print() {
    var tag = new TagCursor().reset(tags, 0, tags.length - Long.BYTES);
    while (escaped == 0 && tag.next()) {
      quote(length == 0 ? '{' : ',', tag.nameOffset(), tag.nameLength());
      quote(':', tag.valueOffset(), tag.valueLength());
    }
    text[length++] = '}';
    return escaped == 0 ? new String(text, 0, length, ISO_8859_1) : null;
  }

  private void quote(char before, int offset, int count) {
    text[length] = (byte) before;
    text[length + 1] = '"';
    int start = length + 2;
    for (int done = 0; done < count; done += Long.BYTES) {
      long word = ByteWords.at(tags, offset + done);
      ByteWords.put(text, start + done, word);
      long marks =
          ByteWords.unprintable(word)
              | ByteWords.equalTo(word, '"')
              | ByteWords.equalTo(word, '\\');
      escaped |= marks << (Byte.SIZE * Math.max(0, done + Long.BYTES - count));
    }
    text[start + count] = '"';
    length = start + count + 1;
  }
}
