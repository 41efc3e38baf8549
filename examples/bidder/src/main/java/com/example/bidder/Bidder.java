package com.example.bidder;

import java.time.Duration;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.store.Row;

/** Prices an impression from the user's tags. Safe on any number of threads. */
record Bidder(Subscriber table) {
  private static final Duration FRESH = Duration.ofSeconds(5);
  private static final long FREQUENCY_CAP = 3;

  /** The bid in cents; 0 to pass. */
  int bid(String user) {
    try (View view = table.view()) {
      Row row = view.get(user);
      if (row == null) {
        return 0;
      }
      String shown = row.tag("shown");
      if (shown != null && Long.parseLong(shown) >= FREQUENCY_CAP) {
        return 0;
      }
      int cents = row.tag("segment") == null ? 10 : 40;
      // A stale table may not show that the cap has been reached.
      return view.staleness().exceeds(FRESH) ? cents / 2 : cents;
    }
  }
}
