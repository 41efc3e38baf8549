package io.tidemark.kafka;

/**
 * How many unusable records a partition or a topic may still set aside. Each usable record excuses
 * a later unusable one. For one thread at a time.
 */
final class Credit {
  /** This many unusable records for each usable one are too many. */
  private static final int TOO_MANY = 10;

  private static final int MAX = 1000;

  /** Below zero, it counts the unusable records that nothing has excused. */
  private long balance;

  Credit(long balance) {
    this.balance = Math.clamp(balance, 1 - TOO_MANY, MAX);
  }

  /** What a batch of records takes from a credit. One with enough usable records is free. */
  static long cost(long usable, long unusable) {
    return usable * TOO_MANY > unusable ? 0 : unusable;
  }

  long balance() {
    return balance;
  }

  boolean covers(long cost) {
    return cost - balance < TOO_MANY;
  }

  void spend(long cost) {
    balance = Math.min(MAX, balance - cost);
  }

  void earn(long usable) {
    if (usable > 0) {
      balance = Math.min(MAX, Math.max(0, balance) + usable);
    }
  }
}
