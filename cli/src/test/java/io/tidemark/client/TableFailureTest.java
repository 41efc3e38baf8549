package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.TableStory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableFailureTest extends TableStory {
  @ParameterizedTest
  @ValueSource(strings = {"ids", "default"})
  void aTableWhoseCodeThrowsReloadsAlone(String failing) throws Exception {
    create("spend", "ids");
    run("publish", build("monday"), "--at", 0, "--force", "--wait");
    try (var host = (FleetSubscriber) ready(holding("spend", "ids", "default"))) {
      Incarnation neighbour = host.table("spend").supervisor().shown();
      for (int round = 0; round < 2; round++) {
        Incarnation life = host.table(failing).supervisor().shown();
        life.loop.execute(() -> {
          throw new IllegalStateException("injected");
        });

        await().atMost(LIMIT).until(() -> !life.equals(host.table(failing).supervisor().shown()));
        assertFollows(host, failing, "after " + round);
        assertFollows(host, "spend", "after " + round);
        assertThat(neighbour.fuse.isBlown()).isFalse();
      }
    }
  }
}
