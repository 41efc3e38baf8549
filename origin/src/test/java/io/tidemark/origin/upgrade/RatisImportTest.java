package io.tidemark.origin.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.consensus.journal.Journal;
import io.tidemark.consensus.raft.Ballot;
import io.tidemark.consensus.raft.DiskWrite;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.LogEntry;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.consensus.raft.Stored;
import io.tidemark.core.io.Disk;
import io.tidemark.net.FileDisk;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.simkit.TappedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RatisImportTest {
  private static final List<String> THREE = List.of("origin-1", "origin-2", "origin-3");

  @TempDir Path root;
  private Path origin;
  private Settings settings;

  private void unpack(String name) throws Exception {
    List<Path> origins = Released.unpack(name, root);
    origin = origins.getFirst();
    settings = members(THREE.subList(0, origins.size()));
  }

  private static Settings members(List<String> names) {
    return new Settings("origin-1", names, Set.of(), Settings.SNAPSHOT_BYTES);
  }

  private void importInto(Disk disk) throws IOException {
    RatisImport.run(
        origin.resolve("raft"),
        disk.folder("member"),
        disk.folder("journal"),
        settings,
        new SplittableRandom(1));
  }

  private Stored stored(Disk disk) throws IOException {
    Journal.Opened opened = Journal.open(disk.folder("journal"), settings, 0);
    opened.journal().close();
    assertThat(opened.damage()).isNull();
    return opened.stored();
  }

  private void assertWhole(Disk disk) throws IOException {
    RatisLog old = RatisLog.read(RatisLog.find(origin.resolve("raft")).orElseThrow());
    Stored now = stored(disk);
    assertThat(Files.readString(root.resolve("facts.json"))).contains("" + now.ballot().logId());
    assertThat(now.ballot().term()).isEqualTo(old.term());
    assertThat(now.ballot().vote())
        .isEqualTo(RatisLog.NOBODY.equals(old.vote()) ? Ballot.NOBODY : old.vote());
    assertThat(now.last())
        .isEqualTo(new EntryId(old.entries().getLast().term(), old.entries().getLast().index()));
    assertThat(now.snapshot().state().toBytes())
        .isEqualTo(old.snapshot() == null ? new byte[0] : old.snapshot().bytes());
    assertThat(now.entries()).hasSameSizeAs(old.entries());
    for (int i = 0; i < old.entries().size(); i++) {
      LogEntry entry = now.entries().get(i);
      assertThat(entry.term()).isEqualTo(old.entries().get(i).term());
      assertThat(entry.bytes()).isEqualTo(old.entries().get(i).bytes());
    }
    assertThat(disk.folder("member").load("identity")).as("0.1 reads only 1").startsWith(2);
  }

  @ParameterizedTest
  @MethodSource("io.tidemark.origin.upgrade.Released#all")
  void theJournalHoldsAllThatTheOldFolderDid(String name) throws Exception {
    unpack(name);
    importInto(new FileDisk(origin));
    assertWhole(new FileDisk(origin));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a24d765-killed", "a24d765-snapshot"})
  void aLossOfPowerAtAnyStepLosesNothing(String name) throws Exception {
    unpack(name);
    byte[] identity = new FileDisk(origin.resolve("member")).load("identity");
    int step = 0;
    for (boolean finished = false; !finished; step++) {
      SimHost host = new Simulation(step).host("origin");
      host.disk().folder("member").save("identity", identity);
      var left = new AtomicInteger(step);
      try {
        importInto(
            new TappedDisk(
                host.disk(),
                _ -> {
                  if (left.getAndDecrement() <= 0) {
                    throw new IOException("the power is off");
                  }
                }));
        finished = true;
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("the power is off");
      }
      host.powerLoss();
      host.restart();

      assertThat(Journal.exists(host.disk().folder("journal")) || !finished).isTrue();
      importInto(host.disk());
      assertWhole(host.disk());
    }
    assertThat(step).isGreaterThan(10);
  }

  @Test
  void aFullDiskIsNamedAndTheFolderStaysTheOldReleasesUntilThereIsRoom() throws Exception {
    unpack("a24d765-snapshot");
    SimHost host = new Simulation(1).host("origin");
    byte[] identity = new FileDisk(origin.resolve("member")).load("identity");
    host.disk().folder("member").save("identity", identity);
    host.disk().capacity(host.disk().usedBytes() + 4096);

    assertThatThrownBy(() -> importInto(host.disk()))
        .hasMessageContainingAll("too full to import", "MiB", "Nothing is lost");
    assertThat(host.disk().paths()).containsExactly("member/identity");
    assertThat(host.disk().folder("member").load("identity")).isEqualTo(identity);

    host.disk().full(false);
    importInto(host.disk());
    assertWhole(host.disk());
  }

  @Test
  void aJournalIsNeverImportedOver() throws Exception {
    unpack("a24d765-clean");
    importInto(new FileDisk(origin));
    Files.writeString(Released.file(origin, "raft-meta"), "term=70\nvotedFor=\n");
    importInto(new FileDisk(origin));

    assertThat(stored(new FileDisk(origin)).ballot().term()).isLessThan(70);
  }

  @Test
  void aLoneMemberThatLosesItsBallotIsNotTakenBackToTheOldLog() throws Exception {
    unpack("a24d765-snapshot");
    var disk = new FileDisk(origin);
    importInto(disk);
    Journal.Opened opened = Journal.open(disk.folder("journal"), settings, 0);
    try (Journal journal = opened.journal()) {
      EntryId last = opened.stored().last();
      journal.write(
          new DiskWrite.OfEntries(last, List.of(new LogEntry(last.term(), new byte[] {1})), -1));
    }
    Files.delete(origin.resolve("journal/ballot"));
    importInto(disk);

    assertThatThrownBy(() -> stored(disk)).hasMessage("the ballot is missing");
  }

  @Test
  void aJournalThatWasSetAsideIsNotReplacedByTheOldLog() throws Exception {
    unpack("a24d765-clean");
    var disk = new FileDisk(origin);
    importInto(disk);
    Files.writeString(origin.resolve("journal/ballot"), "rot");
    assertThat(Journal.open(disk.folder("journal"), settings, 0).damage()).isNotNull();
    importInto(disk);

    assertThat(stored(disk).last()).isEqualTo(EntryId.NONE);
  }

  @Test
  void aFolderOfOtherMembersIsRefusedAndLeftAlone() throws Exception {
    unpack("a24d765-clean");
    settings = members(List.of("origin-1"));

    assertThatThrownBy(() -> importInto(new FileDisk(origin)))
        .hasMessageContaining("belongs to the cluster of origin-1, origin-2, origin-3");
    assertThat(origin.resolve("journal")).doesNotExist();
    assertThat(new FileDisk(origin.resolve("member")).load("identity")).startsWith(1);
  }

  @Test
  void aDamagedLogCountsAsEmptyWhereThereArePeers() throws Exception {
    unpack("a24d765-clean");
    Files.writeString(Released.file(origin, "log_0-.*"), "rot");
    importInto(new FileDisk(origin));

    assertThat(stored(new FileDisk(origin)).last()).isEqualTo(EntryId.NONE);
  }

  @Test
  void aLoneMembersDamagedLogIsRefused() throws Exception {
    unpack("a24d765-snapshot");
    Files.writeString(Released.file(origin, "raft-meta"), "rot");

    assertThatThrownBy(() -> importInto(new FileDisk(origin)))
        .hasMessageContaining("cannot be read");
    assertThat(origin.resolve("journal")).doesNotExist();
  }
}
