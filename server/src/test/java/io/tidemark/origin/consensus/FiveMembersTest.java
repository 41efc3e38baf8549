package io.tidemark.origin.consensus;

import static io.tidemark.origin.consensus.TestCluster.deletes;
import static io.tidemark.origin.consensus.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

class FiveMembersTest {
  @TempDir Path root;

  @Test
  @Execution(CONCURRENT)
  void oneDeadMemberAndTheRestartOfAnotherStopNothingButThreeDeadDo() throws Exception {
    try (var cluster = TestCluster.started(root, 5)) {
      cluster.write("a", "w", 1, "k").positions();
      cluster.awaitLog(List.of("k"));
      cluster.kill(cluster.leader());
      String restarted = cluster.leader();
      cluster.kill(restarted);
      cluster.write(cluster.leader(), "w", 2, "l").positions();

      cluster.wipe(restarted);
      cluster.start(restarted);
      cluster.awaitLog(List.of("k", "l"));
      cluster.kill(cluster.running().stream().filter(it -> !it.equals(restarted)).findAny().get());
      assertThat(cluster.write(restarted, "w", 3, "m").positions()).containsExactly(3L, 3L);

      cluster.kill(cluster.followers().getFirst());
      assertThat(cluster.post(cluster.running().getFirst(), deletes("w", 4, "n")).status())
          .isEqualTo(503);
      cluster.startAll().write("a", "w", 4, "n").positions();
      cluster.awaitLog(List.of("k", "l", "m", "n"));
    }
  }

  @Test
  @Execution(CONCURRENT)
  void digestsAndRoomGoByThreeOfTheFive() throws Exception {
    try (var cluster = TestCluster.started(root, 5)) {
      TestMember odd = cluster.member("a");
      for (String name : List.of("a", "b")) {
        cluster.member(name).digestSalt = 99;
        makeLow(cluster, name);
      }
      assertThat(cluster.write("a", "w", 1, "k").positions()).containsExactly(1L, 1L);
      var right = new StateDigest(1, 1, new Digest(0, 1));
      soon().until(() -> odd.onStream(odd.feed::agreedDigests).contains(right));
      assertThat(odd.onStream(odd.feed::agreedDigests)).allMatch(it -> it.digest().high() == 0);

      makeLow(cluster, "c");
      assertThat(cluster.post("a", deletes("w", 2, "l")).status()).isEqualTo(507);
    }
  }

  private static void makeLow(TestCluster cluster, String name) {
    Consensus member = cluster.member(name).consensus;
    cluster.faults(name).freeBytes = 0;
    soon().until(() -> String.valueOf(member.problem()).contains("nearly full"));
    member.current().join();
  }
}
