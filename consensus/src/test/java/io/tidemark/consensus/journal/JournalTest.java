package io.tidemark.consensus.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.consensus.FaultyDisk;
import io.tidemark.consensus.raft.Ballot;
import io.tidemark.consensus.raft.DiskWrite;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.LogEntry;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.consensus.raft.Sizes;
import io.tidemark.consensus.raft.Snapshot;
import io.tidemark.consensus.raft.Stored;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.io.Disk;
import io.tidemark.simkit.SimDisk;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JournalTest {
  private static final Sizes SIZES = new Sizes(100, 100, 100, 1000, 2000);
  private static final Settings ALONE = new Settings("a", List.of("a"), Set.of(), SIZES);
  private static final Settings OF_THREE =
      new Settings("a", List.of("a", "b", "c"), Set.of(), SIZES);
  private static final UUID ID = new UUID(1, 2);

  private static final List<DiskWrite> HISTORY =
      List.of(
          ballot(1),
          entries(0, -1, 1, 3),
          entries(1, 2, 1, 3),
          entries(1, 5, 1, 2),
          ballot(2),
          entries(1, 4, 2, 4),
          snapshot(2, 6, -1),
          entries(2, 8, 2, 3),
          entries(2, 11, 2, 3),
          snapshot(2, 13, 6),
          ballot(3),
          snapshot(3, 30, 13),
          entries(3, 30, 3, 2));

  private final SimDisk disk = host(1).disk();

  private static SimHost host(long seed) {
    return new Simulation(seed).host("a");
  }

  private static DiskWrite ballot(long term) {
    return new DiskWrite.OfBallot(new Ballot(ID, term, "a"));
  }

  private static DiskWrite.OfEntries entries(
      long previousTerm, long previous, long term, int count) {
    return new DiskWrite.OfEntries(
        new EntryId(previousTerm, previous),
        IntStream.range(0, count)
            .mapToObj(i -> new LogEntry(term, new byte[] {1, 2, 3, 4, (byte) i}))
            .toList(),
        -1);
  }

  private static DiskWrite snapshot(long term, long index, long purgeThrough) {
    return new DiskWrite.OfSnapshot(
        new Snapshot(new EntryId(term, index), Rope.of(new byte[] {9})), purgeThrough);
  }

  private static void write(Disk disk, Settings settings, List<DiskWrite> writes)
      throws IOException {
    try (Journal journal = Journal.open(disk, settings, 5).journal()) {
      for (DiskWrite write : writes) {
        journal.write(write);
        journal.prepareSpare();
      }
    }
  }

  private static Stored read(Disk disk) throws IOException {
    return Journal.open(disk, ALONE, 6).stored();
  }

  private static String outline(Stored stored) {
    return stored.ballot() + ", snapshot " + stored.snapshot().last() + ", last " + stored.last();
  }

  @Test
  void aCrashAtAnyStepLeavesTheStateBeforeOrAfterThatWriteAndTheJournalGoesOn() throws IOException {
    var states = new ArrayList<String>();
    for (int done = 0; done <= HISTORY.size(); done++) {
      SimDisk clean = host(1).disk();
      write(clean, ALONE, HISTORY.subList(0, done));
      states.add(outline(read(clean)));
    }
    assertThat(states).doesNotHaveDuplicates();
    for (int seed = 0; seed < 10; seed++) {
      for (int steps = 0, done = 0; done < HISTORY.size(); steps++) {
        SimHost host = host(1000L * seed + steps);
        var faulty = new FaultyDisk(host.disk());
        Journal journal = Journal.open(faulty, ALONE, 5).journal();
        faulty.failAfter(steps, true);
        try {
          for (done = 0; done < HISTORY.size(); done++) {
            journal.prepareSpare();
            journal.write(HISTORY.get(done));
          }
        } catch (IOException _) {
          host.powerLoss();
          String found = outline(read(host.disk()));
          assertThat(found).isIn(states.get(done), states.get(done + 1));
          write(host.disk(), ALONE, HISTORY.subList(states.indexOf(found), HISTORY.size()));
          assertThat(outline(read(host.disk()))).isEqualTo(states.getLast());
        }
      }
    }
  }

  @Test
  void whatIsReadBackAfterAFailedSyncIsWrittenAgainBeforeAnythingIsBuiltOnIt() throws IOException {
    SimHost host = host(1);
    write(host.disk(), ALONE, HISTORY.subList(0, 2));
    host.disk().failSyncs(true);
    try (Journal journal = Journal.open(host.disk(), ALONE, 5).journal()) {
      assertThatThrownBy(() -> journal.write(HISTORY.get(2))).isInstanceOf(IOException.class);
    }
    host.disk().failSyncs(false);

    assertThat(read(host.disk()).last().index()).isEqualTo(5);
    write(host.disk(), ALONE, List.of(ballot(1), HISTORY.get(3)));
    host.powerLoss();
    assertThat(read(host.disk()).entries()).hasSize(8);
  }

  @Test
  void aBallotWhoseSyncFailedDoesNotCostTheOneBeforeIt() throws IOException {
    SimHost host = host(1);
    write(host.disk(), ALONE, List.of(ballot(1)));
    try (Journal journal = Journal.open(host.disk(), ALONE, 5).journal()) {
      journal.write(ballot(2));
      host.disk().failSyncs(true);
      assertThatThrownBy(() -> journal.write(ballot(3))).isInstanceOf(IOException.class);
    }
    host.disk().failSyncs(false);

    write(host.disk(), ALONE, List.of(ballot(4)));
    host.powerLoss();
    host.disk().corrupt("ballot", 1);
    assertThat(read(host.disk()).ballot().term()).isEqualTo(3);
  }

  @Test
  void aBadByteIsDamageUnlessItIsInTheLastFrameOrInNone() throws IOException {
    write(
        disk,
        ALONE,
        List.of(
            ballot(1),
            entries(0, -1, 1, 3),
            entries(1, 2, 1, 3),
            entries(1, 5, 1, 3),
            entries(1, 8, 1, 3)));
    int frameBytes = 61;
    int firstFrameBytes = 57;
    var verdicts = new StringBuilder();
    for (String path : disk.paths().stream().filter(JournalFiles::isSegment).toList()) {
      for (int at = 0; at < disk.size(path); at++) {
        disk.corrupt(path, at);
        try {
          long last = read(disk).last().index();
          verdicts.append(last == 11 ? "" : last == 8 ? "t" : "?");
        } catch (DamageException _) {
          verdicts.append('d');
        }
        disk.corrupt(path, at);
      }
    }
    assertThat(verdicts.toString())
        .isEqualTo("d".repeat(firstFrameBytes + 2 * frameBytes) + "t".repeat(frameBytes));
  }

  @Test
  void withPeersADamagedJournalIsSetAsideAndCountsAsEmpty() throws IOException {
    for (String file : List.of("snapshot", "ballot")) {
      SimDisk own = host(1).disk();
      write(own, OF_THREE, HISTORY);
      own.corrupt(file, 1);
      if (file.equals("ballot")) {
        own.corrupt(file, 4097);
      }
      Journal.Opened opened = Journal.open(own, OF_THREE, 6);
      assertThat(opened.damage()).contains(file);
      assertThat(opened.stored()).isSameAs(Stored.EMPTY);
      assertThat(own.paths())
          .contains("damaged-ballot", "damaged-snapshot")
          .noneMatch(JournalFiles::isSegment);
    }
  }

  @Test
  void aFullDiskOpensAndTakesBallotsAndASpareOfEntries() throws IOException {
    write(disk, ALONE, HISTORY.subList(0, 2));
    disk.full(true);
    Journal journal = Journal.open(disk, ALONE, 6).journal();
    journal.prepareSpare();
    journal.write(ballot(7));
    journal.write(entries(1, 2, 7, 6));
    assertThatThrownBy(() -> journal.write(entries(7, 8, 7, 6))).hasMessageContaining("No space");
    journal.write(ballot(8));
    assertThat(outline(read(disk))).contains("term=8").endsWith("last term 7 index 8");
  }

  @Test
  void segmentsBeforeTheEarlierSnapshotAreDeleted() throws IOException {
    write(disk, ALONE, HISTORY.subList(0, 10));
    assertThat(read(disk).base().index()).isBetween(1L, 6L);
    assertThat(disk.paths()).doesNotContain("log-000000000000");
  }

  @Test
  void anImportIsThereWholeOrNotAtAll() throws IOException {
    var base = new EntryId(2, 40);
    var state =
        new Stored(
            new Ballot(ID, 4, "b"),
            new Snapshot(new EntryId(3, 45), Rope.of(new byte[] {7})),
            base,
            entries(2, 40, 3, 60).entries());
    boolean finished = false;
    for (int steps = 0; !finished; steps++) {
      SimHost host = host(steps);
      var faulty = new FaultyDisk(host.disk());
      faulty.failAfter(steps, true);
      try {
        Journal.create(faulty, ALONE, state, new SplittableRandom(1));
        finished = true;
      } catch (IOException _) {
        assertThat(faulty.isTripped()).isTrue();
      }
      host.powerLoss();
      if (!finished && !Journal.exists(host.disk())) {
        Journal.create(host.disk(), ALONE, state, new SplittableRandom(2));
      }
      assertThat(read(host.disk())).usingRecursiveComparison().isEqualTo(state);
    }
  }

  @Test
  void aLaterFormatIsRefusedByNameAndLeftAlone() throws IOException {
    write(disk, OF_THREE, HISTORY.subList(0, 2));
    byte[] slot =
        ByteBuffer.allocate(13)
            .putLong(Shards.hash(new byte[] {3}, 0, 1))
            .putInt(1)
            .put((byte) 3)
            .array();
    try (Disk.File file = disk.open("ballot")) {
      file.write(0, slot, 0, slot.length);
    }
    assertThatThrownBy(() -> Journal.open(disk, OF_THREE, 6))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("Raft journal format version 3");
    assertThat(disk.paths()).noneMatch(path -> path.startsWith("damaged"));
  }
}
