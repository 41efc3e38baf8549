package io.tidemark.rig.workload;

/**
 * How a nightly build differs from the table that it read.
 *
 * @param night tells one build's draws from another's
 * @param share the share of rows that differ, from 0 to 1
 * @param whole whether such a row gets new values in all its tags, or only in a few
 */
public record Churn(long night, double share, boolean whole) {
  public static final Churn NONE = new Churn(0, 0, false);
}
