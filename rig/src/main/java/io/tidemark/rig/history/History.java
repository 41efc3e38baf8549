package io.tidemark.rig.history;

import io.tidemark.rig.history.Event.Fault;
import io.tidemark.rig.history.Event.Healed;
import io.tidemark.rig.history.Event.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The traces of one run, in the order in which their processes started. */
public final class History {
  private final List<Trace> traces;
  private final List<Outage> outages;
  private final List<Run> runs;

  public History(List<Trace> traces) {
    this.traces =
        traces.stream().sorted(Comparator.comparingLong(t -> t.started().micros())).toList();
    runs = all(Run.class);
    List<Healed> heals = all(Healed.class);
    outages = all(Fault.class).stream().map(fault -> outage(fault, heals)).toList();
  }

  /** Merges the traces in a folder and below it. */
  public static History read(Path folder) throws IOException {
    return read(folder, _ -> true);
  }

  /** The same for some of the files. */
  public static History read(Path folder, Predicate<Path> wanted) throws IOException {
    try (var files = Files.walk(folder)) {
      List<Path> found =
          files.filter(file -> file.toString().endsWith(Recorder.SUFFIX)).filter(wanted).toList();
      return new History(
          found.parallelStream().flatMap(file -> Trace.read(file).stream()).toList());
    }
  }

  /** The same with the faults of another table's run on the same nodes, except its rot. */
  public History withOutagesOf(History other) {
    var events =
        new ArrayList<Event>(List.of(new Event.Started(run().micros(), "faults", "faults")));
    other.all(Fault.class).stream()
        .filter(fault -> !fault.kind().equals(Outage.ROT))
        .forEach(events::add);
    events.addAll(other.all(Healed.class));
    return new History(Stream.concat(traces.stream(), Stream.of(new Trace(events, 0))).toList());
  }

  public List<Trace> traces() {
    return traces;
  }

  public List<Trace> traces(String role) {
    return traces.stream().filter(trace -> trace.started().role().equals(role)).toList();
  }

  public List<Trace> subscribers() {
    return traces(Trace.SUBSCRIBER);
  }

  /** Events of one kind from every process, oldest first. */
  public <E extends Event> List<E> all(Class<E> kind) {
    return traces.parallelStream()
        .flatMap(trace -> trace.all(kind).stream())
        .sorted(Comparator.comparingLong(Event::micros))
        .toList();
  }

  public Run run() {
    if (runs.size() != 1) {
      throw new IllegalArgumentException("expected the trace of one driver, found " + runs.size());
    }
    return runs.getFirst();
  }

  public List<Outage> outages() {
    return outages;
  }

  /** The outages that struck this node, alone or with everyone. */
  public List<Outage> outages(String node) {
    return outages.stream()
        .filter(o -> o.node().equals(node) || o.node().equals(Outage.EVERYONE))
        .toList();
  }

  private static Outage outage(Fault fault, List<Healed> heals) {
    long until =
        heals.stream()
            .filter(heal -> heal.node().equals(fault.node()) && heal.micros() >= fault.micros())
            .mapToLong(Healed::micros)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    return new Outage(fault.node(), fault.kind(), fault.micros(), until);
  }
}
