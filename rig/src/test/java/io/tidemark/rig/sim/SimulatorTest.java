package io.tidemark.rig.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  @Test
  void aQuickShareOfSeedsKeepsEveryInvariant() {
    LongStream.rangeClosed(1, 24)
        .parallel()
        .forEach(seed -> assertThat(new Run(seed, _ -> {}).execute()).isPositive());
  }

  @Test
  void soDoesOneWithHaltsAndRollbacks() {
    LongStream.rangeClosed(1, 6)
        .parallel()
        .forEach(seed ->
            assertThat(new Run(seed, Run.Mix.ROLLOUTS, _ -> {}).execute())
                .as("seed %d", seed)
                .isPositive());
  }

  @Test
  void soDoesOneWithChangesOfMembers() {
    LongStream.rangeClosed(1, 4)
        .parallel()
        .forEach(seed ->
            assertThat(new Run(seed, Run.Mix.MEMBERS, _ -> {}).execute())
                .as("seed %d", seed)
                .isPositive());
  }

  @Test
  void soDoesOneWithTablesThatAreCreatedAndDropped() {
    LongStream.rangeClosed(1, 3)
        .parallel()
        .forEach(seed ->
            assertThat(new Run(seed, Run.Mix.TABLES, _ -> {}).execute())
                .as("seed %d", seed)
                .isPositive());
  }

  @Test
  void soDoesOneWhoseTablesArePlacedOnTableServers() {
    LongStream.rangeClosed(1, 2)
        .parallel()
        .forEach(seed ->
            assertThat(new Run(seed, Run.Mix.TABLES, _ -> {}).placed().execute())
                .as("seed %d", seed)
                .isPositive());
  }

  @Test
  void soDoesOneWithChainsOfDeltas() {
    LongStream.rangeClosed(1, 4)
        .parallel()
        .forEach(seed ->
            assertThat(new Run(seed, Run.Mix.CHAINS, _ -> {}).execute())
                .as("seed %d", seed)
                .isPositive());
  }

  @Test
  void soDoesEachMixWithHostsThatHoldSlicesAndChangeThem() {
    Stream.of(Run.Mix.values())
        .parallel()
        .forEach(mix ->
            assertThat(new Run(1 + mix.ordinal(), mix, _ -> {}).sliced().execute())
                .as("%s", mix)
                .isPositive());
  }

  @Test
  void soDoesOneWithTagsThatExpire() {
    LongStream.rangeClosed(1, 4)
        .parallel()
        .forEach(seed ->
            assertThat(new Run(seed, Run.Mix.EXPIRY, _ -> {}).execute())
                .as("seed %d", seed)
                .isPositive());
  }

  @Test
  void aSeedReplaysEventForEvent() {
    assertThat(new Run(77, _ -> {}).execute()).isEqualTo(new Run(77, _ -> {}).execute());
  }

  @Test
  void watchersFollowTheirHostsThroughFaultsBuildsAndExpiry() {
    Stream.of(Run.Mix.USUAL, Run.Mix.EXPIRY)
        .parallel()
        .forEach(mix ->
            assertThat(new Run(21, mix, _ -> {}).watched().execute()).as("%s", mix).isPositive());
  }

  @Test
  void soDoesEachMixWithAgentsThatTakeOverFromEachOther() {
    Stream.of(Run.Mix.values())
        .parallel()
        .forEach(mix -> {
          Run run = new Run(11 + mix.ordinal(), mix, _ -> {}).attached();
          assertThat((mix.ordinal() % 3 == 0 ? run.sliced() : run).execute())
              .as("%s", mix)
              .isPositive();
        });
  }
}
