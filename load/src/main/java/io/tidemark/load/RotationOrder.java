package io.tidemark.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The order of rotated files, the oldest first. */
final class RotationOrder {
  private static final Pattern NUMBER = Pattern.compile("\\d{1,5}");
  private static final Pattern DATE = Pattern.compile("(19|20)\\d\\d.{2,}|\\d{10}");

  private static final Comparator<LogFile> RISING =
      Comparator.comparing(
          file -> file.rank().split("\\D+", -1),
          (one, other) ->
              Arrays.compare(
                  one,
                  other,
                  Comparator.comparingInt(String::length)
                      .thenComparing(Comparator.naturalOrder())));

  private RotationOrder() {}

  /** By dates; by falling numbers if the files were made in that order; otherwise by times. */
  static List<LogFile> sorted(List<LogFile> files) {
    var sorted = new ArrayList<>(files);
    if (files.stream().allMatch(RotationOrder::isDated)) {
      sorted.sort(RISING);
      return sorted;
    }
    sorted.sort(RISING.reversed());
    return wereCreatedInOrder(sorted) ? sorted : byTime(files);
  }

  /**
   * In the order that leads away from an earlier file's number. Null unless all have numbers, on
   * one side of it.
   *
   * @param earlier -1 if there is none. Numbers then fall, as logrotate's do
   */
  static @Nullable List<LogFile> byNumber(List<LogFile> files, int earlier) {
    if (files.stream().anyMatch(file -> number(file) < 0)) {
      return null;
    } else if (earlier < 0 || files.stream().allMatch(file -> number(file) < earlier)) {
      // Hours, days and months are padded with zeros, and start over.
      return files.stream().anyMatch(file -> file.rank().matches("0.+"))
              || startOver(files, earlier)
          ? null
          : byTime(files).stream().sorted(RISING.reversed()).toList();
    }
    return files.stream().allMatch(file -> number(file) > earlier)
        ? byTime(files).stream().sorted(RISING).toList()
        : null;
  }

  /** Whether the numbers rise with the times, and would leave a gap if they fell: 7, then 1, 2. */
  private static boolean startOver(List<LogFile> files, int earlier) {
    return files.stream().allMatch(file -> number(file) < earlier - 1)
        && byTime(files).equals(files.stream().sorted(RISING).toList());
  }

  /** Whether they were made, or last changed, in this order. */
  static boolean timesAgree(List<LogFile> files) {
    List<Long> times = files.stream().map(LogFile::modifiedMillis).toList();
    return wereCreatedInOrder(files) || times.equals(times.stream().sorted().toList());
  }

  static List<LogFile> byTime(List<LogFile> files) {
    var sorted = new ArrayList<>(files);
    sorted.sort(Comparator.comparingLong(LogFile::modifiedMillis).thenComparing(RISING.reversed()));
    return sorted;
  }

  /** False unless all are plain, and their times of birth are known. */
  static boolean wereCreatedInOrder(List<LogFile> files) {
    long born = 1;
    for (LogFile file : files) {
      if (file.isPacked() || file.id().bornMicros() < born) {
        return false;
      }
      born = file.id().bornMicros();
    }
    return true;
  }

  static boolean isLaterDate(LogFile file, LogFile than) {
    return isDated(file) && isDated(than) && RISING.compare(file, than) > 0;
  }

  /** The number in its name, or -1. */
  static int number(LogFile file) {
    return NUMBER.matcher(file.rank()).matches() ? Integer.parseInt(file.rank()) : -1;
  }

  /** Whether a rotation names the file after this one so. Numbers fall, unless they rise. */
  static boolean isNext(LogFile file, LogFile next, boolean rising) {
    return isLaterDate(next, file)
        || (number(file) >= 0
            && number(next) >= 0
            && number(next) == number(file) + (rising ? 1 : -1));
  }

  private static boolean isDated(LogFile file) {
    return DATE.matcher(file.rank()).matches();
  }
}
