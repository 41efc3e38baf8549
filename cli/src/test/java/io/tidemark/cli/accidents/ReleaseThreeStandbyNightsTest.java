package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** A primary and its standby of release 0.3.0, both upgraded in place. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class ReleaseThreeStandbyNightsTest extends ReleaseThreeSite {
  @Test
  void aStandbyGoesOnFollowingAndTakesOver() throws Exception {
    try (var primary = origins(dir, 3).start();
        var standby = origins(dir.resolve("standby"), 1).start()) {
      requireWhole(standby, "standby");
      Object[] follow = {
        "follow", "--from", primary.origins.getFirst().url(), "--reload", "--until-end"
      };
      assertThat(standby.run(follow).err()).doesNotContain("copying");
      assertThat(rows(standby)).containsExactlyInAnyOrderElementsOf(fact("primary/rows"));

      primary.run("forget", "bidder-1", "bidder-2");
      primary.run("rollback", "--to", 5, "--wait");
      soon().until(() -> read(primary.origins.getFirst(), "user-2").contains("undone"));
      standby.run(follow);
      soon()
          .untilAsserted(
              () -> assertThat(rows(standby)).containsExactlyInAnyOrderElementsOf(rows(primary)));

      standby.run("sources", "retire", "tidemark.followed");
      requireBookmark(standby);
      requireFinishedRuns(standby);
      requireUnfinishedRuns(standby);
      requireErasure(standby);
    }
  }
}
