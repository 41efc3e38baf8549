package io.tidemark.stream.log;

/** The next batch must wait for {@link io.tidemark.core.io.LogRoom room} on the heap. */
public final class NoRoomException extends RuntimeException {
  private static final long serialVersionUID = 1;

  NoRoomException() {
    super("no room for a large batch", null, false, false);
  }
}
