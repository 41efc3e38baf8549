package com.example.bidder;

import java.time.Duration;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.store.Row;

/** Prices an impression from the user's tags and the money spent. Safe on any number of threads. */
record Bidder(Subscriber host) {
  static final String USERS = "default";
  static final String SPEND = "spend";
  static final String CAMPAIGN = "campaign-1";

  private static final Duration FRESH = Duration.ofSeconds(5);
  private static final long BUDGET_CENTS = 100_000;

  /** The bid in cents; 0 to pass. */
  int bid(String user) {
    try (View users = host.table(USERS).view();
        View spend = host.table(SPEND).view()) {
      Row row = users.get(user);
      if (row == null) {
        return 0;
      }
      Row campaign = spend.get(CAMPAIGN);
      String spent = campaign == null ? null : campaign.tag("cents");
      if (spent != null && Long.parseLong(spent) >= BUDGET_CENTS) {
        return 0;
      }
      int cents = row.tag("segment") == null ? 10 : 40;
      // A stale table may not show that the budget is used up.
      return spend.staleness().exceeds(FRESH) ? cents / 2 : cents;
    }
  }
}
