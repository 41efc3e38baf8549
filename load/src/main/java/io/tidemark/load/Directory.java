package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Words under hashes, in a fixed number of bookmarks, so that no number of them pushes out a
 * follower's. A full bookmark drops its oldest.
 */
final class Directory {
  private static final int BOOKMARKS = 256;

  private final String prefix;
  private final Function<String, Marker> markers;

  Directory(String prefix, Function<String, Marker> markers) {
    this.prefix = prefix;
    this.markers = markers;
  }

  @Nullable String get(long key) {
    return under(key, marker(key).read());
  }

  /** Returns false, and changes nothing, if the key's word may not be replaced. */
  boolean put(long key, String word, Predicate<@Nullable String> replaceable) {
    Marker marker = marker(key);
    for (Bookmark now = marker.read(); ; ) {
      if (!replaceable.test(under(key, now))) {
        return false;
      }
      var note = new StringBuilder(label(key) + word);
      for (String entry : entries(now)) {
        if (!entry.startsWith(label(key)) && note.length() + entry.length() < Bookmark.NOTE_BYTES) {
          note.append(' ').append(entry);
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
    return markers.apply(prefix + Math.floorMod(key, BOOKMARKS));
  }

  private static String label(long key) {
    return Long.toUnsignedString(key, Character.MAX_RADIX) + ":";
  }

  private static @Nullable String under(long key, Bookmark bookmark) {
    String label = label(key);
    return entries(bookmark).stream()
        .filter(entry -> entry.startsWith(label))
        .map(entry -> entry.substring(label.length()))
        .findFirst()
        .orElse(null);
  }

  private static List<String> entries(Bookmark bookmark) {
    String note = bookmark.place();
    return note == null ? List.of() : List.of(note.split(" ", -1));
  }
}
