package io.tidemark.store;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Clock;
import io.tidemark.store.file.LeftState;
import io.tidemark.store.file.SharedPath;
import io.tidemark.store.memory.FileSlabs;
import io.tidemark.store.memory.MappedFile;
import io.tidemark.store.memory.Space;
import io.tidemark.store.memory.Tmpfs;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Opens tables that live in a file, which outlives them and which an {@link AttachedTable} reads.
 */
public final class SharedTables {
  /** Follows the name of a file that readers are yet to be shown. */
  public static final String DRAFT_SUFFIX = ".new";

  public static final int LEAST_FILE_BYTES = Space.UNIT_BYTES;

  private SharedTables() {}

  /**
   * Becomes the one writer of the table at a path, which should be on a tmpfs. If the file that is
   * there can be taken over, the table is {@linkplain Table#loaded loaded} with its last state.
   * Otherwise it is empty, and its file takes that one's place once it is {@linkplain
   * Table#showToReaders shown}.
   *
   * @param groups a bit for each group of shards that the table is to hold
   * @param clock must count from the machine's boot, as the readers' do
   * @param onUnfit is told why a file was not taken over
   * @throws IOException if another process writes the table, or no file can be made
   * @throws TableFullException if the tmpfs has no room for a file
   */
  public static Table open(
      Path path, long groups, TableSettings settings, Clock clock, Consumer<String> onUnfit)
      throws IOException {
    return open(path, groups, settings, clock, _ -> false, onUnfit);
  }

  /** The same, but does not take over a file whose state the caller knows to be outdated. */
  public static Table open(
      Path path,
      long groups,
      TableSettings settings,
      Clock clock,
      Predicate<LeftState> isOutdated,
      Consumer<String> onUnfit)
      throws IOException {
    var owned = new SharedPath(path);
    try {
      LeftState left = owned.leftState();
      try {
        Decoder.require(left == null || !isOutdated.test(left), "the disk has a later state");
        Tmpfs.Part tmpfs = settings.tmpfs();
        if (tmpfs != null && tmpfs.takeMove()) {
          move(owned, groups, settings, clock);
        }
        return owning(owned, takeOver(owned, groups, settings, clock));
      } catch (NoSuchFileException e) {
        // It is the first.
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException | MalformedException e) {
        onUnfit.accept(String.valueOf(e.getMessage()));
      }
      Table table = create(owned, groups, settings, clock);
      table.engine().shared().displace(left);
      return owning(owned, table);
    } catch (IOException | RuntimeException | Error e) {
      owned.close();
      throw e;
    }
  }

  /**
   * Deletes the table at a path, if one was ever written there.
   *
   * @throws IOException if a process writes it
   */
  public static void delete(Path path) throws IOException {
    if (Files.exists(SharedPath.lockOf(path))) {
      try (var owned = new SharedPath(path)) {
        owned.delete();
      }
    }
  }

  /** The same for a dropped table, whose readers then take the next of its name in any state. */
  public static void drop(Path path) throws IOException {
    delete(path);
    if (Files.exists(SharedPath.lockOf(path))) {
      try (var owned = new SharedPath(path)) {
        owned.countDrop();
      }
    }
  }

  /**
   * Has the attached readers of a table that is loaded send their traffic elsewhere, until this
   * time; {@link Table#UNKNOWN} ends that. For the writer only.
   */
  public static void warnReaders(Table table, long untilNanos) {
    if (table.engine().sharing != null && table.loaded()) {
      table.engine().shared().drainingUntil(untilNanos);
    }
  }

  /**
   * Attaches to the file of a table whose writer has stopped. If that was deleted, it is read all
   * the same, unless the next file needs its room.
   */
  public static AttachedTable attach(Table table, Path path, Clock clock) throws IOException {
    var attached = new AttachedTable(path, clock);
    Sharing sharing = table.engine().sharing;
    if (sharing != null && table.loaded() && !Files.exists(path)) {
      Path folder = path.toAbsolutePath();
      while (!Files.exists(folder)) {
        folder = Objects.requireNonNull(folder.getParent());
      }
      if (Files.getFileStore(folder).getUsableSpace() > sharing.file.bytes() / 4 * 5) {
        attached.startWith(sharing.file.duplicate());
      }
    }
    return attached;
  }

  private static Table owning(SharedPath owned, Table table) {
    table.engine().closeWith(owned);
    return table;
  }

  private static Table create(SharedPath owned, long groups, TableSettings settings, Clock clock)
      throws IOException {
    MappedFile file = owned.create(settings);
    var engine = new Engine(settings, clock, owned, new FileSlabs(file));
    FileState former = SharedPath.lastStateOf(file);
    if (former != null) {
      engine.shared().wipe(former);
    }
    engine.groups = groups;
    engine.shared().names.catchUp();
    return new Table(engine);
  }

  private static void move(SharedPath owned, long groups, TableSettings settings, Clock clock)
      throws IOException {
    owned.keepPredecessor();
    try (Table from = takeOver(owned, groups, settings, clock);
        Table to = create(owned, groups, settings, clock)) {
      FileMove.copy(from, to);
    } catch (IOException | TableFullException | DivergedException e) {
      // It stays in the file that it has.
    } finally {
      owned.dropDraft();
    }
  }

  private static Table takeOver(SharedPath owned, long groups, TableSettings settings, Clock clock)
      throws IOException {
    var slabs = new FileSlabs(owned.openExisting(settings));
    try {
      var engine = new Engine(settings, clock, owned, slabs);
      engine.groups = groups;
      var table = new Table(engine);
      table.inherit(new Takeover(engine, engine.shared(), slabs));
      if (engine.hasMuchGarbage()) {
        // Or writers that each die within a view's lifetime would free nothing, and fill the file.
        Thread.sleep(Duration.ofNanos(engine.shared().floor.shortLifetimeNanos()));
        engine.shared().floor.raiseTo(Long.MAX_VALUE);
        engine.reclaim(Integer.MAX_VALUE);
      }
      return table;
    } catch (InterruptedException e) {
      slabs.file.close();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (RuntimeException | Error e) {
      slabs.file.close();
      throw e;
    }
  }
}
