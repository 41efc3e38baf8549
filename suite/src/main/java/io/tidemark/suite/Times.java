package io.tidemark.suite;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;

/** How many seconds each long class takes, as lines. They decide the order, never what is run. */
final class Times {
  private Times() {}

  static Map<String, Long> parse(List<String> lines) {
    return lines.stream()
        .map(line -> line.split("\t", 2))
        .collect(toMap(cells -> cells[1], cells -> Long.parseLong(cells[0])));
  }

  /** The slowest class comes first. */
  static List<String> of(List<Result> results) {
    return results.stream()
        .collect(groupingBy(Result::className, summingLong(Result::millis)))
        .entrySet()
        .stream()
        .filter(millis -> millis.getValue() / 1000 >= Job.SHORT_SECONDS)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(millis -> millis.getValue() / 1000 + "\t" + millis.getKey())
        .toList();
  }
}
