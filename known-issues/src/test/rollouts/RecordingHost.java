import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Prints every read and review. Vetoes a build that names it. Arguments: name, folder, address, cap, origins. */
public class RecordingHost {
  public static void main(String[] args) throws Exception {
    var table =
        Subscriber.builder()
            .name(args[0])
            .directory(Path.of(args[1]))
            .listen(args[2])
            .memoryCapBytes(Long.parseLong(args[3]))
            .origins(args[4].split(","))
            .review(view -> review(view, args[0], Path.of(args[1])))
            .start();
    while (true) {
      long began = System.nanoTime();
      try (View view = table.view()) {
        System.out.println("READ " + began + " " + read(view));
      } catch (RuntimeException e) {
        System.out.println("REFUSED " + began + " " + table.status() + ": " + e);
        Thread.sleep(40);
      }
      Thread.sleep(10);
    }
  }

  /** Files beside its folder can hold up the review of a version, or make it a veto. */
  static Optional<String> review(View view, String name, Path folder) {
    while (Files.exists(folder.resolveSibling("hold-" + name + "-" + view.version()))) {
      LockSupport.parkNanos(10_000_000);
    }
    boolean veto =
        view.get("build").tag("veto").contains(name)
            || Files.exists(folder.resolveSibling("veto-" + name + "-" + view.version()));
    System.out.println((veto ? "VETO " : "PASS ") + System.nanoTime() + " " + view.version());
    return veto ? Optional.of("bad build") : Optional.empty();
  }

  static String read(View view) {
    var counter = view.get("counter");
    var line = new StringBuilder(view.version() + " " + view.position());
    line.append(' ').append(view.staleness().known() ? view.staleness().millis() : -1);
    line.append(' ').append(counter == null ? "0" : counter.tag("n"));
    for (String key : new String[] {"build", "u0", "u10", "u1230", "u2990"}) {
      var row = view.get(key);
      line.append(' ').append(row == null ? "missing" : row.tag("id"));
    }
    return line.toString();
  }
}
