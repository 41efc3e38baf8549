package io.tidemark.rig.model;

/** Names one state of the table. */
public record State(long version, long position) implements Comparable<State> {
  @Override
  public int compareTo(State other) {
    int byVersion = Long.compare(version, other.version);
    return byVersion != 0 ? byVersion : Long.compare(position, other.position);
  }

  @Override
  public String toString() {
    return "version " + version + " at " + position;
  }
}
