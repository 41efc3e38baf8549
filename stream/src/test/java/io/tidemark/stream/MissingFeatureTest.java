package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MissingFeatureTest {
  @Test
  void nodesThatLackAnEnabledFeatureTakeNothingAfterItAndSayWhy() {
    var tree = new Tree(2, 4);
    long enabledAt = tree.origins.head();
    tree.origins.features = List.of("later");
    tree.origins.publish();
    tree.sim.runFor(seconds(60));
    tree.origins.reports.clear();
    int dials = tree.dials;
    tree.sim.runFor(seconds(30));

    tree.readers
        .values()
        .forEach(reader -> {
          assertThat(reader.position).isLessThanOrEqualTo(enabledAt);
          assertThat(reader.feed.catalog().features()).isEmpty();
          assertThat(reader.feed.upstream()).isNull();
          assertThat(reader.staleness()).isGreaterThanOrEqualTo(reader.trueStaleness());
          assertThat(reader.feed.problems().toString()).contains("uses the feature later");
        });
    tree.relays
        .values()
        .forEach(relay -> assertThat(relay.health().reason()).contains("uses the feature later"));
    assertThat(tree.origins.reports.keySet())
        .containsAll(tree.readers.keySet())
        .containsAll(tree.relays.keySet());
    assertThat(tree.dials - dials).as("dials by four subscribers in 30 s").isLessThan(4 * 30);
  }
}
