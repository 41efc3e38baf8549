package io.tidemark.core.version;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The state of each version of one history.
 *
 * @param runs in order, and apart. A version in none is {@link VersionState#UNKNOWN}
 */
public record VersionStates(List<Run> runs) {
  public static final VersionStates NONE = new VersionStates(List.of());

  /** The versions from {@code first} through {@code last}, which share a state. */
  public record Run(long first, long last, VersionState state) {
    private void write(FieldWriter out) {
      out.uint(1, first).uint(2, last).constant(3, state);
    }

    private static Run read(FieldReader in) {
      return new Run(in.uint(1), in.uint(2), in.constant(3, VersionState.values()));
    }
  }

  public static VersionStates of(Map<Long, VersionState> byNumber) {
    var runs = new ArrayList<Run>();
    new TreeMap<>(byNumber).forEach((number, state) -> append(runs, number, number, state));
    return new VersionStates(List.copyOf(runs));
  }

  public VersionState get(long version) {
    for (Run run : runs.reversed()) {
      if (run.first <= version) {
        return version <= run.last ? run.state : VersionState.UNKNOWN;
      }
    }
    return VersionState.UNKNOWN;
  }

  /** The runs of versions that were stopped or rolled back. */
  public List<Run> undone() {
    return runs.stream().filter(run -> run.state.undone()).toList();
  }

  /** Gives a state to those of these versions that come after all that have one. */
  public VersionStates then(long first, long last, VersionState state) {
    var longer = new ArrayList<>(runs);
    append(longer, first, last, state);
    return new VersionStates(List.copyOf(longer));
  }

  private static void append(List<Run> runs, long first, long last, VersionState state) {
    long next = runs.isEmpty() ? 1 : runs.getLast().last + 1;
    long from = Math.max(first, next);
    if (from <= last) {
      boolean joins = !runs.isEmpty() && from == next && runs.getLast().state == state;
      runs.add(new Run(joins ? runs.removeLast().first : from, last, state));
    }
  }

  public void write(FieldWriter out) {
    out.messages(1, runs, Run::write);
  }

  public static VersionStates read(FieldReader in) {
    List<Run> runs = in.messages(1, Run::read);
    long last = 0;
    for (Run run : runs) {
      Decoder.require(
          last < run.first && run.first <= run.last, "the versions' states are out of order");
      last = run.last;
    }
    return new VersionStates(runs);
  }
}
