package io.tidemark.simkit;

/** The seeds of tests that draw something new on every run. */
public final class Seed {
  private Seed() {}

  /** A new seed, unless {@code -Dseed} replays one. Prints the flag that does. */
  public static long fresh() {
    long seed = Long.getLong("seed", System.nanoTime());
    System.out.println("-Dseed=" + seed);
    return seed;
  }
}
