package io.tidemark.rig.fleet;

import io.tidemark.rig.cluster.Commands;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where embedded subscribers run, in {@code taskset}'s lists. In a real fleet, one that starts or
 * catches up takes no processor from the others.
 *
 * @param usual null for the rig's own cores
 * @param struck for those that are recovering; null to leave them with the rest
 * @param fair whether each node has a session of its own. The kernel's autogroups then share the
 *     cores by process, as if each had a slow machine to itself
 */
public record Cores(@Nullable String usual, @Nullable String struck, boolean fair) {
  public static final Cores SHARED = new Cores(null, null, false);

  /** What goes before the command that starts a subscriber. */
  List<String> prefix(boolean recovering) {
    return usual == null ? List.of() : List.of("taskset", "-c", list(recovering));
  }

  /** Moves a subscriber that is running. */
  void move(long pid, boolean recovering) throws IOException {
    if (usual != null) {
      // Fails if a thread ends meanwhile, and misses one that starts, so it takes two clean passes.
      for (int tries = 0, clean = 0; clean < 2; tries++) {
        try {
          Commands.run("taskset", "--all-tasks", "-pc", list(recovering), Long.toString(pid));
          clean++;
        } catch (IOException e) {
          if (tries > 5) {
            throw e;
          }
        }
      }
    }
  }

  private String list(boolean recovering) {
    return String.valueOf(recovering && struck != null ? struck : usual);
  }
}
