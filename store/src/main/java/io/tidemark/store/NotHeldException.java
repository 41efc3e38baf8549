package io.tidemark.store;

import io.tidemark.core.Slice;

/** This host does not hold what was asked for. That says nothing of whether the row exists. */
public final class NotHeldException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  NotHeldException(String message) {
    super(message);
  }

  /** It names no other table, as the caller may have no right to know of them. */
  public static NotHeldException ofTable(String name) {
    return new NotHeldException("this host does not hold the table " + name);
  }

  public static NotHeldException beyond(String name, Slice held) {
    return new NotHeldException(
        "this host holds only slice %s of the table %s, and a backup needs all of it"
            .formatted(held, name));
  }

  public static NotHeldException dropped(String name) {
    return new NotHeldException("the table " + name + " was dropped");
  }
}
