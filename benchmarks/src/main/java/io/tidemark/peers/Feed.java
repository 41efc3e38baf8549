package io.tidemark.peers;

import java.io.IOException;

/** The traffic and the refreshes, on the driver's machine. */
interface Feed {
  /** Takes a cut, and rebuilds this share of the rows. */
  void build(double share, boolean whole) throws IOException;

  /** Returns once the table that was last built is on its way. */
  void publish() throws IOException;

  void rate(int changesPerSecond);

  /** Does what an operator would, as struck servers return. */
  default void healed() {}

  /** Sends the last write, on which readers record their tables. */
  void finish();
}
