package io.tidemark.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.core.Slice;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.simkit.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Like those of 0.3.0, the manifests of {@link Versions} have no digests of groups. */
class SliceOfOlderManifestsTest {
  @Test
  void itLoadsButCountsAsUnverifiedUntilTheOriginsStateItsDigest() {
    var sim = new Simulation(1);
    var versions = new Versions(sim.host("store"), sim.random());
    var slice = new Slice(1, 3);
    try (var host = new Host(sim, versions)) {
      host.groups = slice.groups();
      host.start();
      sim.runFor(ofSeconds(1));

      assertThat(host.replica.rows())
          .isEqualTo(
              versions.rows(1).keySet().stream()
                  .filter(key -> slice.holds(key.getBytes(UTF_8)))
                  .count());
      assertThat(host.replica.health().verifiedPosition()).isEqualTo(Health.NONE);

      versions.feed.agreed = List.of(new StateDigest(1, 0, versions.digest(1), GroupDigests.ZERO));
      sim.runFor(ofSeconds(1));
      assertThat(host.replica.health().state()).isEqualTo(Health.State.DIVERGED);
    }
  }
}
