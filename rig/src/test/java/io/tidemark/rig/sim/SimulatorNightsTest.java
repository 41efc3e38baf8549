package io.tidemark.rig.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@EnabledIfSystemProperty(named = "long", matches = "true")
class SimulatorNightsTest {
  @Test
  void erasureAndExpiryKeepEveryInvariantBesideOldDisksChangesOfMembersAndTables() {
    Stream.of(Run.Mix.OLD_COPIES, Run.Mix.MEMBERS, Run.Mix.TABLES)
        .parallel()
        .forEach(mix ->
            assertThat(new Run(1, mix, _ -> {}).expiring().erasing().execute())
                .as("%s", mix)
                .isPositive());
  }

  @Test
  void soDoAllFeaturesAtOnce() {
    Stream.of(Run.Mix.OLD_COPIES, Run.Mix.MEMBERS)
        .parallel()
        .forEach(mix -> {
          Run run = new Run(7, mix, _ -> {}).chained().expiring().erasing();
          assertThat(run.attached().watched().sliced().execute()).as("%s", mix).isPositive();
        });
  }
}
