import io.tidemark.rig.history.Event.Phase;
import io.tidemark.rig.history.Event.Saved;
import io.tidemark.rig.history.Event.Visible;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.model.SavedLog;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Delays FOLDER. For each phase of a rig's run, prints its name, its start and end in seconds, and
 * the ms until the last host showed the median change.
 */
public class Delays {
  public static void main(String[] args) throws Exception {
    History history = History.read(Path.of(args[0]));
    long[] due = new SavedLog(history.all(Saved.class), List.of()).dueMicros();
    long[] shown = new long[due.length];
    for (Trace trace : history.subscribers()) {
      List<Visible> steps = trace.all(Visible.class);
      for (int position = 1, step = 0; position < due.length; position++) {
        while (step + 1 < steps.size() && steps.get(step).position() < position) {
          step++;
        }
        shown[position] = Math.max(shown[position], steps.get(step).micros());
      }
    }
    List<Phase> phases = history.all(Phase.class);
    for (int i = 0; i + 1 < phases.size(); i++) {
      long from = phases.get(i).micros();
      long to = phases.get(i + 1).micros();
      long[] delays =
          IntStream.range(1, due.length)
              .filter(position -> from <= due[position] && due[position] < to)
              .mapToLong(position -> shown[position] - due[position])
              .sorted()
              .toArray();
      double median = delays.length == 0 ? 0 : delays[delays.length / 2] / 1e3;
      System.out.printf("%s %.3f %.3f %.1f%n", phases.get(i).name(), from / 1e6, to / 1e6, median);
    }
  }
}
