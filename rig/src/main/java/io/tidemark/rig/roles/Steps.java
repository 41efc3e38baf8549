package io.tidemark.rig.roles;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The words of a script: steps between commas, each a phase of the report. A step is actions joined
 * by {@code +}, and an action is a name with arguments behind colons.
 */
public final class Steps {
  /** The names of the actions that only let time pass. */
  public static final List<String> PAUSES = List.of("steady", "wait", "warm-up");

  /** One thing that a script can do. */
  @FunctionalInterface
  public interface Action {
    void run(List<String> arguments) throws IOException;
  }

  private final String script;
  private final Map<String, Action> actions;

  /** Refuses a script that names any other action than these. */
  public Steps(String script, Map<String, Action> actions) {
    this.script = script;
    this.actions = actions;
    for (String action : split(script, "[,+]")) {
      if (!actions.containsKey(split(action, ":").getFirst())) {
        throw new IllegalArgumentException(
            "'" + action + "' is none of " + new TreeSet<>(actions.keySet()));
      }
    }
  }

  public List<String> all() {
    return split(script, ",");
  }

  /** Does the actions of one of the steps, in order. */
  public void run(String step) throws IOException {
    for (String part : split(step, "\\+")) {
      List<String> words = split(part, ":");
      Objects.requireNonNull(actions.get(words.getFirst())).run(words.subList(1, words.size()));
    }
  }

  /** The share of rows that the arguments of {@code build} or {@code rewrite} ask for. */
  public static double share(List<String> percent) {
    return percent.isEmpty() ? 0 : Double.parseDouble(percent.getFirst()) / 100;
  }

  private static List<String> split(String text, String separator) {
    return List.of(text.split(separator, -1));
  }
}
