package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.Slice;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import io.tidemark.stream.history.Forger;
import io.tidemark.stream.history.PeerLog;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Excerpts;
import io.tidemark.stream.tree.FaultyRelay;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Hosts of slices. Each reader fails the run if it is given other changes than its groups' own. */
class ExcerptStreamTest {
  private static final int MEGABYTE = 1_000_000;

  private static Reader start(Tree tree, int number, Slice slice) {
    tree.slices.put("sub-" + number, slice);
    return tree.startReader("sub-" + number);
  }

  private static List<Reader> startEighths(Tree tree, int count) {
    return IntStream.range(0, count).mapToObj(i -> start(tree, i, new Slice(i % 8, 8))).toList();
  }

  @ParameterizedTest(name = "{0} relays")
  @CsvSource({"1", "0"})
  void aHostIsSentLittleMoreThanItsShare(int relays) {
    var tree = new Tree(Seed.fresh(), relays, 0, StreamSettings.defaults());
    tree.origins.changesPerStep = 400;
    Reader eighth = start(tree, 0, new Slice(3, 8));
    Reader whole = start(tree, 1, Slice.WHOLE);
    tree.sim.runFor(seconds(6));
    tree.awaitLive();

    assertThat(eighth.host.bytesReceived()).isLessThan(whole.host.bytesReceived() / 4);
  }

  @ParameterizedTest(name = "stretches of {0}")
  @CsvSource({"40000, true", "1000000000, false"})
  void oldLogComesAsExcerptsToo(int sealedChanges, boolean sealed) {
    var settings = Tree.SMALL.withSizes(128 << 10, 256 << 10, sealedChanges);
    var tree = new Tree(Seed.fresh(), 1, 0, settings);
    tree.origins.changesPerStep = 1;
    IntStream.range(0, 400).forEach(_ -> tree.origins.save(200, 40));
    tree.sim.runFor(seconds(2));
    List<Reader> readers = startEighths(tree, 8);
    tree.awaitLive();

    assertThat(tree.relayBulks.get("relay-0").bytesSent() > 0).isEqualTo(sealed);
    assertThat(readers)
        .allSatisfy(reader ->
            assertThat(reader.host.bytesReceived())
                .isLessThan(Batches.weight(tree.origins.log) / 4));
  }

  @ParameterizedTest(name = "they were away: {0}")
  @CsvSource({"false", "true"})
  void aLargeWriteCrossesEachLinkAsItsExcerpt(boolean away) {
    var tree = new Tree(Seed.fresh(), 1, 0, StreamSettings.defaults());
    tree.origins.changesPerStep = 1;
    List<Reader> readers = startEighths(tree, 16);
    tree.awaitLive();
    readers.forEach(reader -> reader.host.linkRate(20_000_000));
    if (away) {
      tree.sim.network().partition(tree.hosts("sub"), tree.hosts("relay"));
      tree.sim.network().partition(tree.hosts("sub"), tree.hosts("origin"));
    }
    IntStream.range(0, 3).forEach(_ -> tree.origins.save(4000, 2000));
    tree.sim.runFor(seconds(away ? 3 : 0.1));
    tree.sim.network().heal();
    tree.awaitLive();

    assertThat(readers).allMatch(reader -> reader.host.bytesReceived() < 24 * MEGABYTE / 4);
  }

  @Test
  void batchesOfAnEarlierReleaseComeWholeAmongTheExcerpts() {
    var tree = new Tree(1, 0);
    startEighths(tree, 2);
    for (int turn = 0; turn < 6; turn++) {
      tree.origins.plain = turn % 2 == 0;
      tree.origins.save(300, 1000);
      tree.sim.runFor(seconds(0.5));
    }
    start(tree, 2, new Slice(1, 3));

    tree.awaitLive();
  }

  @ParameterizedTest
  @EnumSource
  void noHostTakesAWrongChangeFromAFaultyRelayAndAllGoOnWithoutIt(FaultyRelay.Fault fault) {
    var tree = new Tree(Seed.fresh(), 0, 0, Tree.SMALL);
    var faulty = new FaultyRelay(fault);
    tree.origins.changesPerStep = 200;
    tree.changeDown = (link, message) -> faulty.send(link, message, false);
    tree.startRelay("relay-0");
    tree.sim.runFor(seconds(2));
    List<Reader> live = startEighths(tree, 8);
    tree.sim.runFor(seconds(3));
    assertThat(tree.childrenOf("relay-0")).hasSize(8);

    tree.changeDown = (link, message) -> faulty.send(link, message, true);
    tree.onAnswer = (_, answer) -> Forger.change(answer, faulty::spoil);
    Reader newcomer = start(tree, 8, new Slice(0, 4));
    tree.sim.runFor(seconds(2));
    tree.awaitLive();

    assertThat(faulty.spoilt()).isGreaterThan(live.size());
    assertThat(newcomer.position).isPositive();
  }

  @ParameterizedTest(name = "{0} and then {1}")
  @CsvSource({
    "1/4, 1/4, true",
    "1/4, 3/8, true",
    "0/1, 3/8, true",
    "1/4, 0/2, false",
    "1/4, 1/3, false",
    "1/4, 0/1, false"
  })
  void aHostKeepsItsLogOnlyIfThatHasAllOfItsNewSlice(String before, String after, boolean keeps) {
    var tree = new Tree(1, 0);
    Reader first = start(tree, 0, Slice.parse(before));
    tree.sim.runFor(seconds(2));
    tree.sim.await(first.feed.leave(), seconds(5));
    first.host.kill();
    tree.sim.network().partition(tree.hosts("sub"), tree.hosts("relay"));
    tree.sim.network().partition(tree.hosts("sub"), tree.hosts("origin"));

    Reader second = start(tree, 0, Slice.parse(after));
    tree.sim.runFor(seconds(1));

    assertThat(second.position).isEqualTo(keeps ? first.position : 0);
    tree.sim.network().heal();
    tree.awaitLive();
  }

  @Test
  void aLogOfAnEarlierReleaseServesAnySlice() {
    var tree = new Tree(0, 0);
    tree.origins.plain = true;
    tree.sim.runFor(seconds(4));
    Reader first = start(tree, 0, new Slice(1, 4)).from(tree.origins.log.getLast());
    Batch loaded = tree.origins.log.getLast();
    tree.sim.runFor(seconds(2));
    tree.sim.await(first.feed.leave(), seconds(5));
    first.host.kill();
    tree.stopOrigins();

    Reader second = start(tree, 0, Slice.WHOLE).from(loaded);
    tree.sim.runFor(seconds(1));

    assertThat(second.position).isEqualTo(first.position).isGreaterThan(loaded.through());
  }

  @Test
  void aHostAnswersOnlyForGroupsThatItHas() {
    var tree = new Tree(1, 0);
    Reader quarter = start(tree, 0, new Slice(1, 4));
    tree.sim.runFor(seconds(1));
    SimHost asker = tree.sim.host("asker-1");
    Batch first = tree.origins.log.get(tree.origins.log.size() - 20);

    for (Slice slice : List.of(new Slice(3, 8), new Slice(0, 2), Slice.WHOLE)) {
      var peers = new PeerLog(asker.env(), Selection.of(slice));
      var fetched =
          peers.fetch(
              tree.node(quarter.host.name(), Role.SUBSCRIBER),
              tree.origins.logId,
              first.after(),
              first.through(),
              MEGABYTE,
              0);
      tree.sim.runFor(seconds(1.5));

      if (slice.count() == 8) {
        assertThat(fetched.join().getFirst().raw())
            .isEqualTo(Excerpts.cut(first, Selection.of(slice)).raw());
      } else {
        assertThat(fetched.exceptionNow()).isInstanceOf(PeerLog.NotHeldException.class);
      }
    }
  }
}
