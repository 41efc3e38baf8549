package io.tidemark.rig.report;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The closing line of a report, for programs to read. */
final class Figures {
  private final Map<String, String> values = new LinkedHashMap<>();

  void put(String key, long value) {
    values.put(key, Long.toString(value));
  }

  void put(String key, double value) {
    values.put(key, String.format(Locale.ROOT, "%.2f", value));
  }

  String line(boolean passed) {
    var line = new StringBuilder("result=" + (passed ? "pass" : "fail"));
    values.forEach((key, value) -> line.append(' ').append(key).append('=').append(value));
    return line.toString();
  }
}
