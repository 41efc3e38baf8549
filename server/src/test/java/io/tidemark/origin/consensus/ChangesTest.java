package io.tidemark.origin.consensus;

import static io.tidemark.origin.consensus.TestCluster.deletes;
import static io.tidemark.origin.consensus.TestCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.net.SystemClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a healthy cluster of three does. The tests share it, and its cap of three named writers. */
class ChangesTest {
  @TempDir static Path root;
  static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.started(root, 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static long head() {
    Consensus member = cluster.member("a").consensus;
    member.current().join();
    return member.head();
  }

  @Test
  void anyMemberTakesAWriteAndARetrySavesNothingNew() {
    long head = head();
    for (String name : cluster.running()) {
      assertThat(cluster.write(name, "retries", 1, "x", "y").positions())
          .containsExactly(head + 1, head + 2);
    }
    assertThat(cluster.write("b", "retries", 1, "z").error()).isEqualTo("reused_number");
    var skipped = cluster.write("b", "retries", 3, "z");
    assertThat(skipped.status()).isEqualTo(409);
    assertThat(skipped.json().get("next_seq").asLong()).isEqualTo(2);
    assertThat(cluster.write("c", "retries", 2).positions()).containsExactly(head + 3, head + 2);
    assertThat(head()).isEqualTo(head + 2);
  }

  @Test
  void aRefusedWriteNamesItsChangeAndUsesNoNumber() throws Exception {
    long head = head();
    var refused =
        cluster.post(
            "a",
            """
            {'writer':'refused','seq':1,'changes':[
              {'op':'put','key':'k','tags':{'n':'many'}},{'op':'increment','key':'k','name':'n','by':1}]}\
            """);

    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.error()).isEqualTo("not_a_number");
    assertThat(refused.json().get("change").asInt()).isEqualTo(1);
    assertThat(cluster.write("b", "refused", 1, "k").positions())
        .containsExactly(head + 1, head + 1);
  }

  @Test
  void aSourceMovesOnlyFromWhereItStands() throws Exception {
    String write =
        "{'source':'tags-3','after':%d,'through':%d,'changes':[{'op':'delete','key':'k','offset':%2$d}]}";
    assertThat(cluster.post("a", write.formatted(5, 9)).json().get("offset").asLong())
        .isEqualTo(-1);
    cluster.post("a", write.formatted(-1, 5)).positions();
    var again = cluster.post("b", write.formatted(-1, 5));
    assertThat(again.status()).isEqualTo(409);
    assertThat(again.json().get("offset").asLong()).isEqualTo(5);
    cluster
        .post("c", "{'source':'tags-3','after':5,'through':8,'set_aside':2,'changes':[]}")
        .positions();

    for (String name : cluster.running()) {
      var source = cluster.get(name, "/v1/sources").json().at("/sources/0");
      assertThat(source.get("name").asString()).isEqualTo("tags-3");
      assertThat(source.get("offset").asLong()).isEqualTo(8);
      assertThat(source.get("set_aside").asLong()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `` | must be a JSON object
          {'writer':'w','seq':1,'changes':[ | cut off
          {'changes':[]} | needs the fields
          {'writer':'w','seq':1,'source':'s','changes':[]} | needs the fields
          {'writer':'w','seq':0,'changes':[]} | counts from 1
          {'writer':'w','seq':1.5,'changes':[]} | whole number
          {'writer':'','seq':1,'changes':[]} | not empty
          {'writer':'w','seq':1,'seq':2,'changes':[]} | repeated field
          {'writer':'w','seq':1,'change':[]} | unknown field
          {'writer':'w','seq':1,'changes':[{'op':'delete','key':'k'},{'op':'drop'}]} | changes[1]: unknown op
          {'writer':'w','seq':1,'changes':[{'op':'delete','key':'k','offset':1}]} | changes[0]: only a change from
          {'source':'s','after':0,'through':2,'changes':[{'op':'delete','key':'k'}]} | needs an offset
          {'source':'s','after':0,'through':2,'changes':[{'op':'delete','key':'k','offset':3}]} | at most through
          {'source':'s','after':0,'through':-1,'changes':[]} | through at least after
          """)
  void badInputIsRefusedInWords(String body, String words) throws Exception {
    long head = head();
    var refused = cluster.post("b", body);

    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.json().get("message").asString()).contains(words);
    assertThat(head()).isEqualTo(head);
  }

  @Test
  void tooManyChangesAreRefused() throws Exception {
    String[] keys = Collections.nCopies(Limits.WRITE_CHANGES + 1, "k").toArray(String[]::new);

    assertThat(cluster.post("a", deletes("w", 1, keys)).status()).isEqualTo(413);
  }

  /** Runs a story while these members have no room, and returns once all know that they have. */
  private static void whileLow(List<String> names, ThrowingRunnable story) throws Throwable {
    try {
      setFreeBytes(names, 0);
      story.run();
    } finally {
      setFreeBytes(names, Long.MAX_VALUE);
    }
  }

  private static void setFreeBytes(List<String> names, long bytes) {
    for (String name : names) {
      TestMember member = cluster.member(name);
      cluster.faults(name).freeBytes = bytes;
      soon().until(() -> (member.consensus.problem() != null) == (bytes == 0));
      member.consensus.current().join();
    }
  }

  @Test
  void writesGoOnWhileOneFollowerIsLowOnDisk() throws Throwable {
    String leader = cluster.leader();
    whileLow(
        List.of(cluster.followers().getFirst()),
        () -> {
          assertThat(cluster.post(leader, deletes("disk", nextDiskSeq(), "k")).status())
              .isEqualTo(200);
          assertThat(cluster.leader()).isEqualTo(leader);
        });
  }

  @Test
  void aLeaderThatIsLowOnDiskHandsOverAndWritesGoOn() throws Throwable {
    String low = cluster.leader();
    whileLow(
        List.of(low),
        () -> {
          assertThat(cluster.post(low, deletes("disk", nextDiskSeq(), "k")).status())
              .isEqualTo(200);
          soon().until(() -> !cluster.leader().equals(low));
          assertThat(cluster.post(low, deletes("disk", nextDiskSeq(), "k")).status())
              .isEqualTo(200);
        });
  }

  @Test
  void twoLowDisksRefuseNewWritesWhileTicksAndRetriesGoOn() throws Throwable {
    int seq = nextDiskSeq();
    List<Long> saved = cluster.write("a", "disk", seq, "k").positions();
    List<String> low = cluster.followers();
    TestMember member = cluster.member(low.getFirst());
    whileLow(
        low,
        () -> {
          var refused = cluster.post("a", deletes("disk", seq + 1, "l"));
          assertThat(refused.status()).isEqualTo(507);
          assertThat(refused.json().get("message").asString())
              .contains("full at " + String.join(" and ", low.stream().sorted().toList()));
          assertThat(cluster.post("a", deletes("disk", seq, "k")).positions()).isEqualTo(saved);
          long now = SystemClock.INSTANCE.nanos();
          soon()
              .until(
                  () -> member.onStream(() -> member.feed.tickAt(saved.getLast())),
                  tick -> tick != null && tick.atNanos() > now);
        });
    assertThat(cluster.write("a", "disk", seq + 1, "l").positions())
        .containsOnly(saved.getLast() + 1);
  }

  private static int nextDiskSeq() {
    head();
    return (int) cluster.member("a").consensus.lastSeq("disk") + 1;
  }

  @Test
  void theStreamCarriesTheMajoritysDigestEvenFromTheMemberThatDisagrees() throws Exception {
    TestMember odd = cluster.member(cluster.leader());
    odd.digestSalt = 99;
    try (var writer = cluster.writer()) {
      long position = writer.write(Change.delete("k")).join().last();
      var right = new StateDigest(1, position, new Digest(0, position));

      soon().until(() -> odd.onStream(odd.feed::agreedDigests).contains(right));
      assertThat(odd.onStream(odd.feed::agreedDigests))
          .allMatch(agreed -> agreed.digest().high() == 0);
    } finally {
      odd.digestSalt = 0;
    }
  }

  @Test
  void aLeaderWhoseTableIsLoadingMakesWayForOneThatCanCheckIncrements() {
    TestMember leader = cluster.member(cluster.leader());
    leader.loading = true;
    try (var writer = cluster.writer()) {
      long head = head();

      assertThat(writer.write(Change.increment("k", "n", 1)).join().last()).isEqualTo(head + 1);
      assertThat(leader.consensus.isLeader()).isFalse();
    } finally {
      leader.loading = false;
    }
  }

  @Test
  void aCommandFromAFollowerHasBeenAppliedThereWhenItReturns() {
    TestMember follower = cluster.member(cluster.followers().getFirst());
    long head = head();

    assertThat(follower.consensus.propose("cut".getBytes(UTF_8)).join())
        .asString()
        .isEqualTo("" + head);
    assertThat(follower.commands).contains("cut");
  }
}
