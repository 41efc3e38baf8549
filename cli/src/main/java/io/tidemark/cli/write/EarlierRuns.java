package io.tidemark.cli.write;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last run with increments at each path, and with each first change. A finished run's own
 * bookmark is named by all of its bytes, so this is how an edited input finds it.
 *
 * <p>They share a fixed number of bookmarks, so that no number of runs pushes out a follower's.
 */
final class EarlierRuns {
  private static final int BOOKMARKS = 256;

  /**
   * @param bookmark the one that the run moves, which says how much of it was saved
   * @param whole see {@link Forerunner#whole}
   */
  record Earlier(long key, String bookmark, @Nullable Progress whole, Sketch sketch) {
    String toText() {
      var out =
          new Encoder()
              .i64(key)
              .string(bookmark)
              .optional(whole, (end, to) -> to.string(end.toNote()));
      sketch.encode(out);
      return Base64.getEncoder().encodeToString(out.toBytes());
    }

    static Earlier fromText(String text) {
      return Decoder.whole(
          Base64.getDecoder().decode(text),
          in ->
              new Earlier(
                  in.i64(),
                  in.string(),
                  in.optional(end -> Progress.fromNote(end.string())),
                  Sketch.decode(in)));
    }
  }

  private final List<Long> keys;
  private final Function<String, Marker> markers;

  /**
   * @param traits what an edit may leave unchanged
   */
  EarlierRuns(List<byte[]> traits, String name, Function<String, Marker> markers) {
    keys =
        traits.stream()
            .map(trait -> ChunkId.of(new Encoder().bytes(trait).string(name).toBytes()).a())
            .toList();
    this.markers = markers;
  }

  List<Earlier> list() {
    return keys.stream()
        .flatMap(key -> runs(marker(key).read()).stream().filter(run -> run.key == key))
        .toList();
  }

  /** Call it before the run saves anything, as it may be killed just after. */
  void add(String bookmark, @Nullable Progress whole, Spool input) throws IOException {
    Sketch sketch = Sketch.of(input);
    keys.forEach(key -> add(new Earlier(key, bookmark, whole, sketch)));
  }

  private void add(Earlier run) {
    Marker marker = marker(run.key);
    for (Bookmark now = marker.read(); ; ) {
      var note = new StringBuilder(run.toText());
      for (Earlier other : runs(now)) {
        String text = " " + other.toText();
        if (other.key != run.key && note.length() + text.length() <= Bookmark.NOTE_BYTES) {
          note.append(text);
        }
      }
      try {
        marker.move(note.toString(), List.of());
        return;
      } catch (Marker.Moved moved) {
        now = moved.now;
      }
    }
  }

  private Marker marker(long key) {
    return markers.apply("runs/" + Math.floorMod(key, BOOKMARKS));
  }

  private static List<Earlier> runs(Bookmark bookmark) {
    String note = bookmark.place();
    return note == null
        ? List.of()
        : Stream.of(note.split(" ", -1)).map(Earlier::fromText).toList();
  }
}
