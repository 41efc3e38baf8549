package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Seed;
import io.tidemark.store.file.FileLayout;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.MappedFile;
import io.tidemark.store.memory.Slot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages a shared table's file in many ways. {@code -Drounds} runs more. */
class DamagedFileTest {
  private static final TableSettings SETTINGS = new TableSettings(1L << 30, Duration.ofMillis(1));

  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private int refusals;

  @Test
  void readersAndSuccessorsAreRightOrRefuseAndALoadMendsIt(@TempDir Path folder)
      throws IOException {
    Path path = folder.resolve("table");
    int[][] parts = write(path);
    byte[] sound = Files.readAllBytes(path);
    for (int round = 0; round < Integer.getInteger("rounds", 80); round++) {
      Files.delete(path);
      Files.write(path, damage(sound.clone(), parts[random.nextInt(parts.length)]));
      try (var attached = new AttachedTable(path, clock)) {
        readAll(() -> attached.open(null));
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("cannot read");
      }
      try (Table table = SharedTables.open(path, -1, SETTINGS, clock, _ -> refusals++)) {
        if (table.loaded()) {
          Timeline.applyNext(table);
          readAll(() -> table.newView().open());
        }
        table.engine().shared().names.scrub(0, 1);
        Timeline.refreshBySnapshot(table);
        clock.advance(SETTINGS.viewLifetime());
        Fixtures.settle(table);
        Timeline.checkWhole(table);
        try (var attached = new AttachedTable(path, clock)) {
          Timeline.checkAll(attached.open(null));
        }
      }
    }
    assertThat(refusals).isPositive();
  }

  @Test
  void theReaderInCIsRightOrRefuses(@TempDir Path folder) throws IOException {
    Path path = folder.resolve("default.table");
    int[][] parts = write(path);
    byte[] sound = Files.readAllBytes(path);
    int[] keys = IntStream.range(0, Timeline.KEYS.size()).toArray();
    var statuses = new HashSet<String>();
    try (var reader = new ReaderProcess(ReaderProcess.Language.C, folder, folder)) {
      for (int round = 0; round < Integer.getInteger("rounds", 80); round++) {
        Files.delete(path);
        Files.write(path, damage(sound.clone(), parts[round % parts.length]));
        reader.ask("names", "at").ok();
        var attached = reader.ask("attach", "default");
        var view = attached.status().equals("ok") ? reader.ask("open") : attached;
        statuses.add(view.status());
        if (view.status().equals("ok")) {
          for (String read : List.of("get", "batch", "match", "scan")) {
            statuses.add(Timeline.check(reader, view, read, keys));
          }
        }
      }
    }
    assertThat(statuses)
        .contains("diverged")
        .isSubsetOf("ok", "diverged", "expired", "incompatible");
  }

  /** Returns the offset and size of each part of the file that deserves damage of its own. */
  private int[][] write(Path path) throws IOException {
    try (Table table = SharedTables.open(path, -1, SETTINGS, clock, _ -> {})) {
      Timeline.ignoreClocks(table);
      Timeline.refreshBySnapshot(table);
      for (int i = 0; i < 60; i++) {
        clock.advance(SETTINGS.viewLifetime());
        Timeline.applyNext(table);
        table.work(1000);
      }
      MappedFile file = table.engine().shared().file;
      FileState state = FileState.read(file.origin, FileLayout.load(file.origin + FileLayout.STEP));
      long names = new FileNames(file).block();
      long index = Index.block(table.shards()[Timeline.SHARDS - 1].index());
      long buckets = Slot.block(table.shards()[0].buckets());
      return new int[][] {
        {0, FileLayout.NAMES_STAMP + 8},
        {(int) FileLayout.state(state.step()), FileState.BYTES},
        {(int) FileLayout.entry(state.directory(), 0), 16 * Timeline.SHARDS},
        {FileLayout.TOTALS, 96 * Timeline.SHARDS},
        {(int) (names - file.origin), 32},
        {(int) (names - file.origin), Block.length(names)},
        {(int) (index - file.origin), Block.length(index)},
        {(int) (buckets - file.origin), 32 + Block.length(buckets)},
        {FileLayout.SLABS + (3 << 16), 8},
        {FileLayout.SLABS, (int) file.bytes() - FileLayout.SLABS},
        {FileLayout.SLABS, (int) file.bytes() - FileLayout.SLABS}
      };
    }
  }

  private byte[] damage(byte[] file, int[] part) {
    int at = part[0] + random.nextInt(part[1]);
    for (int tries = 0; tries < 100 && file[at] == 0; tries++) {
      at = part[0] + random.nextInt(part[1]);
    }
    int length = Math.min(1 + random.nextInt(1 << random.nextInt(14)), file.length - at);
    switch (random.nextInt(12)) {
      case 0 -> {
        return Arrays.copyOf(file, at);
      }
      case 1, 2 -> Arrays.fill(file, at, at + length, (byte) 0);
      case 3, 4 -> System.arraycopy(new RandomRows(random).bytes(length), 0, file, at, length);
      default -> file[at] ^= (byte) (1 << random.nextInt(8));
    }
    return file;
  }

  private void readAll(Supplier<TableView> views) {
    for (int key = 0; key < Timeline.KEYS.size(); key++) {
      try (TableView view = views.get()) {
        Timeline.check(view, key);
      } catch (DivergedException | ViewExpiredException e) {
        refusals++;
      }
    }
  }
}
