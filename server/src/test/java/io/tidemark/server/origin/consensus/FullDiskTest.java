package io.tidemark.server.origin.consensus;

import static io.tidemark.server.origin.consensus.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

class FullDiskTest {
  @TempDir Path root;

  /** Puts folders where Ratis's lock and the term's draft go, so that neither can be written. */
  private static List<Path> obstruct(TestCluster cluster, String name) throws IOException {
    Path term = cluster.raftFiles(name, "raft-meta").getFirst();
    var obstacles =
        List.of(
            term.resolveSibling("raft-meta.tmp"), term.getParent().resolveSibling("in_use.lock"));
    for (Path obstacle : obstacles) {
      Files.deleteIfExists(obstacle);
      Files.createDirectories(obstacle.resolve("obstacle"));
    }
    return obstacles;
  }

  @Test
  @Execution(CONCURRENT)
  void aMemberStartedOnAFullDiskSaysSoLetsItsPeersStartAndJoinsOnceThereIsRoom() throws Exception {
    try (var cluster = TestCluster.started(root, 3)) {
      cluster.write("a", "w", 1, "k").positions();
      cluster.awaitLog(List.of("k"));
      cluster.stop("c");
      // The retry goes through the log, so that the other two hold a later entry than any of c's.
      cluster.write("a", "w", 1, "k").positions();
      cluster.stop("a", "b");
      List<Path> obstacles = obstruct(cluster, "c");

      Consensus full = cluster.start("c").consensus;
      cluster.member("c").freeBytes = 0; // It opens nothing before its peers have answered.
      cluster.start("a");
      cluster.start("b");

      assertThat(cluster.write("a", "w", 2, "l").positions()).containsExactly(2L, 2L);
      soon().untilAsserted(() -> assertThat(full.waitingFor()).contains("disk, which is full"));
      var refusal = cluster.post("c", TestCluster.deletes("w", 3, "m"));
      assertThat(refusal.status()).isEqualTo(503);
      assertThat(refusal.json().toString()).contains("disk, which is full");

      for (Path obstacle : obstacles) {
        FileUtils.deleteFully(obstacle);
      }
      soon().until(full::caughtUp);
      cluster.member("c").freeBytes = Long.MAX_VALUE;
      assertThat(cluster.write("c", "w", 3, "m").positions()).containsExactly(3L, 3L);
      cluster.awaitLog(List.of("k", "l", "m"));
      assertThat(cluster.folder("c").resolve("raft/damaged")).doesNotExist();
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aFailureToOpenOnADiskWithRoomEndsTheMember() throws Exception {
    try (var cluster = TestCluster.started(root, 1)) {
      cluster.stop("a");
      obstruct(cluster, "a");

      assertThat(cluster.start("a").consensus.failed()).failsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aFullDiskUnderTheLongestLogCostsOnlyTime() throws Exception {
    try (var cluster = TestCluster.started(root, 3)) {
      cluster.write("a", "w", 1, "k").positions();
      cluster.awaitLog(List.of("k"));
      String last = cluster.stopLeaderLast();
      List<Path> obstacles = obstruct(cluster, last);

      Consensus full = cluster.start(last).consensus;
      cluster.member(last).freeBytes = 0;
      for (String name : List.of("a", "b", "c")) {
        if (!name.equals(last)) {
          cluster.start(name);
        }
      }
      soon().untilAsserted(() -> assertThat(full.waitingFor()).contains("disk, which is full"));

      for (Path obstacle : obstacles) {
        FileUtils.deleteFully(obstacle);
      }
      soon().until(full::caughtUp);
      cluster.member(last).freeBytes = Long.MAX_VALUE;
      assertThat(cluster.write(last, "w", 2, "l").positions()).containsExactly(2L, 2L);
      cluster.awaitLog(List.of("k", "l"));
      assertThat(cluster.folder(last).resolve("raft/damaged")).doesNotExist();
    }
  }
}
