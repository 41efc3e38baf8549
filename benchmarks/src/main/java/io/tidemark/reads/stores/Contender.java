package io.tidemark.reads.stores;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A store under measurement. One thread loads it and then writes; each reader has its own handle.
 */
public interface Contender extends AutoCloseable {
  /** Holds the widest row of any shape. */
  int BUFFER_BYTES = 1 << 20;

  /** Takes a snapshot: one chunk for each shard, in order. */
  void load(Iterator<RowChunk> chunks) throws Exception;

  /** Whether changes can flow into it. One that is rebuilt instead is measured at rest. */
  default boolean takesChanges() {
    return true;
  }

  default void apply(List<Change> changes) {
    throw new UnsupportedOperationException("this store takes no changes");
  }

  /** Does a slice of background work, and says whether more is waiting. */
  default boolean work() {
    return false;
  }

  /** The memory that the store accounts for, if it does. */
  default long memoryBytes() {
    return 0;
  }

  Reader reader() throws IOException;

  @Override
  default void close() {}

  /** Finds a row and gives its answer for some {@link Wanted} names, or -1 if there is none. */
  interface Matcher {
    long match(byte[] key) throws Exception;

    /** The same for several keys, in one call if the store has one. */
    default void matchAll(byte[][] keys, long[] answers) throws Exception {
      for (int i = 0; i < keys.length; i++) {
        answers[i] = match(keys[i]);
      }
    }
  }

  /** Copies go into the caller's buffer, and return the length, or -1 for what is absent. */
  abstract class Reader {
    private final TagCursor cursor = new TagCursor();

    public abstract boolean has(byte[] key) throws Exception;

    /** Copies all of a row's tags. */
    public abstract int row(byte[] key, byte[] into) throws Exception;

    /** Copies one tag's value. */
    public int tag(byte[] key, byte[] name, byte[] into) throws Exception {
      int length = row(key, into);
      return length < 0 ? -1 : pick(into, length, name, into);
    }

    public Matcher matcher(Wanted wanted) {
      var tags = new byte[BUFFER_BYTES];
      return key -> {
        int length = row(key, tags);
        return length < 0 ? -1 : wanted.match(cursor.reset(tags, 0, length));
      };
    }

    /** Finds a tag among encoded ones. */
    protected final int pick(byte[] tags, int length, byte[] name, byte[] into) {
      for (cursor.reset(tags, 0, length); cursor.next(); ) {
        if (cursor.nameLength() == name.length && cursor.compareName(name, 0, name.length) == 0) {
          System.arraycopy(tags, cursor.valueOffset(), into, 0, cursor.valueLength());
          return cursor.valueLength();
        }
      }
      return -1;
    }

    public static int copy(byte @Nullable [] tags, byte[] into) {
      if (tags == null) {
        return -1;
      }
      System.arraycopy(tags, 0, into, 0, tags.length);
      return tags.length;
    }
  }
}
