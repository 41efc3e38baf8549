package io.tidemark.store;

import io.tidemark.core.RowChunk;
import io.tidemark.store.file.SharedPath;
import io.tidemark.store.memory.MappedFile;
import io.tidemark.store.memory.Space;
import io.tidemark.store.memory.Tmpfs;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Moves a shared table to a new file: a smaller one, if other tables lack the room that it no
 * longer uses, or one that may grow further. A file cannot shrink in place, as a reader that met a
 * hole would fault on a full tmpfs.
 *
 * <p>The writer that finds a move due stops. The next one copies the state that it has taken over.
 */
final class FileMove {
  /** A refresh doubles a file, and the next one needs that room again. */
  private static final int MOSTLY_EMPTY = 3;

  private static final long SLACK_BYTES = 2L * Space.UNIT_BYTES;

  private FileMove() {}

  static long copyBytes(Engine engine) {
    return engine.allocator.residentBytes() + SLACK_BYTES;
  }

  /** A stage that would leave its file mostly empty if it failed must leave room for a move. */
  static long mostForStage(long roomBytes, long copyBytes) {
    return Math.max(MOSTLY_EMPTY * copyBytes, roomBytes - copyBytes);
  }

  static void stopWriterIfDue(Engine engine, SharedPath path) {
    Tmpfs.Part tmpfs = engine.settings.tmpfs();
    if (tmpfs == null || path.isDraft() || engine.allocator.isStaging()) {
      return;
    }
    MappedFile file = engine.shared().file;
    long copyBytes = copyBytes(engine);
    boolean shrinks =
        file.bytes() > MOSTLY_EMPTY * copyBytes && engine.allowance.isWantedByOthers(2 * copyBytes);
    boolean grows = file.bytes() == file.limitBytes && path.isTooSmall(file, engine.settings);
    if ((shrinks || grows)
        && copyBytes <= tmpfs.freeBytes()
        && tmpfs.planMove(engine.clock.nanos())) {
      String why =
          shrinks
              ? "the table moves to a smaller file, as another needs the room"
              : "the table moves to a file that can grow with the tmpfs";
      throw new UncheckedIOException(why, new IOException(why));
    }
  }

  /**
   * Gives an empty table the other's state, and shows it to readers.
   *
   * @throws TableFullException if it does not fit
   * @throws DivergedException if the state is damaged
   */
  static void copy(Table from, Table to) {
    Stage stage = to.stageCheckpoint(from.version(), from.position());
    try (Scan scan = from.scan()) {
      for (RowChunk chunk; (chunk = scan.next()) != null; ) {
        stage.replace(chunk);
      }
    }
    if (!stage.digest().equals(from.digest())) {
      throw new DivergedException("the copy has another digest");
    }
    ResumePoint left = from.engine().shared().bookmark;
    ResumePoint bookmark = to.engine().shared().bookmark;
    bookmark.beforeSwitching(left.chain(), left.note());
    stage.switchOver();
    byte[] margin = left.margin();
    if (margin.length > 0) {
      bookmark.amend(left.note(), margin.length);
      bookmark.writeInMargin(0, margin);
    }
    bookmark.beforeTick(left.tickEpoch());
    FileState.Times times = from.engine().shared().times(from.freshAsOfNanos());
    to.freshAsOf(to.engine().shared().inheritTimes(times));
    to.showToReaders();
  }
}
