package io.tidemark.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Clock;
import io.tidemark.simkit.Seed;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a shared table's writer at any moment, under a reader. {@code -Dkills} runs more. */
class KilledWritersTest {
  private static final int KILLED = 128 + 9;

  /** So short that memory is reused all the time, also under views that have expired. */
  private static final TableSettings SETTINGS = new TableSettings(1L << 30, Duration.ofMillis(20));

  /** On Linux it is the same in every process. */
  private static final Clock CLOCK =
      new Clock() {
        @Override
        public long nanos() {
          return System.nanoTime();
        }

        @Override
        public long wallMillis() {
          return System.currentTimeMillis();
        }
      };

  private final AtomicLong rightViews = new AtomicLong();
  private final AtomicLong expiredViews = new AtomicLong();
  private volatile boolean over;

  /** Says when it starts to open the table, and when it has checked what it took over. */
  static final class Writer {
    public static void main(String[] arguments) throws IOException {
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            ProcessHandle.current().parent().orElseThrow().onExit().join();
            Runtime.getRuntime().halt(0);
          });
      var random = new SplittableRandom(Long.parseLong(arguments[1]));
      System.out.println("opening");
      Table table =
          SharedTables.open(
              Path.of(arguments[0]),
              -1,
              SETTINGS,
              CLOCK,
              why -> {
                throw new AssertionError(why);
              });
      Timeline.checkWhole(table);
      System.out.println("writing");
      while (true) {
        // Linking is brief, and the hardest moment to be killed at.
        table.runMidway(random.nextInt(16) == 0 ? () -> LockSupport.parkNanos(100_000) : () -> {});
        Timeline.carryOn(table, random);
      }
    }
  }

  @Test
  void noReadFailsOrIsWrongAndEachSuccessorGoesOnFromTheLastState(@TempDir Path folder)
      throws Exception {
    killWritersUnder(folder, this::read);
  }

  @Test
  void norIsAnyReadFromC(@TempDir Path folder) throws Exception {
    try (var reader = new ReaderProcess(ReaderProcess.Language.C, folder, folder)) {
      killWritersUnder(folder, (_, random) -> readFrom(reader, random));
    }
    assertThat(rightViews.get()).isPositive();
  }

  private void killWritersUnder(Path folder, BiConsumer<AttachedTable, SplittableRandom> reading)
      throws Exception {
    var random = new SplittableRandom(Seed.fresh());
    Path path = folder.resolve("default.table");
    try (Table first = SharedTables.open(path, -1, SETTINGS, CLOCK, _ -> {})) {
      Timeline.ignoreClocks(first);
      Timeline.refreshBySnapshot(first);
    }
    try (var attached = new AttachedTable(path, CLOCK)) {
      SplittableRandom own = random.split();
      var reader =
          CompletableFuture.runAsync(
              () -> reading.accept(attached, own), task -> new Thread(task).start());
      try {
        for (int kill = 0; kill < Integer.getInteger("kills", 12) && !reader.isDone(); kill++) {
          runAndKill(path, kill % 3 == 2, random);
        }
      } finally {
        over = true;
      }
      reader.join();
      try (TableView view = attached.open(null)) {
        Timeline.checkAll(view);
        System.out.printf(
            "%s right views and %s expired, to position %d of version %d, in %d bytes%n",
            rightViews, expiredViews, view.position(), view.version(), Files.size(path));
      }
    }
    assertThat(Files.size(path)).isLessThan(64 << 20);
  }

  private static void runAndKill(Path path, boolean whileOpening, SplittableRandom random)
      throws Exception {
    Path errors = path.resolveSibling("errors");
    Process writer =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Writer.class.getName(),
                path.toString(),
                "" + random.nextLong())
            .redirectError(errors.toFile())
            .start();
    try (BufferedReader said = writer.inputReader(UTF_8)) {
      for (int lines = whileOpening ? 1 : 2; lines > 0 && said.readLine() != null; lines--) {}
      Thread.sleep(random.nextInt(whileOpening ? 400 : 1000));
    } finally {
      writer.destroyForcibly();
    }
    assertThat(writer.waitFor()).as(Files.readString(errors)).isEqualTo(KILLED);
  }

  private void readFrom(ReaderProcess reader, SplittableRandom random) {
    reader.ask("attach", "default").ok();
    reader.ask("names", "at").ok();
    var view = reader.ask("open");
    while (!over) {
      var before = view;
      view = reader.ask("open");
      for (int part = 0; part < view.ok().size(); part++) {
        assertThat(view.number(part)).isGreaterThanOrEqualTo(before.number(part));
      }
      String status =
          random.nextInt(50) == 0
              ? Timeline.check(
                  reader, view, "scan", IntStream.range(0, Timeline.KEYS.size()).toArray())
              : Timeline.check(
                  reader,
                  view,
                  List.of("get", "batch", "match").get(random.nextInt(3)),
                  random.ints(40, 0, Timeline.KEYS.size()).toArray());
      assertThat(status).isIn("ok", "expired");
      (status.equals("ok") ? rightViews : expiredViews).incrementAndGet();
    }
  }

  private void read(AttachedTable attached, SplittableRandom random) {
    TableView view = attached.open(null);
    while (!over) {
      long version = view.version();
      long position = view.position();
      view = attached.open(view);
      assertThat(view.version()).isGreaterThanOrEqualTo(version);
      assertThat(view.position()).isGreaterThanOrEqualTo(position);
      try {
        for (int reads = random.nextInt(50) == 0 ? 5000 : 20; reads > 0; reads--) {
          Timeline.check(view, random.nextInt(Timeline.KEYS.size()));
        }
        rightViews.incrementAndGet();
      } catch (ViewExpiredException e) {
        expiredViews.incrementAndGet();
      }
    }
  }
}
