package io.tidemark.peers;

import java.util.stream.Stream;

/**
 * What a peer's write says of itself.
 *
 * @param write its number, from 1
 * @param position how many of the workload's changes have been sent, with it
 * @param version the newest table whose rows have all been sent
 * @param last whether it ends the run
 */
record Mark(int write, long position, long version, boolean last) {
  /** The first table, before any write. */
  static final Mark START = new Mark(0, 0, 1, false);

  static Mark parse(String text) {
    long[] words = Stream.of(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    return new Mark((int) words[0], words[1], words[2], words[3] == 1);
  }

  String text() {
    return write + " " + position + " " + version + (last ? " 1" : " 0");
  }
}
