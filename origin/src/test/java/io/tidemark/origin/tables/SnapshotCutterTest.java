package io.tidemark.origin.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.origin.fleet.OriginHealth;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotCutterTest {
  private static OriginHealth standing(boolean leader, long spareBytes) {
    return new OriginHealth(
        NodeInfo.own(null),
        leader,
        true,
        0,
        0,
        "",
        Map.of(),
        Set.of(),
        Map.of(),
        spareBytes,
        spareBytes);
  }

  @Test
  void followersCutBeforeTheLeaderAndThoseWithNoRoomOrNotReadyLast() {
    var ready =
        Map.of(
            "a",
            standing(false, 1),
            "b",
            standing(false, 1),
            "c",
            standing(true, 1),
            "d",
            standing(false, 0));
    assertThat(Stream.of("b", "a", "c", "d", "e").map(origin -> SnapshotCutter.turn(origin, ready)))
        .containsExactly(0, 1, 2, 3, 4);
  }
}
