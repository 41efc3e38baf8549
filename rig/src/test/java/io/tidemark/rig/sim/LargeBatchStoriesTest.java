package io.tidemark.rig.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.TableName;
import io.tidemark.simkit.Simulation;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A simulated node's heap has room for one table's large batches at a time. */
class LargeBatchStoriesTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Fleet cluster = new Fleet(sim, 1, 1, 1, 2);
  private final TableOperator operator = new TableOperator(cluster, _ -> {});
  private final SimSubscriber host = cluster.subscribers().getFirst();
  private List<Fleet> tables;

  @BeforeEach
  void startThreeTables() {
    cluster.haveTablesOf(operator);
    cluster.writing(false);
    cluster.start();
    tables = Stream.of("a", "b", "c").map(TableName::new).map(operator::create).toList();
    tables.forEach(table -> table.writing(false));
    sim.runUntil(() -> countAt(0) == 3, ofSeconds(60));
    sim.runFor(ofSeconds(10));
  }

  @AfterEach
  void freeMemory() {
    operator.freeMemory();
    cluster.freeMemory();
  }

  @ParameterizedTest(name = "the host's disk is broken: {0}")
  @ValueSource(booleans = {false, true})
  void largeWritesThatComeTogetherAreTakenInTurn(boolean broken) {
    host.host.disk().broken(broken);
    tables.forEach(table -> write(table, 600_000));
    assertTheyArriveOneByOne();
  }

  @Test
  void soAreThoseThatAHostHasMissed() {
    host.host.kill();
    tables.forEach(table -> write(table, 600_000));
    sim.runFor(ofSeconds(20));
    host.start();
    assertTheyArriveOneByOne();
  }

  @Test
  void neitherOneTablesLargeWritesNorAnothersSmallOnesWait() {
    for (int round = 1; round <= 3; round++) {
      int position = round;
      write(tables.get(0), 600_000);
      write(tables.get(1), 100_000);
      sim.runUntil(() -> countAt(position) == 2, ofSeconds(1));
      sim.runUntil(() -> tables.stream().allMatch(Fleet::isIdle), ofSeconds(1));
    }
  }

  private void assertTheyArriveOneByOne() {
    sim.runUntil(() -> countAt(1) > 0, ofSeconds(10));
    sim.runFor(ofSeconds(1));
    assertThat(countAt(1)).isOne();
    sim.runUntil(() -> countAt(1) == 3, ofSeconds(15));
    tables.forEach(table -> table.subscribers().getFirst().reader().requireExact());
  }

  private void write(Fleet table, int bytes) {
    var noise = new byte[bytes];
    sim.random().nextBytes(noise);
    table.writeOnce(
        List.of(Change.put("k", Map.of("t", Base64.getEncoder().encodeToString(noise)))));
  }

  private long countAt(long position) {
    return tables.stream()
        .map(table -> table.subscribers().getFirst().health())
        .filter(health -> health.position() == position && health.version() != Health.NONE)
        .count();
  }
}
