package io.tidemark.store;

import static org.junit.platform.commons.support.ReflectionSupport.tryToReadFieldValue;

import java.util.List;
import java.util.NavigableMap;

/** Damages memory that the store lets nobody reach. */
public final class Rot {
  private Rot() {}

  /** Flips a bit in the edits that wait in the table's stage. */
  public static void inWaitingEdits(Table table) throws Exception {
    var pending = (NavigableMap<?, ?>) field(field(field(table, "stage"), "edits"), "pending");
    long body =
        Block.body((Long) field(((List<?>) pending.firstEntry().getValue()).getFirst(), "block"));
    Block.write(body, new byte[] {(byte) (Block.word(body) ^ 1)}, 0, 1);
  }

  private static Object field(Object owner, String name) throws Exception {
    return tryToReadFieldValue(owner.getClass().getDeclaredField(name), owner).get();
  }
}
