package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.TablePolicy;
import io.tidemark.origin.control.Command;
import io.tidemark.simkit.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An agent is stuck at its memory cap. Its reader may be refused, but never finds a row missing.
 */
class AgentAtItsCapStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 1, 0, 1);
  private final SimSubscriber agent = fleet.subscribers().getFirst();

  enum Takeover {
    NEVER,
    WHILE_STUCK,
    ONCE_ITS_ROWS_ARE_DROPPED
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @ParameterizedTest
  @EnumSource
  void itTakesAVersionThatFitsOnlyInPlaceOfItsOwn(Takeover takeover) {
    fillTheCap();
    if (takeover == Takeover.WHILE_STUCK) {
      agent.start();
      until(() -> isStuck() && isReady());
    }

    agent.attached().mayBeUnready = true;
    fleet.publish(rows("y", 100));
    until(() -> !isReady());
    if (takeover == Takeover.ONCE_ITS_ROWS_ARE_DROPPED) {
      agent.start();
    }
    until(() -> agent.health().version() == 3 && agent.health().state() == Health.State.LIVE);

    try (var view = agent.attached().view()) {
      rows("y", 100)
          .forEach((key, row) ->
              assertThat(RowRules.of(view.get(key.getBytes(UTF_8)).tags())).isEqualTo(row));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsDiskKeepsNoTableOlderThanTheOriginsLog(boolean wasDown) {
    fleet.retainLogFor(ofSeconds(10));
    fillTheCap();
    until(this::hasCheckpoint);
    if (wasDown) {
      agent.host.kill();
    }
    long stuckAt = fleet.truth().head();
    fleet.write(List.of(Change.delete(Traffic.key(0))));
    until(fleet::isIdle);
    fleet.cutSnapshot();
    until(() -> fleet.catalog().logAfter() > stuckAt);
    agent.attached().mayBeUnready = true;
    if (wasDown) {
      agent.start();
    }
    until(() -> !hasCheckpoint());
    sim.runFor(ofSeconds(60));
    assertThat(hasCheckpoint()).isFalse();

    fleet.publish(rows("y", 100));
    until(() -> agent.health().version() == 3 && agent.health().state() == Health.State.LIVE);
    until(this::hasCheckpoint);
  }

  @Test
  void itGivesUpItsRowsOnlyOnceAnErasureThatItLacksIsDue() {
    fleet.retainLogFor(ofSeconds(10));
    fillTheCap();
    long stuckAt = agent.health().position();
    fleet.cutSnapshot();
    fleet.command(new Command.Announce(new TablePolicy(true, 0, 0, stuckAt)));
    until(() -> fleet.catalog().logAfter() > stuckAt && !hasCheckpoint());
    assertThat(isReady()).isTrue();

    agent.attached().mayBeUnready = true;
    fleet.command(new Command.Announce(new TablePolicy(true, 0, 0, fleet.catalog().logAfter())));
    long dueNanos = sim.nanos();
    until(() -> agent.subscription().replica().draining() || !isReady());
    sim.runFor(agent.drainNotice.minusMillis(10));
    assertThat(isReady()).as("it gives notice").isTrue();
    until(() -> agent.subscription().replica().rows() == 0 && !isReady());
    assertThat(sim.nanos() - dueNanos).isLessThanOrEqualTo(ofSeconds(90).toNanos());
    fleet.publish(rows("y", 100));
    until(() -> agent.health().version() == 3 && agent.health().state() == Health.State.LIVE);
  }

  private boolean hasCheckpoint() {
    return agent.host.disk().paths().stream().anyMatch(path -> path.endsWith("checkpoint"));
  }

  private void fillTheCap() {
    agent.shares = true;
    agent.table = agent.table.withMemoryCapBytes(24 << 20);
    fleet.writing(false);
    fleet.start();
    sim.afterEachEvent(agent::check);
    until(() -> isReady() && fleet.isSettled());
    fleet.publish(rows("x", 300));
    until(() -> fleet.isSettled() && agent.health().version() == 2);
    for (int i = 0; i < 150; i++) {
      fleet.write(List.of(Change.put("more" + i, Map.of("blob", "z".repeat(60_000)))));
      until(fleet::isIdle);
    }
    until(this::isStuck);
  }

  private static Map<String, Map<String, String>> rows(String letter, int count) {
    var rows = new HashMap<String, Map<String, String>>();
    for (int i = 0; i < count; i++) {
      rows.put(Traffic.key(i), Map.of("blob", letter.repeat(60_000)));
    }
    return rows;
  }

  private boolean isStuck() {
    return agent.health().reason().contains("memory cap");
  }

  private boolean isReady() {
    return agent.subscription().replica().ready();
  }

  private void until(BooleanSupplier reached) {
    assertThat(sim.tryUntil(reached, ofSeconds(90))).as(() -> "" + agent.health()).isTrue();
  }
}
