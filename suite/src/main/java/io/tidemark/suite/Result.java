package io.tidemark.suite;

/**
 * How one test ended. A worker writes each as a line.
 *
 * @param millis since the result before, so that a class's add up to its time with all set-up
 * @param detail why it failed or was skipped
 */
record Result(Outcome outcome, long millis, String className, String test, String detail) {
  enum Outcome {
    PASSED,
    FAILED,
    SKIPPED
  }

  Result {
    test = test.replaceAll("\\s+", " ");
    detail = detail.replaceAll("\\s+", " ");
  }

  static Result parse(String line) {
    String[] cells = line.split("\t", -1);
    return new Result(
        Outcome.valueOf(cells[0]), Long.parseLong(cells[1]), cells[2], cells[3], cells[4]);
  }

  String line() {
    return String.join("\t", outcome.name(), Long.toString(millis), className, test, detail);
  }
}
