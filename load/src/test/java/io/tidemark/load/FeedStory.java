package io.tidemark.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Bookmark;
import io.tidemark.client.Saved;
import io.tidemark.core.Change;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A feed's real files, and a follower whose clock and bookmark are the test's. */
abstract class FeedStory {
  @TempDir Path dir;
  Path feed;
  final List<Change> written = new ArrayList<>();
  final List<Change> saved = new ArrayList<>();
  @Nullable String note;
  @Nullable Tail tail;

  /** Whether a question at the start is answered with {@code --resume}. None may come later. */
  boolean resumesAfterOutage;

  int questions;
  boolean hasBirths = true;

  /** A link to the feed, if that is what is followed. */
  @Nullable Path followed;

  private long nanos;
  private long fileMillis = 1_700_000_000_000L;

  @BeforeEach
  void begin() throws IOException {
    feed = stamp(Files.createFile(dir.resolve("feed.jsonl")));
  }

  @AfterEach
  void stop() throws IOException {
    if (tail != null) {
      tail.close();
      tail = null;
    }
  }

  /** Starts the follower if need be, and lets it do all that it can do at once. */
  void follow() throws IOException {
    if (tail == null && resumesAfterOutage) {
      try {
        for (Tail first = started(Choice.ASK); !first.step() && !first.isLevel(); ) {
          pauseFor(1);
        }
      } catch (Failure question) {
        assertThat(question).hasMessageContaining("--resume");
        questions++;
        stop();
        started(Choice.RESUME);
      }
    }
    Tail started = started(Choice.ASK);
    while (started.step()) {}
  }

  private Tail started(Choice choice) throws IOException {
    if (tail == null) {
      var folder = new LogFolder(followed == null ? feed : followed, hasBirths);
      note = note == null ? TailState.start(folder).toNote() : note;
      tail = new Tail(folder, TailState.fromNote(note), choice, this::save, _ -> {}, () -> nanos);
    }
    return tail;
  }

  void followFor(int seconds) throws IOException {
    for (int left = seconds; left >= 0; left--) {
      follow();
      nanos += Duration.ofSeconds(1).toNanos();
    }
  }

  void pauseFor(int seconds) {
    nanos += Duration.ofSeconds(seconds).toNanos();
  }

  /** Lets a minute pass, in which it seals the finished files that are compressed. */
  void followForAMinute() throws IOException {
    follow();
    nanos += Duration.ofMinutes(1).toNanos();
    followFor(1);
  }

  void assertAllSavedOnce() throws IOException {
    followFor(10);
    assertThat(saved).isEqualTo(written);
  }

  void assertAsks(String... words) {
    List<Change> before = List.copyOf(saved);
    assertThatThrownBy(() -> followFor(10)).hasMessageContainingAll(words);
    assertThat(saved).isEqualTo(before);
  }

  /** For a folder in which the record does not show which file is which. */
  void assertAllSavedOnceAfterOneAnswer() throws IOException {
    assertAsks("--resume");
    answer(Choice.RESUME);
    assertAllSavedOnce();
  }

  /** Follows once with that flag. */
  void answer(Choice choice) throws IOException {
    stop();
    started(choice);
    follow();
    stop();
  }

  private Saved save(TailState place, List<Change> changes) {
    note = place.toNote();
    assertThat(note.length()).isLessThanOrEqualTo(Bookmark.NOTE_BYTES);
    saved.addAll(changes);
    return new Saved(saved.size() - changes.size() + 1, saved.size());
  }

  static byte[] line(String key) {
    return "{\"op\": \"increment\", \"key\": \"%s\", \"name\": \"n\", \"by\": 1}\n"
        .formatted(key)
        .getBytes(UTF_8);
  }

  static Change change(String key) {
    return Change.increment(key, "n", 1);
  }

  void append(Path file, String... keys) throws IOException {
    for (String key : keys) {
      stamp(Files.write(file, line(key), CREATE, APPEND));
      written.add(change(key));
    }
  }

  /** Gives the file a time later than any before, however coarse the real clock is. */
  Path stamp(Path file) throws IOException {
    return Files.setLastModifiedTime(file, FileTime.fromMillis(fileMillis += 10));
  }

  Path rotated(Object rank) {
    return dir.resolve("feed.jsonl." + rank);
  }

  /** Makes room for the number 1, and removes the files past this many. */
  void shift(int kept) throws IOException {
    for (int number = kept; number > 0; number--) {
      for (String ending : List.of("", ".gz")) {
        Path file = rotated(number + ending);
        if (number == kept) {
          remove(file);
        } else if (Files.exists(file)) {
          Files.move(file, rotated((number + 1) + ending));
        }
      }
    }
  }

  Path rename(Path to) throws IOException {
    Files.move(feed, to);
    stamp(Files.createFile(feed));
    return to;
  }

  Path copy(Path to) throws IOException {
    return stamp(Files.write(to, Files.readAllBytes(feed)));
  }

  void truncate() throws IOException {
    stamp(Files.write(feed, new byte[0]));
  }

  Path pack(Path file) throws IOException {
    Path packed = file.resolveSibling(file.getFileName() + ".gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      Files.copy(file, out);
    }
    Files.setLastModifiedTime(packed, Files.getLastModifiedTime(file));
    remove(file);
    return packed;
  }

  /** Not within the tick of its birth, or the next file to get its inode would be its twin. */
  private void remove(Path file) throws IOException {
    if (Files.exists(file)) {
      FileTime born = Files.readAttributes(file, BasicFileAttributes.class).creationTime();
      while (Files.getLastModifiedTime(Files.writeString(dir.resolve("clock"), "now"))
              .compareTo(born)
          <= 0) {
        Thread.onSpinWait();
      }
      Files.delete(file);
    }
  }

  /** As {@code sed -i} does it, with the backup's ending if there is one. */
  void edit(String from, String to, String backup) throws IOException {
    Path copy = Files.writeString(dir.resolve("sed"), Files.readString(feed).replace(from, to));
    if (!backup.isEmpty()) {
      Files.move(feed, dir.resolve("feed.jsonl" + backup));
    }
    stamp(Files.move(copy, feed, REPLACE_EXISTING));
    written.replaceAll(change -> change.equals(change(from)) ? change(to) : change);
  }
}
