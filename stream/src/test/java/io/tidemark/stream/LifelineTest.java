package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Features;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Subscribers are connected to an origin before they need it. */
class LifelineTest {
  private static final int SUBSCRIBERS = 12;

  private final Tree tree = new Tree(Seed.fresh(), 3, SUBSCRIBERS, Tree.SMALL);

  private void enableAndRunFor(int seconds) {
    tree.origins.changesPerStep = 0;
    tree.origins.features = List.of(Features.RELEASE_5);
    tree.origins.publish();
    tree.sim.runFor(seconds(seconds));
    tree.origins.changesPerStep = 1;
  }

  private void assertAllFollowOriginsOnceTheRelaysAreKilled() {
    tree.hosts("relay").forEach(SimHost::kill);
    tree.sim.runFor(seconds(1.5));
    assertThat(tree.running())
        .allMatch(reader -> String.valueOf(reader.feed.upstream()).startsWith("origin"))
        .allMatch(reader -> reader.trueStaleness().toMillis() < 200);
  }

  @Test
  void theLossOfEveryRelayCostsTheOriginsNoHandshakeHoweverLongTheLinksWereIdle() {
    int ofRelays = tree.origins.linksAccepted;
    enableAndRunFor(100);
    assertThat(tree.origins.linksAccepted).isEqualTo(ofRelays + SUBSCRIBERS);
    assertThat(tree.origins.feeds.values().stream().mapToInt(OriginFeed::children).sum())
        .isEqualTo(3);

    assertAllFollowOriginsOnceTheRelaysAreKilled();

    assertThat(tree.origins.linksAccepted).isEqualTo(ofRelays + SUBSCRIBERS);
  }

  @Test
  void aLinkThatWasCutIsDialledAgain() {
    enableAndRunFor(12);
    tree.hosts("origin").forEach(SimHost::cutLinks);
    enableAndRunFor(30);
    int accepted = tree.origins.linksAccepted;

    assertAllFollowOriginsOnceTheRelaysAreKilled();

    assertThat(tree.origins.linksAccepted).isEqualTo(accepted);
  }

  @Test
  void originsOfAnEarlierReleaseAreNotCalledAsTheySetNoBound() {
    int ofRelays = tree.origins.linksAccepted;
    tree.sim.runFor(seconds(12));
    assertThat(tree.origins.linksAccepted).isEqualTo(ofRelays);
  }
}
