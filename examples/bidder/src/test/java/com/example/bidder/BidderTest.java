package com.example.bidder;

import io.tidemark.core.Change;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import static org.junit.jupiter.api.Assertions.assertEquals;
import io.tidemark.client.FakeSubscriber;

class BidderTest {
  @Test
  void bidsLessWhenStaleAndNotAtAllPastTheCap() {
    try (var table = new FakeSubscriber()) {
      table.publish(Map.of("user-1", Map.of("segment", "travel")));
      var bidder = new Bidder(table);
      assertEquals(40, bidder.bid("user-1"));
      assertEquals(0, bidder.bid("nobody"));

      table.staleness(Duration.ofMinutes(1));
      assertEquals(20, bidder.bid("user-1"));

      table.apply(Change.increment("user-1", "shown", 3));
      assertEquals(0, bidder.bid("user-1"));
    }
  }
}
