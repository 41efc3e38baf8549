package io.tidemark.rig.report;

import io.tidemark.rig.history.Event.Phase;
import io.tidemark.rig.history.History;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;

/** The seconds of the run that one phase took; at least one. */
public record Span(String name, long fromSecond, long toSecond) {
  public static List<Span> phases(History history) {
    long start = history.run().micros();
    var spans = new ArrayList<Span>();
    long to = Long.MAX_VALUE;
    for (Phase phase : history.all(Phase.class).reversed()) {
      long from = (phase.micros() - start) / 1_000_000;
      spans.add(new Span(phase.name(), from, Math.max(to, from + 1)));
      to = from;
    }
    return spans.reversed();
  }

  public <T> Collection<T> of(NavigableMap<Long, T> bySecond) {
    return bySecond.subMap(fromSecond, toSecond).values();
  }
}
