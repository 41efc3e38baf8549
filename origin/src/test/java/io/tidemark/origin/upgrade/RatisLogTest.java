package io.tidemark.origin.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Batch;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.ledger.Entry;
import io.tidemark.origin.ledger.Ledger;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RatisLogTest implements Ledger.Output {
  @TempDir Path root;
  private final List<Batch> made = new ArrayList<>();

  @Override
  public void batch(Batch batch) {
    made.add(batch);
  }

  @Override
  public void tick(Proposal.Beat beat, Tick tick) {}

  @Override
  public void agreed(StateDigest digest) {}

  private static RatisLog read(Path origin) throws IOException {
    return RatisLog.read(RatisLog.find(origin.resolve("raft")).orElseThrow());
  }

  private String fact(String name) throws IOException {
    var found =
        Pattern.compile('"' + name + "\": \"?([-0-9a-f]+)")
            .matcher(Files.readString(root.resolve("facts.json")));
    assertThat(found.find()).isTrue();
    return found.group(1);
  }

  @ParameterizedTest
  @MethodSource("io.tidemark.origin.upgrade.Released#all")
  void todaysLedgerMakesOfTheOldEntriesTheBatchesThatTheOldOneStored(String name) throws Exception {
    List<Path> origins = Released.unpack(name, root);
    int holdAll = 0;
    for (Path origin : origins) {
      RatisLog log = read(origin);
      assertThat(log.term()).as("it was restarted once").isGreaterThan(1);
      assertThat(log.snapshot() != null).isEqualTo(name.endsWith("snapshot"));
      var control = new ControlState();
      var ledger = new Ledger(origins.size(), control, this);
      made.clear();
      if (log.snapshot() != null) {
        ledger.restore(log.snapshot().bytes());
        assertThat(ledger.index()).isEqualTo(log.snapshot().index());
      }
      for (RatisLog.Entry entry : log.entries()) {
        if (entry.bytes().length > 0) {
          ledger.apply(entry.index(), Decoder.whole(entry.bytes(), Entry::decode));
        }
      }

      long cut = Long.parseLong(fact("cut"));
      List<Batch> stored = stored(origin, made.getFirst().after(), cut);
      assertThat(stored).hasSizeGreaterThan(10);
      assertThat(made.subList(0, stored.size())).usingRecursiveComparison().isEqualTo(stored);
      assertThat(ledger.logId()).hasToString(fact("log_id"));
      assertThat(ledger.offset("s")).isEqualTo(199);
      assertThat(control.applied().catalog().live()).isEqualTo(1);
      assertThat(control.control().roster().nodes()).hasSameSizeAs(origins);
      holdAll += ledger.head() >= Long.parseLong(fact("head")) ? 1 : 0;
    }
    assertThat(holdAll).as("hold every acknowledged write").isGreaterThan(origins.size() / 2);
  }

  private static List<Batch> stored(Path origin, long after, long through) throws IOException {
    var disk = new FileDisk(origin);
    var self = new Node("reader", Role.ORIGIN, "z", "", "");
    var batches = new ArrayList<Batch>();
    try (var transport = new Transport(null, null, Throwable::printStackTrace);
        var bulk =
            new Bulk(transport.bulkEnv(), disk.folder("chunks"), self, BulkSettings.defaults())) {
      var feed =
          new OriginFeed(
              transport.streamEnv(), disk.folder("log"), self, bulk, StreamSettings.defaults());
      feed.batches(after, through).forEachRemaining(batches::add);
      feed.close().join();
    }
    return batches;
  }

  @Test
  void theTermAndTheVoteAreKeptAndAnUnknownVoteCountsAsSpent() throws Exception {
    Path origin = Released.unpack("a24d765-clean", root).getFirst();
    Path meta = Released.file(origin, "raft-meta");
    long last = read(origin).entries().getLast().term();
    assertThat(Files.readString(meta))
        .contains("term=" + read(origin).term(), "votedFor=" + read(origin).vote());

    Files.writeString(meta, "term=70\nvotedFor=\n");
    assertThat(read(origin)).returns(70L, RatisLog::term).returns(null, RatisLog::vote);
    for (String unknown : List.of("", "term=0\nvotedFor=\n")) {
      Files.writeString(meta, unknown);
      assertThat(read(origin))
          .returns(last, RatisLog::term)
          .returns(RatisLog.NOBODY, RatisLog::vote);
    }
    Files.writeString(meta, "rot");
    assertThatThrownBy(() -> read(origin)).isInstanceOf(MalformedException.class);
  }

  @Test
  void anOpenSegmentTornAnywhereLosesOnlyWhatFollowsTheTear() throws Exception {
    Path origin = Released.unpack("a24d765-killed", root).getFirst();
    List<RatisLog.Entry> whole = read(origin).entries();
    Path open = Released.file(origin, "log_inprogress.*");
    byte[] bytes = Files.readAllBytes(open);
    int used = Released.usedBytes(bytes);
    int before = 0;
    for (int kept = 0; kept < used; kept += kept < 20 || kept > used - 200 ? 1 : 101) {
      // The file is either cut short, or still has the zeros that it was made with.
      Files.write(open, Arrays.copyOf(Arrays.copyOf(bytes, kept), kept % 2 == 0 ? kept : used + 9));
      List<RatisLog.Entry> left = read(origin).entries();
      assertThat(left.size()).isBetween(before, whole.size() - 1);
      before = left.size();
      assertThat(left.getLast().bytes()).isEqualTo(whole.get(before - 1).bytes());
    }
    assertThat(before).isEqualTo(whole.size() - 1);
  }

  @Test
  void aClosedSegmentThatIsDamagedShortOrMissingIsRefused() throws Exception {
    Path origin = Released.unpack("a24d765-clean", root).getFirst();
    Path closed = Released.file(origin, "log_0-.*");
    byte[] bytes = Files.readAllBytes(closed);
    Files.write(closed, Arrays.copyOf(bytes, 8));
    assertThatThrownBy(() -> read(origin)).hasMessageContaining("cut short");
    bytes[20] ^= 1;
    Files.write(closed, bytes);
    assertThatThrownBy(() -> read(origin)).hasMessageContaining("checksum");
    Files.delete(closed);
    assertThatThrownBy(() -> read(origin)).hasMessageContaining("entries are missing");
  }

  @Test
  void aSnapshotOverrulesEntriesOfAnEarlierTermAndMustPassItsChecksum() throws Exception {
    Path origin = Released.unpack("a24d765-snapshot", root).getFirst();
    RatisLog.Entry was = read(origin).snapshot();
    Path from = Released.file(origin, "snapshot.*_" + was.index());
    Path to = Files.move(from, from.resolveSibling("snapshot.9_" + was.index()));
    Files.move(Path.of(from + ".md5"), Path.of(to + ".md5"));
    assertThat(read(origin)).returns(9L, RatisLog::term).returns(List.of(), RatisLog::entries);

    Files.write(to, Arrays.copyOf(was.bytes(), 10));
    assertThatThrownBy(() -> read(origin)).hasMessageContaining("fails its checksum");
  }

  @Test
  void theGroupsFolderMayBeNamedByTheLogId() throws Exception {
    Path raft = Released.unpack("a24d765-clean", root).getFirst().resolve("raft");
    Path renamed = Files.move(RatisLog.find(raft).orElseThrow(), raft.resolve(fact("log_id")));
    Files.createDirectory(raft.resolve("damaged"));
    assertThat(RatisLog.find(raft)).hasValue(renamed);
    Files.createDirectory(raft.resolve(UUID.randomUUID().toString()));
    assertThatThrownBy(() -> RatisLog.find(raft)).hasMessageContaining("more than one");
  }
}
