package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How far a followed path is saved. It is a bookmark's note, and so outlives this release.
 *
 * @param files the last that had the path, the oldest first
 * @param horizonMillis a rotated file that is not listed, and no later than this, has no line to
 *     save
 * @param complete whether every file that was ever read is listed
 * @param released the {@link LateLines#print} of the last files that have left the list, the latest
 *     first
 */
record TailState(
    List<FileOffset> files, long horizonMillis, boolean complete, List<Integer> released) {
  TailState(List<FileOffset> files, long horizonMillis, boolean complete) {
    this(files, horizonMillis, complete, List.of());
  }

  /** As many as fit in a note. */
  static final int MAX_FILES = 12;

  private static final int PRINT_CHARACTERS = 9;

  /** A time further ahead than this is wrong, and would hide the files that are still to come. */
  private static final Duration CLOCK_SKEW = Duration.ofSeconds(10);

  /** Before the first line of the file at the path. Those already rotated are never read. */
  static TailState start(LogFolder folder) throws IOException {
    LogFolder.Listing listing = folder.list();
    LogFile live = listing.live();
    if (live == null) {
      throw new NoSuchFileException(folder.path.toString());
    }
    long horizon =
        listing.rotated().stream().mapToLong(LogFile::modifiedMillis).reduce(0, TailState::raise);
    return new TailState(List.of(FileOffset.start(live, false, live.size())), horizon, true);
  }

  /** The horizon that covers a file of this time too. */
  static long raise(long horizonMillis, long fileMillis) {
    return fileMillis > System.currentTimeMillis() + CLOCK_SKEW.toMillis()
        ? horizonMillis
        : Math.max(horizonMillis, fileMillis);
  }

  FileOffset current() {
    return files.getLast();
  }

  /** Whether it was noted after the files had changed again, or further on in one file. */
  boolean isPast(TailState other) {
    long later = lastModifiedMillis() - other.lastModifiedMillis();
    return later > 0
        || (later == 0
            && current().file().inode() == other.current().file().inode()
            && current().offset() > other.current().offset());
  }

  private long lastModifiedMillis() {
    return files.stream().mapToLong(FileOffset::modifiedMillis).max().orElseThrow();
  }

  String toNote() {
    var out = new Encoder().bool(complete).varint(horizonMillis);
    out.list(
        files,
        (each, to) -> {
          to.varint(each.file().inode()).varint(each.file().bornMicros()).bool(each.copy());
          to.varint(each.modifiedMillis()).varint(each.size());
          to.varint(each.offset()).varint(each.line());
          to.i64(each.fingerprint()).i64(each.firstLine());
        });
    String note = "3 " + Base64.getEncoder().encodeToString(out.toBytes());
    // Release 0.4.1 passes over further words.
    int room = (Bookmark.NOTE_BYTES - Bookmark.UNSURE.length() - note.length()) / PRINT_CHARACTERS;
    return note
        + released.stream()
            .limit(Math.max(0, room))
            .map(" %08x"::formatted)
            .collect(Collectors.joining());
  }

  /** Of a note that may be {@link Bookmark#UNSURE}. Null if no line is sure. */
  static @Nullable TailState lastSure(String note) {
    String sure = Bookmark.lastSure(note);
    return sure.isEmpty() ? null : fromNote(sure);
  }

  static TailState fromNote(String note) {
    String[] field = note.split(" ", -1);
    return switch (field[0]) {
      case "1" -> FileNotes.fromRelease2(Arrays.stream(field).mapToLong(Long::parseLong).toArray());
      case "2" -> Decoder.whole(Base64.getDecoder().decode(field[1]), FileNotes::fromRelease3);
      case "3" -> Decoder.whole(Base64.getDecoder().decode(field[1]), in -> format3(in, field));
      default -> throw new Failure("a newer release has followed this file; use that one");
    };
  }

  private static TailState format3(Decoder in, String[] words) {
    boolean complete = in.bool();
    long horizon = in.varint();
    List<FileOffset> files =
        in.list(each ->
            new FileOffset(
                new FileId(each.varint(), each.varint()),
                each.bool(),
                each.varint(),
                each.varint(),
                each.varint(),
                each.varint(),
                each.i64(),
                each.i64()));
    return new TailState(
        files,
        horizon,
        complete,
        Arrays.stream(words).skip(2).map(HexFormat::fromHexDigits).toList());
  }
}
