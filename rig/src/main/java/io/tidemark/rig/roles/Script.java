package io.tidemark.rig.roles;

import io.tidemark.cli.Quantities;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What a driver does, in words: steps between commas, each a phase of the report. A step is actions
 * joined by {@code +}, and an action is a name with arguments behind colons. A step that publishes
 * does its other actions once the table is accepted, and lasts until the whole fleet serves it.
 */
public final class Script {
  /** One thing that a script can do. */
  @FunctionalInterface
  public interface Action {
    void run(List<String> arguments) throws IOException;
  }

  private final Driver driver;
  private final Map<String, Action> actions = new TreeMap<>();

  /** A script that knows the driver's own actions and these further ones. */
  public Script(Driver driver, Map<String, Action> more) {
    this.driver = driver;
    actions.put("build", percent -> driver.pipeline().build(share(percent), false));
    actions.put("rewrite", percent -> driver.pipeline().build(share(percent), true));
    actions.put("publish", flags -> driver.pipeline().publish(flags.contains("one-wave")));
    for (String pause : List.of("steady", "wait", "warm-up")) {
      actions.put(pause, time -> Waits.sleep(Quantities.duration(time.getFirst())));
    }
    actions.put("rollback", _ -> driver.pipeline().rollBack());
    actions.put("until", this::until);
    actions.put("level", _ -> driver.awaitLevel());
    actions.put("burst", this::burst);
    actions.putAll(more);
  }

  /** Runs the steps, and returns false if a {@link Stall} ended them early. */
  public boolean run(String script) throws IOException {
    for (String action : split(script, "[,+]")) {
      if (!actions.containsKey(split(action, ":").getFirst())) {
        throw new IllegalArgumentException("'" + action + "' is none of " + actions.keySet());
      }
    }
    try {
      driver.start();
      for (String step : split(script, ",")) {
        runStep(step);
      }
      driver.finish();
      return true;
    } catch (Stall stall) {
      System.err.println("gave up: " + stall.getMessage());
      return false;
    }
  }

  private void runStep(String step) throws IOException {
    System.err.printf("%6.1f s  %s%n", driver.elapsed().toMillis() / 1e3, step);
    driver.phase(step);
    List<String> parts = split(step, "\\+");
    for (String part : parts) {
      List<String> words = split(part, ":");
      Objects.requireNonNull(actions.get(words.getFirst())).run(words.subList(1, words.size()));
    }
    if (step.contains("publish")) {
      driver.awaitLevel();
    }
  }

  private void until(List<String> epochSecond) {
    Waits.sleep(
        Duration.between(
            Instant.now(), Instant.ofEpochSecond(Long.parseLong(epochSecond.getFirst()))));
  }

  private void burst(List<String> rateAndTime) {
    int usual = driver.load().rate(Integer.parseInt(rateAndTime.get(0)));
    Waits.sleep(Quantities.duration(rateAndTime.get(1)));
    driver.load().rate(usual);
  }

  private static double share(List<String> percent) {
    return percent.isEmpty() ? 0 : Double.parseDouble(percent.getFirst()) / 100;
  }

  private static List<String> split(String text, String separator) {
    return List.of(text.split(separator, -1));
  }
}
