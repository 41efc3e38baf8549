package io.tidemark.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.Utf8;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowEditor;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.memory.Block;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A row as a view shows it, read in place, without the tags that have expired by the view's time.
 * Text stands for its UTF-8 bytes.
 *
 * <p>It belongs to its view's thread. Once the view is closed or expired, every method throws
 * {@link ViewExpiredException}; on damaged memory, {@link DivergedException}.
 */
public final class Row {
  /** The length of a tag that the row does not have. */
  public static final int ABSENT = -1;

  /** In place of an opening, says that the last lookup found no row. */
  private static final long NOWHERE = -1;

  private @Nullable TableView view;
  private long opening;
  private long body;
  private int length;
  private int tagsOffset;
  private int shard;

  /** A row that points nowhere, for {@link TableView#get(byte[], int, int, Row)} to fill. */
  public Row() {}

  @SuppressWarnings("ReferenceEquality")
  Row point(TableView owner, long ownerOpening, long block, int keyLength, int rowShard) {
    shard = rowShard;
    // Spares a reused row the collector's write barrier.
    if (view != owner) {
      view = owner;
    }
    opening = ownerOpening;

    body = Block.body(block);
    length = Block.length(block);
    tagsOffset = RowLayout.prefixBytes(keyLength) + keyLength;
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

  /** Whether the last lookup into it found a row. If not, every other method throws. */
  public boolean exists() {
    return view != null && opening != NOWHERE;
  }

  public boolean has(byte[] name) {
    return present(find(name));
  }

  public boolean has(TagName name) {
    return present(find(name));
  }

  private boolean present(@Nullable FoundValue value) {
    validView();
    return value != null;
  }

  /** Returns the length of a tag's value or {@link #ABSENT}, and copies the value if it fits. */
  public int tag(byte[] name, byte[] into) {
    return copy(find(name), into);
  }

  /** As {@link #tag(byte[], byte[])}. */
  public int tag(TagName name, byte[] into) {
    return copy(find(name), into);
  }

  private int copy(@Nullable FoundValue value, byte[] into) {
    int size = value == null ? ABSENT : value.measure();
    if (value != null && size <= into.length) {
      value.copyTo(into);
    }
    validView();
    return size;
  }

  /** A copy of a tag's value, or null. */
  public byte @Nullable [] tag(byte[] name) {
    FoundValue value = find(name);
    validView();
    if (value == null) {
      return null;
    }
    var bytes = new byte[value.measure()];
    value.copyTo(bytes);
    validView();
    return bytes;
  }

  public @Nullable String tag(String name) {
    byte[] value = Utf8.isText(name) ? tag(name.getBytes(UTF_8)) : null;
    return value == null ? null : new String(value, UTF_8);
  }

  /**
   * A tag's value as a whole number, or {@code otherwise} if the row lacks the tag or an increment
   * would not take its value for a number.
   */
  public long number(TagName name, long otherwise) {
    FoundValue value = parsed(name);
    return value != null && value.scale == 0 ? value.digits : otherwise;
  }

  /**
   * A tag's value as a number, or {@code otherwise} if the row lacks the tag or its value is not
   * digits with an optional sign, fraction and exponent, such as {@code -0.734} or {@code 5.0E-4}.
   * With up to 15 digits, from 1e-7 to 1e22, it is the nearest double. Otherwise it may be a few
   * units in the last place from that.
   */
  public double decimal(TagName name, double otherwise) {
    FoundValue value = parsed(name);
    return value == null || value.scale == FoundValue.TEXT
        ? otherwise
        : FoundValue.toDouble(value.digits, value.scale);
  }

  /**
   * Returns how many floats a packed tag holds, and copies them if they fit. It is {@link #ABSENT}
   * if the row lacks the tag, or its length is no multiple of four bytes.
   */
  public int floats(TagName name, float[] into) {
    FoundValue value = find(name);
    int size = value == null ? ABSENT : value.measure();
    int count = size % Float.BYTES == 0 ? size / Float.BYTES : ABSENT;
    if (value != null && count > 0 && count <= into.length) {
      value.copyTo(into);
    }
    validView();
    return count;
  }

  /** The Unix second from which a tag is gone, {@link Deadlines#NEVER}, or {@link #ABSENT}. */
  public long deadline(TagName name) {
    return deadlineOf(find(name));
  }

  /** As {@link #deadline(TagName)}. */
  public long deadline(byte[] name) {
    return deadlineOf(find(name));
  }

  /** As {@link #deadline(TagName)}. */
  public long deadline(String name) {
    return Utf8.isText(name) ? deadline(name.getBytes(UTF_8)) : ABSENT;
  }

  private long deadlineOf(@Nullable FoundValue value) {
    validView();
    return value == null ? ABSENT : value.deadline;
  }

  private @Nullable FoundValue parsed(TagName name) {
    FoundValue value = find(name);
    if (value != null) {
      value.parse();
    }
    validView();
    return value;
  }

  /** Looks for all the matcher's names in one pass, and returns how many of them the row has. */
  public int match(TagMatcher matcher) {
    matcher.clear();
    TableView owner = validView();
    try {
      matcher.resolve(owner.dictionary());
      owner.finder().match(body + tagsOffset, body + length, matcher, owner.dictionary());
    } catch (MalformedException e) {
      throw damaged();
    }
    matcher.hideExpired(validView());
    return matcher.count();
  }

  /** The size of the encoded tags, as {@link Tags} has them. */
  public int tagsLength() {
    TableView owner = validView();
    try {
      if (TagFinder.timed(body + tagsOffset, body + length)
          && owner.finder().anyExpired(body + tagsOffset, body + length, owner.time())) {
        TableView.WholeTags live = unpack(owner);
        owner.giveBack(live);
        return live.buffer().length();
      }
      return storedLength();
    } catch (MalformedException e) {
      throw damaged();
    }
  }

  int storedLength() {
    try {
      int size = ImageReader.canonicalBytes(body + tagsOffset, body + length);
      validView();
      return size;
    } catch (MalformedException e) {
      throw damaged();
    }
  }

  /** Returns {@link #tagsLength}, and copies the encoded tags if they fit. */
  public int copyTags(byte[] into) {
    int size = tagsLength();
    if (size <= into.length) {
      copyTags(into, 0, size);
    }
    return size;
  }

  private void copyTags(byte[] into, int offset, int size) {
    TableView owner = validView();
    TableView.WholeTags tags = unpack(owner);
    if (tags.buffer().length() != size) {
      throw damaged();
    }
    System.arraycopy(tags.buffer().array(), 0, into, offset, size);
    owner.giveBack(tags);
  }

  /** A copy of all tags, which outlives the view. */
  public Tags tags() {
    var encoded = new byte[tagsLength()];
    copyTags(encoded, 0, encoded.length);
    try {
      return Tags.fromEncoded(encoded);
    } catch (MalformedException e) {
      throw damaged();
    }
  }

  /** Visits each tag in order, making no garbage. The cursor is valid only during the call. */
  public void forEach(Consumer<TagCursor> visitor) {
    TableView owner = validView();
    TableView.WholeTags tags = unpack(owner);
    TagCursor cursor = tags.cursor().reset(tags.buffer().array(), 0, tags.buffer().length());
    while (advance(cursor)) {
      visitor.accept(cursor);
    }
    owner.giveBack(tags);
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
    int size = tagsLength();
    byte[] row = editor.buffer(tagsOffset + size);
    Block.read(body, row, 0, tagsOffset);
    copyTags(row, tagsOffset, size);
    return editor.loaded(tagsOffset + size);
  }

  private TableView.WholeTags unpack(TableView owner) {
    TableView.WholeTags tags = owner.borrow();
    Encoder buffer = tags.buffer().length(0);
    try {
      tags.reader().readTags(body + tagsOffset, body + length, buffer, null);
      if (TagFinder.timed(body + tagsOffset, body + length)) {
        buffer.length(Deadlines.sweep(buffer.array(), 0, buffer.length(), owner.time()));
      }
    } catch (MalformedException e) {
      throw damaged();
    }
    validView();
    return tags;
  }

  private @Nullable FoundValue find(TagName name) {
    TableView owner = validView();
    try {
      return find(owner, name.id(owner.dictionary()), name.bytes);
    } catch (MalformedException e) {
      throw damaged();
    }
  }

  private @Nullable FoundValue find(byte[] name) {
    TableView owner = validView();
    int hash = NameTable.hash(name, 0, name.length);
    try {
      return find(owner, owner.dictionary().find(name, hash), name);
    } catch (MalformedException e) {
      throw damaged();
    }
  }

  /** Callers validate once they have read the value. */
  private @Nullable FoundValue find(TableView owner, int id, byte[] name) {
    TagFinder finder = owner.finder();
    return finder.find(body + tagsOffset, body + length, id, name)
            && (finder.value.deadline == Deadlines.NEVER || finder.value.deadline > owner.time())
        ? finder.value
        : null;
  }

  private DivergedException damaged() {
    validView().suspect(shard);
    return new DivergedException("the row's memory is damaged; it awaits repair");
  }
}
