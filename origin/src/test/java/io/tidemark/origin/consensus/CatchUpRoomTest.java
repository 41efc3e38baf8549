package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Change;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Write;
import io.tidemark.simkit.LogHead;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatchUpRoomTest {
  @Test
  void aFullDiskDropsTheLogThatIsNoLongerRetainedBeforeItCopiesTheRest() throws IOException {
    var sim = new Simulation(1);
    SimHost host = sim.host("origin");
    var env = host.env();
    var node = new Node("origin", Role.ORIGIN, "z1", host.address(), "");
    var bulk = new Bulk(env, host.disk().folder("chunks"), node, BulkSettings.defaults());
    var feed =
        new OriginFeed(env, host.disk().folder("log"), node, bulk, StreamSettings.defaults());
    var head = new LogHead();
    feed.append(head.append(1, List.of(Write.of(List.of(Change.put("k", Map.of("v", "1")))))));
    sim.await(feed.sync(), Duration.ofSeconds(5));
    assertThat(feed.bytes()).isPositive();
    host.disk().full(true);

    new CatchUp(feed, List::of).fill(head.position(), head.position(), head.position() + 10, 0);
    sim.runFor(Duration.ofSeconds(1));

    assertThat(feed.bytes()).isZero();
  }
}
