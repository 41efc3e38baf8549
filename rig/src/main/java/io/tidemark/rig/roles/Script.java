package io.tidemark.rig.roles;

import io.tidemark.cli.Quantities;
import io.tidemark.rig.roles.Steps.Action;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a driver does for the {@link Steps} of a script. A step that publishes does its other
 * actions once the table is accepted, and lasts until the whole fleet serves it.
 */
public final class Script {
  private final Driver driver;
  private final Map<String, Action> actions = new HashMap<>();

  /** A script that knows the driver's own actions and these further ones. */
  public Script(Driver driver, Map<String, Action> more) {
    this.driver = driver;
    actions.put("build", percent -> driver.pipeline().build(Steps.share(percent), false));
    actions.put("rewrite", percent -> driver.pipeline().build(Steps.share(percent), true));
    actions.put("publish", flags -> driver.pipeline().publish(flags.contains("one-wave")));
    for (String pause : Steps.PAUSES) {
      actions.put(pause, time -> Waits.sleep(Quantities.duration(time.getFirst())));
    }
    actions.put("rollback", _ -> driver.pipeline().rollBack());
    actions.put("until", this::until);
    actions.put("level", _ -> driver.awaitLevel());
    actions.put("burst", this::burst);
    actions.put("quiet", this::quiet);
    actions.putAll(more);
  }

  /** Runs the steps, and returns false if a {@link Stall} ended them early. */
  public boolean run(String script) throws IOException {
    var steps = new Steps(script, actions);
    try {
      driver.start();
      for (String step : steps.all()) {
        runStep(steps, step);
      }
      driver.finish();
      return true;
    } catch (Stall stall) {
      System.err.println("gave up: " + stall.getMessage());
      return false;
    }
  }

  private void runStep(Steps steps, String step) throws IOException {
    System.err.printf("%6.1f s  %s%n", driver.elapsed().toMillis() / 1e3, step);
    driver.phase(step);
    steps.run(step);
    if (step.contains("publish")) {
      driver.awaitLevel();
    }
  }

  private void until(List<String> epochSecond) {
    Waits.sleep(
        Duration.between(
            Instant.now(), Instant.ofEpochSecond(Long.parseLong(epochSecond.getFirst()))));
  }

  private void quiet(List<String> rateAndTime) {
    driver.atRandom(true);
    burst(rateAndTime);
    driver.atRandom(false);
  }

  private void burst(List<String> rateAndTime) {
    int usual = driver.rate(Integer.parseInt(rateAndTime.get(0)));
    Waits.sleep(Quantities.duration(rateAndTime.get(1)));
    driver.rate(usual);
  }
}
