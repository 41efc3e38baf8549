package io.tidemark.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
    if (files.stream().anyMatch(LogFile::wasDisplaced)) {
      return byTime(files); // Its date has another format than theirs.
    } else if (files.stream().allMatch(RotationOrder::isDated)) {
      sorted.sort(RISING);
      return sorted;
    }
    sorted.sort(RISING.reversed());
    return wereCreatedInOrder(sorted) ? sorted : byTime(files);
  }

  /**
   * In the order that their numbers give, which the times must then bear out. Numbers either fall
   * towards 1, as logrotate's do, or rise and may start over, as hours do. Null unless all have
   * numbers.
   *
   * @param earlier the number of the file before them, or -1
   * @param live the file that has the path after them
   */
  static @Nullable List<LogFile> byNumber(List<LogFile> files, int earlier, @Nullable LogFile live)
      throws IOException {
    var telling = new ArrayList<LogFile>();
    for (LogFile file : byTime(files)) {
      if (number(file) < 0) {
        return null;
      } else if (file.isReadable() ? file.unpackedSize() > 0 : !file.isTooSmallForLines()) {
        telling.add(file);
      }
    }
    return telling.isEmpty()
        ? null
        : byTime(files).stream().sorted(direction(telling, earlier, live)).toList();
  }

  /** Of files that have lines, and are sorted by their times. */
  private static Comparator<LogFile> direction(
      List<LogFile> files, int earlier, @Nullable LogFile live) {
    int first = earlier < 0 ? number(files.getFirst()) : earlier + 1;
    var goingRound =
        Comparator.comparing((LogFile file) -> number(file) < first).thenComparing(RISING);
    List<LogFile> falling = files.stream().sorted(RISING.reversed()).toList();
    int highest = number(falling.getFirst());
    boolean padded = files.stream().anyMatch(file -> file.rank().matches("0.+"));
    boolean gap = earlier < 0 ? padded && highest > files.size() : highest < earlier - 1;
    boolean cannotFall = (earlier >= 0 && highest > earlier) || (gap && padded);
    boolean seenToRise =
        !timesAgree(falling)
            && timesAgree(files.stream().sorted(goingRound).toList())
            && (gap || wereLastChangedBefore(files, live));
    return cannotFall || seenToRise ? goingRound : RISING.reversed();
  }

  /** If so, their times are no later corrections'. */
  private static boolean wereLastChangedBefore(List<LogFile> files, @Nullable LogFile live) {
    return live != null
        && files.stream()
            .allMatch(file ->
                file.modifiedMillis() <= live.modifiedMillis()
                    && TimeUnit.MILLISECONDS.toMicros(file.modifiedMillis())
                        <= live.id().bornMicros());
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

  /** Whether its name puts it before all of these, which are in order. */
  static boolean isBefore(LogFile file, List<LogFile> series) {
    List<Integer> numbers = series.stream().map(RotationOrder::number).toList();
    List<Integer> ordered = numbers.stream().distinct().sorted().toList();
    boolean rising = numbers.size() > 1 && numbers.equals(ordered);
    boolean falling = numbers.equals(ordered.reversed());
    return !series.isEmpty()
        && series.stream()
            .allMatch(each ->
                isLaterDate(each, file)
                    || (number(file) >= 0
                        && number(each) >= 0
                        && (rising
                            ? number(file) < number(each)
                            : falling && number(file) > number(each))));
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
