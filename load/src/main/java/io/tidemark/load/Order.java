package io.tidemark.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/** The ways in which rotated files may follow each other, the oldest first. */
enum Order implements Comparator<FeedFile> {
  /** Dates rise, and numbers fall, as logrotate has it. */
  NAMES,

  /** Numbers rise, as some logging libraries have it. */
  RISING_NUMBERS,

  /** For names that say nothing, such as a mix of numbers and dates. */
  TIMES;

  private static final Pattern NUMBER = Pattern.compile("\\d{1,5}");
  private static final Pattern PADDED = Pattern.compile("0\\d{1,4}");
  private static final Pattern DATE = Pattern.compile("(19|20)\\d\\d.{2,}|\\d{10}");

  /** The order of names that these files, which follow each other, bear out; or else the times. */
  static Order shownBy(List<FeedFile> files) {
    for (Order order : List.of(NAMES, RISING_NUMBERS)) {
      if (files.size() > 1 && order.ranks(files) && order.sorted(files).equals(files)) {
        return order;
      }
    }
    return TIMES;
  }

  /** Whether the numbers may be hours, days or months, which start over. Those are padded. */
  static boolean mayWrap(List<FeedFile> files) {
    return files.stream().anyMatch(file -> PADDED.matcher(file.rank()).matches());
  }

  /** Whether some have one number, as a rotation that changes its ending leaves the old files. */
  static boolean areMixed(List<FeedFile> files) {
    return files.stream().map(FeedFile::rank).distinct().count() < files.size();
  }

  static boolean isDated(FeedFile file) {
    return DATE.matcher(file.rank()).matches();
  }

  static boolean isLaterDate(FeedFile file, FeedFile than) {
    return all(List.of(file, than), DATE) && NAMES.compare(file, than) > 0;
  }

  /** Whether the names of all these files can be compared in this way. */
  boolean ranks(List<FeedFile> files) {
    return this != TIMES && (all(files, NUMBER) || (this == NAMES && all(files, DATE)));
  }

  private static boolean all(List<FeedFile> files, Pattern rank) {
    return files.stream().allMatch(file -> rank.matcher(file.rank()).matches());
  }

  /** By their times, if their names cannot be compared. */
  List<FeedFile> sorted(List<FeedFile> files) {
    var sorted = new ArrayList<>(files);
    if (NAMES.ranks(files)) {
      sorted.sort(NAMES); // For equal times.
    }
    sorted.sort(ranks(files) ? this : TIMES);
    return sorted;
  }

  @Override
  public int compare(FeedFile one, FeedFile other) {
    if (this == TIMES) {
      return Long.compare(one.modifiedMillis(), other.modifiedMillis());
    }
    int rising =
        Arrays.compare(
            one.rank().split("\\D+", -1),
            other.rank().split("\\D+", -1),
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
    return this == NAMES && NUMBER.matcher(one.rank()).matches() ? -rising : rising;
  }
}
