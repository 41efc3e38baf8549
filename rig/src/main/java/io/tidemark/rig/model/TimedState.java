package io.tidemark.rig.model;

/** A state as a view shows it at a Unix second, which is 0 in a run where nothing expires. */
public record TimedState(State state, long time) implements Comparable<TimedState> {
  @Override
  public int compareTo(TimedState other) {
    int byState = state.compareTo(other.state);
    return byState != 0 ? byState : Long.compare(time, other.time);
  }
}
