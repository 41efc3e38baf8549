package io.tidemark.cli.write;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last run with increments at each path, with each first change, with each set of changes, and
 * with some stretches of them. A finished run's own bookmark is named by all of its bytes, so this
 * is how an edited input finds it.
 *
 * <p>They share a fixed number of bookmarks, so that no number of runs pushes out a follower's.
 */
final class EarlierRuns {
  private static final int BOOKMARKS = 1024;

  /** A run is listed under few stretches, and sought under more, as its copy may have grown. */
  private static final int LANDMARKS_LISTED = 2;

  private static final int LANDMARKS_SOUGHT = 8;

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

  private final Spool input;
  private final String name;
  private final Function<String, Marker> markers;
  private final Sketch sketch;
  private final List<Long> near;

  /** The keys that the input's content gives. */
  private final List<Long> far = new ArrayList<>();

  /** The runs under each key, as they were last listed. */
  private final Map<Long, List<Earlier>> seen = new HashMap<>();

  /**
   * @param traits what an edit may leave unchanged
   */
  EarlierRuns(Spool input, List<byte[]> traits, String name, Function<String, Marker> markers)
      throws IOException {
    this.input = input;
    this.name = name;
    this.markers = markers;
    sketch = Sketch.of(input);
    near = traits.stream().map(this::key).toList();
    far.add(key(new Encoder().i64(sketch.bag()).toBytes()));
    Sketch.landmarks(input).stream()
        .limit(LANDMARKS_SOUGHT)
        .forEach(landmark -> far.add(key(new Encoder().i64(landmark).toBytes())));
  }

  private long key(byte[] trait) {
    return ChunkId.of(new Encoder().bytes(trait).string(name).toBytes()).a();
  }

  /** Those that share a trait with the input, and any other that it mostly repeats. */
  List<Earlier> list() throws IOException {
    var found = new ArrayList<>(near());
    var judged = new ArrayList<>(found.stream().map(Earlier::sketch).toList());
    for (long key : far) {
      for (Earlier run : read(key)) {
        if (!judged.contains(run.sketch)) {
          judged.add(run.sketch);
          if (run.sketch.in(input) == Sketch.Likeness.MOST) {
            found.add(run);
          }
        }
      }
    }
    return found;
  }

  /** Those that share a trait with the input. */
  List<Earlier> near() {
    return near.stream().flatMap(key -> read(key).stream()).toList();
  }

  private List<Earlier> read(long key) {
    List<Earlier> runs = under(key, marker(key).read());
    seen.put(key, runs);
    return runs;
  }

  /**
   * Call it before the run saves anything, as it may be killed just after. Returns false if another
   * run has come since {@link #list}, so of two that begin at once, one always learns of the other.
   */
  boolean add(String bookmark, @Nullable Progress whole) {
    var keys = new TreeSet<>(near);
    far.stream().limit(1 + LANDMARKS_LISTED).forEach(keys::add);
    return keys.stream().allMatch(key -> add(new Earlier(key, bookmark, whole, sketch)));
  }

  private boolean add(Earlier run) {
    Marker marker = marker(run.key);
    for (Bookmark now = marker.read(); ; ) {
      List<Earlier> there = under(run.key, now);
      if (!seen.getOrDefault(run.key, there).equals(there)) {
        return false;
      }
      var note = new StringBuilder(run.toText());
      for (Earlier other : runs(now)) {
        String text = " " + other.toText();
        if (other.key != run.key && note.length() + text.length() <= Bookmark.NOTE_BYTES) {
          note.append(text);
        }
      }
      try {
        marker.move(note.toString(), List.of());
        return true;
      } catch (Marker.Moved moved) {
        now = moved.now;
      }
    }
  }

  private Marker marker(long key) {
    return markers.apply("runs/" + Math.floorMod(key, BOOKMARKS));
  }

  private static List<Earlier> under(long key, Bookmark bookmark) {
    return runs(bookmark).stream().filter(run -> run.key == key).toList();
  }

  private static List<Earlier> runs(Bookmark bookmark) {
    String note = bookmark.place();
    return note == null
        ? List.of()
        : Stream.of(note.split(" ", -1)).map(Earlier::fromText).toList();
  }
}
