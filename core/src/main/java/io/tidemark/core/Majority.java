package io.tidemark.core;

/** How many origins must agree. */
public final class Majority {
  private Majority() {}

  /** The fewest of so many voters that any two such groups share one. */
  public static int of(int voters) {
    return voters / 2 + 1;
  }

  /** The fewest of so many voters that include one of every majority. */
  public static int toMeetEvery(int voters) {
    return voters - of(voters) + 1;
  }
}
