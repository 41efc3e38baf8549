package io.tidemark.rig.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.rig.Rig;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class SwarmSimTest {
  @Test
  void aZoneOfSlowSubscribersStillDrawsOneCopy() {
    var out = new StringWriter();
    String arguments = "swarm-sim --subscribers 70 --subscriber-mbit 50 --chunks 300";
    assertThat(Rig.commandLine().setOut(new PrintWriter(out)).execute(arguments.split(" ")))
        .isZero();
    assertThat(out.toString()).contains("70 healthy subscribers", "origins 1.0");
  }
}
