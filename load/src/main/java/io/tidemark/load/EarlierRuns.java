package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last run with increments at each path, with each first change, with each set of changes, and
 * with some stretches of them. A finished run's own bookmark is named by all of its bytes, so this
 * is how an edited input finds it.
 *
 * <p>The runs take turns in a fixed number of bookmarks, so that no number of them pushes out a
 * follower's. A {@link Directory} leads from each key to one of those.
 */
final class EarlierRuns {
  private static final int KEPT = 1000;

  /** A run is listed under few stretches, and sought under more, as its copy may have grown. */
  private static final int LANDMARKS_LISTED = 2;

  private static final int LANDMARKS_SOUGHT = 8;

  /** An input of so few changes may have no stretch, so its first two stand in for those. */
  private static final int SHORT = 32;

  /**
   * @param keys that it is listed under. The directory may still lead others to its slot
   * @param bookmark the one that the run moves, which says how much of it was saved
   * @param whole see {@link Forerunner#whole}
   */
  record Earlier(List<Long> keys, String bookmark, @Nullable Progress whole, Sketch sketch) {
    String toText() {
      var out =
          new Encoder()
              .list(keys, (key, to) -> to.i64(key))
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
                  in.list(Decoder::i64),
                  in.string(),
                  in.optional(end -> Progress.fromNote(end.string())),
                  Sketch.decode(in)));
    }
  }

  private final String name;
  private final Function<String, Marker> markers;
  private final Directory slots;
  private final Sketch sketch;
  private final List<Long> near;
  private final List<Long> landmarks;

  /** The keys that the input is listed under. */
  private final TreeSet<Long> listed;

  /** The slot under each key, as it was last read. */
  private final Map<Long, @Nullable String> seen = new HashMap<>();

  /**
   * @param traits what an edit may leave unchanged
   */
  EarlierRuns(Spool input, List<byte[]> traits, String name, Function<String, Marker> markers)
      throws IOException {
    this.name = name;
    this.markers = markers;
    slots = new Directory("runs/keys/", markers);
    sketch = Sketch.of(input);
    near = traits.stream().map(this::key).toList();
    landmarks = Sketch.landmarks(input, LANDMARKS_SOUGHT).stream().map(this::key).toList();
    listed = new TreeSet<>(near);
    Stream.ofNullable(sketch.bag()).map(this::key).forEach(listed::add);
    landmarks.stream().limit(LANDMARKS_LISTED).forEach(listed::add);
    if (input.count() > 1 && input.count() <= SHORT) {
      var hashes = new ArrayList<Long>();
      input.replay((_, change) -> hashes.add(Sketch.hash(change)));
      // Complements, as one change's hash may also be that of a whole input.
      hashes.subList(0, 2).forEach(hash -> listed.add(key(~hash)));
    }
  }

  private long key(long hash) {
    return key(new Encoder().i64(hash).toBytes());
  }

  private long key(byte[] trait) {
    return ChunkId.of(new Encoder().bytes(trait).string(name).toBytes()).a();
  }

  /** Those that share a key with the input. */
  List<Earlier> list() {
    return read(Stream.concat(listed.stream(), landmarks.stream()).distinct().toList());
  }

  /** Those that share a key with these lines of the input. */
  List<Earlier> list(Spool part) throws IOException {
    return new EarlierRuns(part, List.of(part.first()), name, markers).list();
  }

  /** Those that share a trait with the input. */
  List<Earlier> near() {
    return read(near);
  }

  private List<Earlier> read(List<Long> keys) {
    var found = new LinkedHashSet<String>();
    for (long key : keys) {
      String slot = slots.get(key);
      seen.put(key, slot);
      if (slot != null) {
        found.add(slot);
      }
    }
    var runs = new ArrayList<Earlier>();
    for (String slot : found) {
      Stream.ofNullable(marker(slot).read().place())
          .map(Earlier::fromText)
          .filter(run -> keys.stream().anyMatch(run.keys::contains))
          .forEach(runs::add);
    }
    return runs;
  }

  /**
   * Call it before the run saves anything, as it may be killed just after. Returns false if another
   * run has come since {@link #list}, so of two that begin at once, one always learns of the other.
   */
  boolean add(String bookmark, @Nullable Progress whole) {
    String slot =
        rewrite(
            marker("last"), last -> "" + (last == null ? 0 : (Integer.parseInt(last) + 1) % KEPT));
    rewrite(marker(slot), _ -> new Earlier(List.copyOf(listed), bookmark, whole, sketch).toText());
    return listed.stream()
        .allMatch(key ->
            slots.put(
                key,
                slot,
                there -> !seen.containsKey(key) || Objects.equals(seen.get(key), there)));
  }

  /** Returns the new note. */
  private static String rewrite(Marker marker, Function<@Nullable String, String> next) {
    for (Bookmark now = marker.read(); ; ) {
      String note = next.apply(now.place());
      try {
        marker.move(note, List.of());
        return note;
      } catch (Marker.Moved moved) {
        now = moved.now;
      }
    }
  }

  private Marker marker(String slot) {
    return markers.apply("runs/slots/" + slot);
  }
}
