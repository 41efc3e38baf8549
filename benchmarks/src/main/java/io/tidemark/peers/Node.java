package io.tidemark.peers;

import java.io.IOException;

/** A server or a reader on this machine, through all its lives. */
interface Node {
  Place place();

  /** Starts it if it is down, and wakes it if it is frozen. */
  void run() throws IOException;

  void freeze() throws IOException;

  /** Asks it to leave cleanly, and waits until it has. */
  void stop();

  /** Ends it as a crash would, and does not wait. */
  void kill();

  /** Empties the disk of a node that is down. */
  void wipe() throws IOException;

  /** Whether it takes the writes. */
  default boolean leads() {
    return false;
  }

  /** Waits until a server knows that this version is on its way. */
  default void awaitVersion(long version) {}

  /** Waits until a reader has shown the last write, and its table is in its trace. */
  default void finish() throws IOException {}
}
