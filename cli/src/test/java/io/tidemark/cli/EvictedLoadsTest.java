package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Erased;
import io.tidemark.api.write.EvictedNames;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table that has had more named loads than the origins keep bookmarks for. */
class EvictedLoadsTest {
  private static final String ADD =
      "{\"op\":\"increment\",\"key\":\"k\",\"name\":\"n\",\"by\":1}\n";
  private static final String LOADED = "1 1 input 1 1" + Bookmark.LOADED;

  private final List<OneOrigin> clusters = new ArrayList<>();
  @TempDir Path dir;

  @AfterEach
  void stop() {
    clusters.forEach(OneOrigin::close);
  }

  @Test
  void aLateRetryAsksAlsoAfterARestoreOrAFailover() throws IOException {
    OneOrigin primary = seeded(loads(20_000));
    OneOrigin early = started(new OneOrigin(dir.resolve("early")));
    ok(early.run("follow", "--from", primary.url(), "--until-end"));
    ok(load(primary, "newer"));
    OneOrigin late = started(new OneOrigin(dir.resolve("late")));

    for (OneOrigin cluster :
        List.of(restored(primary), heir(early, primary), heir(late, primary), primary)) {
      long head = cluster.head();
      assertThat(load(cluster, "job-1").err()).contains("so many loads ago", "--again");
      assertThat(load(cluster, "job-1", "--resume", "--forget-oldest").code()).isOne();
      assertThat(cluster.head()).isEqualTo(head);

      ok(load(cluster, "newest"));
      ok(load(cluster, "job-1", "--again"));
      ok(load(cluster, "job-1"));
      assertThat(cluster.head()).isEqualTo(head + 2);
    }
  }

  @Test
  void aFullSetOfNamesReachesAStandbyAndAsksUntilItMayForget() throws IOException {
    String full = IntStream.range(0, 170).mapToObj("%06d"::formatted).collect(Collectors.joining());
    OneOrigin primary =
        seeded(
            IntStream.range(0, 1000)
                .mapToObj(load -> EvictedNames.bucketOf(bookmarkOf("job-" + load)))
                .distinct()
                .map(bucket -> new Cursors.Bookmark(bucket, 1, full)));
    OneOrigin standby = heir(started(new OneOrigin(dir.resolve("standby"))), primary);
    assertThat(standby.call(Call.get("/v1/runs")).findValues("note"))
        .hasSameSizeAs(primary.call(Call.get("/v1/runs")).findValues("note"));

    assertThat(load(standby, "job-1").err()).contains("nothing was saved", "--forget-oldest");
    ok(load(standby, "job-1", "--forget-oldest"));
    ok(load(standby, "job-1", "--forget-oldest"));
    assertThat(standby.head()).isOne();
  }

  @Test
  void aFollowerAsksAboutThePathAndTheNameOfAnEvictedLoad() throws IOException {
    // The bad line ends a follower that does not ask.
    Path file = Files.writeString(dir.resolve("old.jsonl"), ADD + "bad\n").toRealPath();
    Path copy = Files.copy(file, dir.resolve("copy.jsonl"));
    String pointer =
        Bookmark.OF_LOAD + ChunkId.of(new Encoder().string(file.toString()).string("").toBytes());
    OneOrigin cluster =
        seeded(
            Stream.concat(
                Stream.of(new Cursors.Bookmark(pointer, 1, bookmarkOf("job-2") + Bookmark.LOADED)),
                IntStream.rangeClosed(2, 20_000)
                    .mapToObj(
                        load -> new Cursors.Bookmark(bookmarkOf("job-" + load), load, LOADED))));
    ok(load(cluster, "newer"));
    long head = cluster.head();

    for (Outcome asked :
        List.of(
            cluster.run("write", "--follow", file),
            cluster.run("write", "--follow", file, "--name", "other", "--resume"),
            cluster.run("write", "--follow", copy, "--name", "job-2"))) {
      assertThat(asked.err()).contains("so many loads ago", "--again");
    }
    assertThat(cluster.head()).isEqualTo(head);

    cluster.run("write", "--follow", copy, "--name", "new");
    cluster.run("write", "--follow", file, "--again");
    assertThat(cluster.head()).isEqualTo(head + 2);
  }

  @Test
  void evictionsOfAnEarlierReleaseStopNewNamesUntilTheyAreGivenUpOnce() throws IOException {
    OneOrigin primary = seededByEarlierRelease(loads(20_000));
    Path file = Files.writeString(dir.resolve("feed.jsonl"), ADD + "bad\n");
    ok(load(primary, "alone", "--again"));
    OneOrigin restored = restored(primary);
    for (OneOrigin cluster : List.of(restored, primary)) {
      long head = cluster.head();
      assertThat(load(cluster, "new").err()).contains("no trace", "--forget-oldest");
      assertThat(cluster.run("write", "--follow", file).err()).contains("--forget-oldest");
      ok(load(cluster, "alone"));
      assertThat(cluster.head()).isEqualTo(head);

      ok(load(cluster, "new", "--forget-oldest"));
      ok(load(cluster, "newer"));
      assertThat(cluster.head()).isEqualTo(head + 2);
    }
    ok(load(heir(started(new OneOrigin(dir.resolve("standby"))), primary), "newest"));
  }

  @Test
  void anEarlierWriteIsRefusedANewName() throws IOException {
    OneOrigin cluster = seeded(loads(20_000));
    var first =
        new BookmarkedWrite(
            bookmarkOf("new"),
            20_001,
            Follows.of(null),
            LOADED,
            1,
            Erased.ASK,
            Erased.ASK,
            List.of(Change.increment("k", "n", 1)),
            false,
            "");
    assertThatThrownBy(
            () -> cluster.call(Call.post(BookmarkedWrite.PATH).body(Call.BINARY, first.toBytes())))
        .hasMessageContaining("`write` of 0.5.0");
    ok(load(cluster, "new"));
    assertThat(cluster.head()).isOne();
  }

  @Test
  void theHashOfAPointerStopsAllButItsOwnFollower() throws IOException {
    Path file = Files.writeString(dir.resolve("feed.jsonl"), ADD + "bad\n");
    OneOrigin cluster =
        crowdedAfter(former -> former.run("write", "--follow", file, "--name", "a"));
    Files.writeString(file, ADD + ADD + "bad\n");

    for (Outcome asked :
        List.of(
            cluster.run("write", "--follow", file, "--name", "b"),
            cluster.run("write", "--follow", file, "--name", "c", "--resume"),
            cluster.run("write", Files.writeString(file, ADD + ADD), "--name", "d"))) {
      assertThat(asked.err()).contains("so long ago", "--again");
    }
    assertThat(load(cluster, "a").err()).contains("under the name 'a'");
    assertThat(cluster.head()).isZero();

    cluster.run("write", "--follow", Files.writeString(file, ADD + ADD + "bad\n"), "--name", "a");
    assertThat(cluster.head()).isOne();
    ok(cluster.run("write", Files.writeString(file, ADD + ADD), "--name", "d", "--again"));
    assertThat(cluster.head()).isEqualTo(3);
  }

  @Test
  void aFollowerThatWasSucceededAsksAfterThePointerIsEvicted() throws IOException {
    Path file = Files.writeString(dir.resolve("feed.jsonl"), ADD + "bad\n");
    OneOrigin cluster =
        crowdedAfter(former -> {
          former.run("write", "--follow", file, "--name", "a");
          former.run("write", "--follow", file, "--name", "b", "--resume");
        });
    Files.writeString(file, ADD + ADD + "bad\n");

    assertThat(cluster.run("write", "--follow", file, "--name", "a").err()).contains("so long ago");
    cluster.run("write", "--follow", file, "--name", "a");
    assertThat(cluster.head()).isZero();
    cluster.run("write", "--follow", file, "--name", "a", "--resume");
    assertThat(cluster.head()).isOne();
  }

  /** An empty table with the bookmarks that those runs left, and then so many other followers'. */
  private OneOrigin crowdedAfter(Consumer<OneOrigin> runs) throws IOException {
    OneOrigin former = started(new OneOrigin(dir.resolve("former")));
    runs.accept(former);
    return seeded(
        Stream.concat(
            Replies.as(LogCursors.class, former.call(Call.get("/v1/runs")))
                .cursors()
                .bookmarks()
                .stream(),
            IntStream.range(0, 20_000)
                .mapToObj(i ->
                    new Cursors.Bookmark("load/z" + i, 100 + i, "follow/" + i + Bookmark.LOADED))));
  }

  private static Stream<Cursors.Bookmark> loads(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(load -> new Cursors.Bookmark(bookmarkOf("job-" + load), load, LOADED));
  }

  private static String bookmarkOf(String name) {
    return Bookmark.OF_LOAD + ChunkId.of(new Encoder().bytes(new byte[0]).string(name).toBytes());
  }

  /** A seed stands for the loads, which would take minutes. */
  private OneOrigin seeded(Stream<Cursors.Bookmark> bookmarks) throws IOException {
    String note = EvictedNames.of(EvictedNames.TRUSTED).toNote();
    return seededByEarlierRelease(
        Stream.concat(Stream.of(new Cursors.Bookmark(EvictedNames.TRUSTED, 1, note)), bookmarks));
  }

  private OneOrigin seededByEarlierRelease(Stream<Cursors.Bookmark> bookmarks) throws IOException {
    OneOrigin cluster = started(new OneOrigin(dir.resolve("primary")));
    cluster.awaitStrictRules();
    var cursors = new Cursors(0, List.of(), List.of(), bookmarks.toList());
    byte[] seed = Json.bytes(Json.object("log_id", UUID.randomUUID(), "cursors", cursors));
    cluster.call(Call.post("/v1/seed").query("id", "seed").json(seed));
    Path rows = Files.writeString(dir.resolve("rows.jsonl"), "{\"key\":\"k\",\"tags\":{}}\n");
    ok(cluster.run("publish", rows, "--at", 0, "--id", "seed"));
    cluster.call(Call.post("/v1/seed/finish").query("id", "seed"));
    return cluster;
  }

  private OneOrigin restored(OneOrigin former) throws IOException {
    ok(former.run("backup", "--to", dir.resolve("backup")));
    OneOrigin cluster = started(OneOrigin.awaitingRestore(dir.resolve("restored")));
    ok(cluster.run("restore", "--from", dir.resolve("backup")));
    return cluster;
  }

  private static OneOrigin heir(OneOrigin standby, OneOrigin primary) {
    ok(standby.run("follow", "--from", primary.url(), "--until-end"));
    ok(standby.run("sources", "retire", "tidemark.followed"));
    return standby;
  }

  private OneOrigin started(OneOrigin cluster) {
    clusters.add(cluster);
    return cluster;
  }

  private Outcome load(OneOrigin cluster, String name, String... flags) throws IOException {
    Path file = Files.writeString(dir.resolve("changes.jsonl"), ADD);
    return cluster.run(
        Stream.concat(Stream.of("write", file, "--name", name), Stream.of(flags)).toArray());
  }

  private static void ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.err()).isZero();
  }
}
