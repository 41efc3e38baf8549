package io.tidemark.stream.history;

/** What the live stream leaves of a parent's link, for subscribers that fetch older log. */
public interface SpareLink {
  /** Whether the link is too small for all who want it, so that answers must take turns. */
  boolean isScarce();

  /** Whether so many answers wait that no more should be made. */
  boolean isCrowded();

  /** Runs the sending of an answer once there is room for it. */
  void whenFree(int bytes, Runnable send);
}
