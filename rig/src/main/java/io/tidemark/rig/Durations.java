package io.tidemark.rig;

import java.time.Duration;

/** Durations as the commands spell them. */
public final class Durations {
  private Durations() {}

  /** Reads {@code 500ms}, {@code 5s}, {@code 10m} or {@code 48h}. */
  public static Duration parse(String text) {
    return text.endsWith("ms")
        ? Duration.ofMillis(Long.parseLong(text.substring(0, text.length() - 2)))
        : Duration.parse("PT" + text);
  }
}
