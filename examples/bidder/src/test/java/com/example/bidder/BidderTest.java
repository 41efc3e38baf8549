package com.example.bidder;

import io.tidemark.core.Change;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import static org.junit.jupiter.api.Assertions.assertEquals;
import io.tidemark.client.FakeSubscriber;

class BidderTest {
  @Test
  void bidsLessWhenStaleAndNotAtAllPastTheBudget() {
    var users = new FakeSubscriber();
    var spend = new FakeSubscriber();
    try (var host = FakeSubscriber.holding(Map.of(Bidder.USERS, users, Bidder.SPEND, spend))) {
      users.publish(Map.of("user-1", Map.of("segment", "travel")));
      spend.publish(Map.of());
      var bidder = new Bidder(host);
      assertEquals(40, bidder.bid("user-1"));
      assertEquals(0, bidder.bid("nobody"));

      spend.staleness(Duration.ofMinutes(1));
      assertEquals(20, bidder.bid("user-1"));

      spend.apply(Change.increment(Bidder.CAMPAIGN, "cents", 100_000));
      assertEquals(0, bidder.bid("user-1"));
    }
  }
}
