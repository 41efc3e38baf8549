package io.tidemark.experiments.paths;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.rig.Rig;
import io.tidemark.rig.swarm.BulkMover;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class PathMoverTest {
  @Test
  void bothSidesOfTheComparisonLoadEveryHealthySubscriber() {
    for (Class<?> mover : List.of(PathMover.class, BulkMover.class)) {
      var out = new StringWriter();
      String arguments =
          "swarm-sim --subscribers 12 --chunks 200 --slow 0.05 --dying 0.1 --mover "
              + mover.getName();
      assertThat(Rig.commandLine().setOut(new PrintWriter(out)).execute(arguments.split(" ")))
          .isZero();
      assertThat(out.toString()).contains("9 healthy subscribers", "loaded: median");
    }
  }
}
