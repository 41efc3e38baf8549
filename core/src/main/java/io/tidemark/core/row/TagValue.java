package io.tidemark.core.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** A tag's value in a {@link RowDraft}: in place, or a counter that is printed when it is read. */
final class TagValue {
  private static final byte[] NO_BYTES = {};

  final int length;
  final long deadline;

  /** Whether a change needs its text, so that a narrowed draft must keep that. */
  boolean isRead;

  private final int offset;
  private byte @Nullable [] array;
  private boolean parsed;
  private boolean isCounter;
  private long counter;

  TagValue(TagCursor tag) {
    array = tag.array();
    offset = tag.valueOffset();
    length = tag.valueLength();
    deadline = tag.deadline();
  }

  TagValue(String text, long deadline) {
    this.deadline = deadline;
    array = text.getBytes(ISO_8859_1);
    offset = 0;
    length = text.length();
  }

  TagValue(long counter, long deadline) {
    this.counter = counter;
    this.deadline = deadline;
    parsed = true;
    isCounter = true;
    offset = 0;
    int characters = counter < 0 ? 2 : 1;
    for (long rest = counter / 10; rest != 0; rest /= 10) {
      characters++;
    }
    length = characters;
  }

  private byte[] array() {
    if (array == null) {
      array = Long.toString(counter).getBytes(ISO_8859_1);
    }
    return array;
  }

  /** One character for each byte. */
  String text() {
    return new String(array(), offset, length, ISO_8859_1);
  }

  /** Whether it spells a counter. */
  boolean isCounter() {
    if (!parsed) {
      parsed = true;
      try {
        // Latin-1 has no digits but ASCII's, which parseLong would otherwise accept.
        counter = Long.parseLong(text());
        isCounter = true;
      } catch (NumberFormatException e) {
        isCounter = false;
      }
    }
    return isCounter;
  }

  /** 0 if it spells none. */
  long counter() {
    return isCounter() ? counter : 0;
  }

  void forgetText() {
    array = NO_BYTES;
  }

  /** Appends all that follows a tag's name. */
  void writeTo(Encoder out) {
    Deadlines.append(out, deadline).bytes(array(), offset, length);
  }
}
