package io.tidemark.store;

import static org.junit.platform.commons.support.ReflectionSupport.tryToReadFieldValue;

import io.tidemark.store.memory.Block;
import java.util.List;
import java.util.NavigableMap;
import org.junit.platform.commons.function.Try;

/** Damages memory that the store lets nobody reach. */
public final class Rot {
  private Rot() {}

  /** Flips a bit in the edits that wait in the table's stage, and says whether any do. */
  public static boolean inWaitingEdits(Table table) {
    var pending = (NavigableMap<?, ?>) field(field(field(table, "stage"), "edits"), "pending");
    if (pending.isEmpty()) {
      return false;
    }
    long body =
        Block.body((Long) field(((List<?>) pending.firstEntry().getValue()).getFirst(), "block"));
    Block.write(body, new byte[] {(byte) (Block.word(body) ^ 1)}, 0, 1);
    return true;
  }

  private static Object field(Object owner, String name) {
    return Try.call(() -> tryToReadFieldValue(owner.getClass().getDeclaredField(name), owner).get())
        .getOrThrow(IllegalStateException::new);
  }
}
