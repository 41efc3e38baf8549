package io.tidemark.transfer.upload;

import io.tidemark.api.publish.Guess;
import io.tidemark.formats.table.TableFile;
import io.tidemark.transfer.Failure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds a part that is missing from a numbered series. Spark writes no file for an empty partition,
 * so a gap alone proves nothing; but among parts that are evenly filled, none is empty.
 */
public final class NumberedParts {
  /** A number, or else a date, whose parts count nothing. */
  private static final Pattern NUMBER =
      Pattern.compile("(?<![0-9a-f])20\\d\\d+([-_T]\\d\\d?(?!\\d))+|(?<number>\\d+)");

  /** As Spark, Hadoop, Dask, Arrow, Hive and Beam number them. */
  private static final List<Pattern> NAMES =
      List.of(
          Pattern.compile("(?<series>.*)-(?<number>\\d{1,9})-of-(?<count>\\d{1,9})(\\D.*)?"),
          Pattern.compile("(?<series>part[-_.]?([mr]-)?)(?<number>\\d{1,9})(\\D.*)?"),
          Pattern.compile("(?<series>)(?<number>\\d{6})_0(\\D.*)?"));

  /** With fewer rows to a part, chance may leave one empty. */
  private static final int MIN_MEAN_ROWS = 20;

  /**
   * The parts that belong together.
   *
   * @param count how many their names say that there are; 0 if they do not
   * @param known whether a tool is known to name its parts so
   */
  private record Series(Path folder, String name, long count, boolean known) {}

  private NumberedParts() {}

  /** Whether the last file is clearly shorter than the rest, so that no part can have followed. */
  static boolean endShort(List<TableFile> files) {
    List<Long> sizes =
        files.stream()
            .sorted(
                Comparator.comparing(
                    file -> file.path().toString(),
                    Comparator.comparingInt(String::length)
                        .thenComparing(Comparator.naturalOrder())))
            .map(TableFile::bytes)
            .toList();
    LongSummaryStatistics rest =
        sizes.reversed().stream().skip(1).mapToLong(Long::longValue).summaryStatistics();
    long spread = Math.max(rest.getMax() - rest.getMin(), rest.getMin() / 30);
    return rest.getCount() > 1 && sizes.getLast() < rest.getMin() - spread;
  }

  /** Refuses the first gap that emptiness does not explain. {@code rows} go by index of file. */
  static void check(List<Path> files, IntToLongFunction rows) {
    var all = new HashMap<Series, TreeMap<Long, Long>>();
    for (int i = 0; i < files.size(); i++) {
      Path file = files.get(i).toAbsolutePath();
      long count = rows.applyAsLong(i);
      numbers(file)
          .forEach((series, number) ->
              all.computeIfAbsent(series, _ -> new TreeMap<>()).merge(number, count, Long::sum));
    }
    all.forEach(NumberedParts::check);
  }

  /** The file's number in each series that it may belong to. */
  private static Map<Series, Long> numbers(Path file) {
    Path folder = file.resolveSibling("");
    String name = file.getFileName().toString();
    for (Pattern pattern : NAMES) {
      Matcher known = pattern.matcher(name);
      if (known.matches()) {
        long count =
            known.namedGroups().containsKey("count") ? Long.parseLong(known.group("count")) : 0;
        return Map.of(
            new Series(folder, known.group("series"), count, true),
            Long.valueOf(known.group("number")));
      }
    }
    // Any number may count: Redshift and Snowflake number their workers, and then each one's files.
    var numbers = new HashMap<Series, Long>();
    for (Matcher any = NUMBER.matcher(name); any.find(); ) {
      String number = any.group("number");
      if (number != null && number.length() <= 18) {
        String rest = name.substring(any.end()).replaceAll("\\..*", "").replaceAll("\\d+", "#");
        String series = name.substring(0, any.start()) + "/" + rest;
        numbers.put(new Series(folder, series, 0, false), Long.valueOf(number));
      }
    }
    return numbers;
  }

  private static void check(Series series, NavigableMap<Long, Long> rows) {
    if (series.count() > rows.size()) {
      throw missing(
          series.folder(),
          "holds %d of the %d parts that their names count".formatted(rows.size(), series.count()));
    }
    if (!series.known() && rows.firstKey() > 1) {
      return;
    }
    // Hadoop and Spark, which leave this mark, count from 0. Other tools may count from 1.
    boolean fromZero =
        series.known() && rows.firstKey() == 1 && Files.exists(series.folder().resolve("_SUCCESS"));
    long first = fromZero ? 0 : rows.firstKey();
    long gaps = rows.lastKey() - first + 1 - rows.size();
    if (gaps > 0 && gaps <= Math.max(1, rows.size() / 3) && even(withoutShortLast(rows))) {
      long number = first;
      while (rows.containsKey(number)) {
        number++;
      }
      throw missing(
          series.folder(),
          "lacks part number %d, and the others are too evenly filled for it to have been empty"
              .formatted(number));
    }
  }

  /** A tool that fills one part after another leaves the last short, or empty. */
  private static Map<Long, Long> withoutShortLast(NavigableMap<Long, Long> rows) {
    return even(rows) || rows.size() <= 3 ? rows : rows.headMap(rows.lastKey());
  }

  private static boolean even(Map<Long, Long> rows) {
    LongSummaryStatistics parts =
        rows.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return parts.getCount() > 1
        && parts.getAverage() >= MIN_MEAN_ROWS
        && parts.getMin() >= parts.getAverage() / 2;
  }

  static Failure missing(Path folder, String sign) {
    return new Failure(
        "a part is missing: %s %s. If the table is whole, add %s"
            .formatted(folder, sign, Guess.PARTS.flag()));
  }
}
