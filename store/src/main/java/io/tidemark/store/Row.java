package io.tidemark.store;

import static io.tidemark.store.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.MalformedException;
import io.tidemark.core.RowEditor;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A row as a view shows it, read in place. Text stands for its UTF-8 bytes.
 *
 * <p>It belongs to its view's thread. Once the view is closed or expired, every method throws
 * {@link ViewExpiredException}; on damaged memory, {@link DivergedException}.
 */
public final class Row {
  /** The length of a tag that the row does not have. */
  public static final int ABSENT = -1;

  /** A view keeps no larger buffer than this between visits. */
  private static final int KEPT_BUFFER_BYTES = 64 << 10;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int PREFETCHED_BYTES = 2048;

  /** In place of an opening, says that the last lookup found no row. */
  private static final long NOWHERE = -1;

  private @Nullable TableView view;
  private long opening;
  private long body;
  private int length;
  private int tagsOffset;

  /** Java has no prefetch instruction, and drops loads whose result goes nowhere. */
  @SuppressWarnings({"UnusedVariable", "FieldCanBeLocal"})
  private int prefetched;

  /** A row that points nowhere, for {@link TableView#get(byte[], int, int, Row)} to fill. */
  public Row() {}

  @SuppressWarnings("ReferenceEquality")
  Row point(TableView owner, long ownerOpening, long block, int keyLength) {
    // Spares a reused row the collector's write barrier.
    if (view != owner) {
      view = owner;
    }
    opening = ownerOpening;
    body = Block.body(block);
    length = Block.length(block);
    tagsOffset = Block.prefixBytes(keyLength) + keyLength;
    return this;
  }

  void clear() {
    opening = NOWHERE;
  }

  private TableView validView() {
    if (view == null || opening == NOWHERE) {
      throw new ViewExpiredException("the row was not found");
    }
    view.requireValid(opening);
    return view;
  }

  public boolean has(byte[] name) {
    boolean found = findValue(name) != ABSENT;
    validView();
    return found;
  }

  /** Returns the length of a tag's value or {@link #ABSENT}, and copies the value if it fits. */
  public int tag(byte[] name, byte[] into) {
    long value = findValue(name);
    if (value != ABSENT && (int) value <= into.length) {
      Block.read(body + (value >>> 32), into, 0, (int) value);
    }
    validView();
    return (int) value;
  }

  /** A copy of a tag's value, or null. */
  public byte @Nullable [] tag(byte[] name) {
    long value = findValue(name);
    validView();
    return value == ABSENT ? null : copy((int) (value >>> 32), new byte[(int) value], (int) value);
  }

  public @Nullable String tag(String name) {
    byte[] value = tag(name.getBytes(UTF_8));
    return value == null ? null : new String(value, UTF_8);
  }

  /** The size of the encoded tags. */
  public int tagsLength() {
    validView();
    return length - tagsOffset;
  }

  /** Returns {@link #tagsLength}, and copies the encoded tags if they fit. */
  public int copyTags(byte[] into) {
    int size = tagsLength();
    if (size <= into.length) {
      copy(tagsOffset, into, size);
    }
    return size;
  }

  /** A copy of all tags, which outlives the view. */
  public Tags tags() {
    int size = tagsLength();
    try {
      return Tags.fromEncoded(copy(tagsOffset, new byte[size], size));
    } catch (MalformedException e) {
      throw damaged();
    }
  }

  /** Visits each tag in order, making no garbage. The cursor is valid only during the call. */
  public void forEach(Consumer<TagCursor> visitor) {
    TableView owner = validView();
    int size = length - tagsOffset;
    TagCursor cursor = owner.borrowCursor();
    byte[] buffer = cursor.array().length >= size ? cursor.array() : new byte[size + size / 4];
    cursor.reset(copy(tagsOffset, buffer, size), 0, size);
    while (advance(cursor)) {
      visitor.accept(cursor);
    }
    if (buffer.length <= KEPT_BUFFER_BYTES) {
      owner.returnCursor(cursor);
    }
  }

  private boolean advance(TagCursor cursor) {
    try {
      return cursor.next();
    } catch (MalformedException e) {
      throw damaged();
    }
  }

  /** Loads the editor with a copy of the row. */
  public RowEditor copyTo(RowEditor editor) {
    validView();
    copy(0, editor.buffer(length), length);
    return editor.loaded(length);
  }

  private byte[] copy(int offset, byte[] into, int count) {
    Block.read(body + offset, into, 0, count);
    validView();
    return into;
  }

  /** The value's offset in the row above its length, or {@link #ABSENT}. Callers then validate. */
  private long findValue(byte[] name) {
    validView();
    prefetch();
    long end = body + length;
    for (long at = body + tagsOffset; at < end; ) {
      int nameLength = lengthAt(at, end);
      long nameStart = at + Block.prefixBytes(nameLength);
      int valueLength = lengthAt(nameStart + nameLength, end);
      long valueStart = nameStart + nameLength + Block.prefixBytes(valueLength);
      at = valueStart + valueLength;
      if (at > end) {
        throw damaged();
      }
      if (nameLength == name.length && Block.equal(nameStart, name, 0, nameLength)) {
        return (valueStart - body) << 32 | valueLength;
      }
    }
    return ABSENT;
  }

  /** Starts the row's cache misses all at once. The search alone would take them one by one. */
  private void prefetch() {
    int sum = 0;
    for (int i = CACHE_LINE_BYTES; i < Math.min(length, PREFETCHED_BYTES); i += CACHE_LINE_BYTES) {
      sum += MEMORY.get(JAVA_BYTE, body + i);
    }
    prefetched = sum;
  }

  private int lengthAt(long at, long end) {
    int first = at < end ? MEMORY.get(JAVA_BYTE, at) : -1;
    return first >= 0 ? first : longLengthAt(at, end);
  }

  private int longLengthAt(long at, long end) {
    int count = 0;
    for (int i = 0; i < 5 && at + i < end; i++) {
      byte next = MEMORY.get(JAVA_BYTE, at + i);
      count |= (next & 0x7F) << (7 * i);
      if (next >= 0 && count >= 0) {
        return count;
      }
    }
    throw damaged();
  }

  private DivergedException damaged() {
    validView();
    return new DivergedException("the row's memory is damaged; it awaits repair");
  }
}
