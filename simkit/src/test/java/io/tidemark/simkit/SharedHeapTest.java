package io.tidemark.simkit;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.SharedEnvs;
import io.tidemark.core.io.TableScope;
import io.tidemark.core.io.Turn;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedHeapTest {
  private final Simulation sim = new Simulation(1);
  private final Env node = sim.host("node").env();
  private final SharedEnvs tables = new SharedEnvs(node);
  private final List<String> woken = new ArrayList<>();
  private final TableScope scope = tables.open(new TableName("first"));
  private final Turn first = turnOf(scope);
  private final Turn second = turnOf(tables.open(new TableName("second")));
  private final Turn third = turnOf(tables.open(new TableName("third")));

  private Turn turnOf(TableScope table) {
    return new Turn(
        table.env(node), Turn.Work.UNPACK_LOG, () -> woken.add(table.name().toString()));
  }

  private List<Boolean> allTake() {
    return List.of(first.take(), second.take(), third.take());
  }

  @Test
  void tablesTakeTurnsInOrderAndABusyOneGoesToTheBack() {
    assertThat(allTake()).containsExactly(true, false, false);
    sim.runFor(ofSeconds(1));
    assertThat(first.isOver()).isTrue();
    first.release();
    assertThat(allTake()).containsExactly(false, true, false);
    second.release();
    assertThat(allTake()).containsExactly(false, false, true);
  }

  @Test
  void aTurnLastsWhileItIsUsedAndThenLapses() {
    for (int i = 0; i < 5; i++) {
      assertThat(allTake()).containsExactly(true, false, false);
      sim.runFor(ofSeconds(2));
    }
    sim.runFor(ofSeconds(5));
    assertThat(woken).containsExactly("second", "third");
  }

  @Test
  void aDroppedTableGivesUpItsTurn() {
    allTake();
    scope.close();
    sim.runFor(ofSeconds(1));
    assertThat(woken).containsExactly("second");
  }

  @Test
  void noTimerKeepsADroppedTableOnTheHeap() {
    WeakReference<?> rows = heldByAnHourlyChore();
    scope.close();
    System.gc();
    assertThat(rows.get()).isNull();
  }

  private WeakReference<?> heldByAnHourlyChore() {
    var rows = new ArrayList<String>();
    scope.env(node).loop().schedule(Duration.ofHours(1), rows::clear);
    return new WeakReference<>(rows);
  }
}
