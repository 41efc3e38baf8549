package io.tidemark.stream;

/** The stream's tunables. */
public record StreamSettings() {
  public static StreamSettings defaults() {
    return new StreamSettings();
  }
}
