package io.tidemark.origin.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.origin.consensus.peers.PeerLinks;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower's link needs 8 s for a proposal, whose deadline is 3 s. */
class ForwardingTest {
  private static final Outcome ANSWER = new Outcome.Answered(1, new byte[0]);

  private final Simulation sim = new Simulation(7);
  private final SimHost leader = sim.host("leader");
  private final SimHost follower = sim.host("follower").linkRate(1_000_000);
  private final PeerLinks links =
      new PeerLinks(follower.env(), Map.of("leader", leader.address())::get);
  private final Router router =
      new Router(
          follower.env(),
          "follower",
          TableDefinition.DEFAULT,
          links,
          new PeerLinks(follower.env(), Map.of("leader", leader.address())::get),
          () -> "leader",
          () -> EntryId.NONE,
          _ -> new CompletableFuture<>());

  @BeforeEach
  void start() {
    var answering = new PeerLinks(leader.env(), _ -> null);
    leader.env().loop().execute(() -> answering.listen(_ -> completedFuture(ANSWER::write)));
    Runnable tick =
        () -> {
          links.dropSilent();
          router.review();
        };
    sim.every(Duration.ofMillis(100), () -> follower.env().loop().execute(tick));
    sim.runFor(Duration.ofMillis(10));
  }

  private CompletableFuture<Outcome> submit(int bytes) {
    return router.submit(new Proposal.Command(new byte[bytes]), Duration.ofSeconds(3));
  }

  @Test
  void onlyTheProposalThatKeepsArrivingHasAsLongAsItNeeds() {
    CompletableFuture<Outcome> large = submit(1_000_000);
    assertThat(sim.await(submit(1), Duration.ofSeconds(4))).isEqualTo(Router.UNKNOWN);
    assertThat(sim.await(large, Duration.ofSeconds(6))).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void aTickDoesNotWaitBehindIt() {
    CompletableFuture<Outcome> large = submit(1_000_000);
    var member = new Node("follower", Role.ORIGIN, "", follower.address(), "");
    var tick = new Proposal.Beat(member, 1, 0, false, List.of());
    assertThat(sim.await(router.submit(tick, Duration.ofSeconds(3)), Duration.ofSeconds(4)))
        .isInstanceOf(Outcome.Answered.class);
    assertThat(large).isNotDone();
  }

  @Test
  void aProposalThatStopsArrivingIsGivenUp() {
    CompletableFuture<Outcome> large = submit(1_000_000);
    sim.runFor(Duration.ofSeconds(4));
    assertThat(large).isNotDone();
    sim.network().isolate(leader);
    assertThat(sim.await(large, Duration.ofSeconds(4))).isEqualTo(Router.UNKNOWN);
  }
}
