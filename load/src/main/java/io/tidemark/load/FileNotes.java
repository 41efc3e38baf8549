package io.tidemark.load;

/** What those who move a followed file between clusters must know of its bookmark's note. */
public final class FileNotes {
  private FileNotes() {}

  /** Whether the first was noted after its files had changed again, or further on in one file. */
  public static boolean isPast(String note, String other) {
    Place first = Place.fromNote(note);
    Place second = Place.fromNote(other);
    long later = lastModifiedMillis(first) - lastModifiedMillis(second);
    return later > 0
        || (later == 0
            && first.current().file().inode() == second.current().file().inode()
            && first.current().offset() > second.current().offset());
  }

  private static long lastModifiedMillis(Place place) {
    return place.marks().stream().mapToLong(Mark::modifiedMillis).max().orElseThrow();
  }

  /** The note as release 0.2.0 reads it, which knows only the current file. */
  public static String forRelease2(String note) {
    Mark mark = Place.fromNote(note).current();
    return "1 %s %s %s %s %s"
        .formatted(
            mark.file().inode(), mark.modifiedMillis(), mark.offset(), mark.line(), mark.print());
  }
}
