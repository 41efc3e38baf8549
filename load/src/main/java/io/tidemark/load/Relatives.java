package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The unfinished runs whose inputs start with the same change, listed in a bookmark of their own. A
 * run is named by all of its bytes, so this is how a mended input finds what was saved of it.
 */
final class Relatives {
  /** As many names as fit in a note. */
  private static final int MAX = 12;

  private final Marker marker;

  Relatives(Marker marker) {
    this.marker = marker;
  }

  /** The names of their bookmarks, the latest first. */
  List<String> list() {
    return names(marker.read());
  }

  void add(String run) {
    change(names -> {
      names.remove(run);
      names.addFirst(run);
    });
  }

  void remove(String run) {
    change(names -> names.remove(run));
  }

  void clear() {
    change(List::clear);
  }

  private void change(Consumer<List<String>> edit) {
    for (Bookmark now = marker.read(); ; ) {
      var names = new ArrayList<>(names(now));
      edit.accept(names);
      try {
        if (!names.equals(names(now))) {
          // An empty list is the note of a finished bookmark, which pushes out no unfinished one.
          marker.move(String.join(" ", names.stream().limit(MAX).toList()), List.of());
        }
        return;
      } catch (Marker.Moved moved) {
        now = moved.now;
      }
    }
  }

  private static List<String> names(Bookmark bookmark) {
    String note = bookmark.place();
    return note == null ? List.of() : List.of(note.split(" ", -1));
  }
}
