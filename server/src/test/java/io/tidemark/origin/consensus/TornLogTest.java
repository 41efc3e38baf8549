package io.tidemark.origin.consensus;

import static io.tidemark.origin.consensus.TestCluster.soon;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tidemark.consensus.raft.EntryId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a loss of power leaves of the last segment of a and b, while the ballot of c rots. */
@ParameterizedClass(name = "far apart: {0}")
@ValueSource(booleans = {false, true})
class TornLogTest {
  private static final byte[] TORN_ENTRY = {0, 0, 0, 9, 2, 3, 4, 5, 6, 7, 8, 9, 0, 0, 0, 0, 0, 7};

  @TempDir Path root;
  @Parameter boolean far;

  @Test
  @Execution(CONCURRENT)
  void aTornEntryAndADamagedBallotCostOnlyTime() throws Exception {
    try (var cluster = new TestCluster(root, 3, 1 << 20)) {
      start(cluster);
      cluster.write("a", "w", 1, "k").positions();
      cluster.awaitLog(List.of("k"));
      cluster.stop("a", "b", "c");
      for (String name : List.of("a", "b")) {
        tearAfterTheLastEntry(cluster, name);
      }

      assertRecovers(cluster);
    }
  }

  /** How far the old leader and its heir had come with the entries of the new term. */
  enum Handover {
    HEIR_TORE_ITS_FIRST_ENTRY,
    HEIR_TORE_A_LATER_ENTRY,
    BOTH_TORE_THEIR_FIRST_ENTRY,
    BOTH_TORE_THE_HEADER
  }

  @ParameterizedTest
  @EnumSource
  @Execution(CONCURRENT)
  void soDoesOneInTheMiddleOfAHandover(Handover cut) throws Exception {
    try (var cluster = new TestCluster(root, 3, 1 << 20)) {
      start(cluster);
      cluster.write("a", "w", 1, "k").positions();
      cluster.awaitLog(List.of("k"));
      long term = cluster.lead("a").lead("b").member("b").consensus.term();
      for (String name : List.of("a", "b")) {
        soon().ignoreExceptions().until(() -> cluster.lastEntry(name).term() >= term);
      }
      cluster.stop("c");
      cluster.stop("a", "b");

      switch (cut) {
        case HEIR_TORE_ITS_FIRST_ENTRY -> {
          cutTo(cluster, "a", startOf(term, cluster, "a"));
          cutTo(cluster, "b", endOfFirst(term, cluster, "b") - 1);
        }
        case HEIR_TORE_A_LATER_ENTRY -> {
          cutTo(cluster, "a", startOf(term, cluster, "a"));
          tearAfterTheLastEntry(cluster, "b");
        }
        case BOTH_TORE_THEIR_FIRST_ENTRY -> {
          cutTo(cluster, "a", endOfFirst(term, cluster, "a") - 1);
          cutTo(cluster, "b", endOfFirst(term, cluster, "b") - 1);
        }
        case BOTH_TORE_THE_HEADER -> {
          cutTo(cluster, "a", startOf(term, cluster, "a") + 6);
          cutTo(cluster, "b", startOf(term, cluster, "b") + 6);
        }
      }

      assertThat(cluster.lastEntry("a").term()).isLessThan(term);
      assertRecovers(cluster);
    }
  }

  private static Path segment(TestCluster cluster, String name) throws IOException {
    return cluster.journalFiles(name, "log-").getLast();
  }

  private void start(TestCluster cluster) throws IOException {
    List<Faults> all = Stream.of("a", "b", "c").map(cluster::faults).toList();
    all.forEach(faults -> faults.far = far);
    cluster.startAll();
    TestCluster.soon().until(() -> !far || all.stream().anyMatch(faults -> faults.hasStriped));
  }

  private static void cutTo(TestCluster cluster, String name, int bytes) throws IOException {
    Path file = segment(cluster, name);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), bytes));
  }

  private static void tearAfterTheLastEntry(TestCluster cluster, String name) throws IOException {
    cutTo(cluster, name, bytesThrough(cluster.lastEntry(name), cluster, name));
    Files.write(segment(cluster, name), TORN_ENTRY, APPEND);
  }

  private static int endOfFirst(long term, TestCluster cluster, String name) throws IOException {
    return bytesThrough(new EntryId(term, 0), cluster, name);
  }

  /** Where the sync begins that holds the term's first entry. */
  private static int startOf(long term, TestCluster cluster, String name) throws IOException {
    return bytesThrough(lastIn(endOfFirst(term, cluster, name) - 1, cluster, name), cluster, name);
  }

  /** The shortest that the last segment can be for the log to reach this entry. */
  private static int bytesThrough(EntryId entry, TestCluster cluster, String name)
      throws IOException {
    int low = 0;
    int high = (int) Files.size(segment(cluster, name));
    while (low < high) {
      int middle = (low + high) / 2;
      if (lastIn(middle, cluster, name).isBelow(entry)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static EntryId lastIn(int bytes, TestCluster cluster, String name) throws IOException {
    byte[] whole = Files.readAllBytes(segment(cluster, name));
    cutTo(cluster, name, bytes);
    EntryId last = cluster.lastEntry(name);
    Files.write(segment(cluster, name), whole);
    return last;
  }

  private static void assertRecovers(TestCluster cluster) throws IOException {
    Files.writeString(cluster.journal("c").resolve("ballot"), "rot");

    assertThat(cluster.startAll().write("c", "w", 2, "l").positions()).containsExactly(2L, 2L);
    cluster.awaitLog(List.of("k", "l"));
    assertThat(cluster.journalFiles("a", "damaged")).isEmpty();
    assertThat(cluster.journalFiles("b", "damaged")).isEmpty();
    assertThat(cluster.journalFiles("c", "damaged")).isNotEmpty();
  }
}
