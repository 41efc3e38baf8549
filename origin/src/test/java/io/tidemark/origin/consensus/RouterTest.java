package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.core.io.Env;
import io.tidemark.origin.consensus.peers.PeerLinks;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RouterTest {
  private final Simulation sim = new Simulation(1);
  private final Env env = sim.host("self").env();
  private final List<String> proposed = new ArrayList<>();
  private String leader;
  private Outcome answer;
  private final Router router =
      new Router(
          env,
          "self",
          TableDefinition.DEFAULT,
          new PeerLinks(env, _ -> null),
          new PeerLinks(env, _ -> null),
          () -> leader,
          () -> EntryId.NONE,
          this::propose);

  private CompletableFuture<Outcome> propose(Proposal proposal) {
    proposed.add(((Proposal.Retire) proposal).source());
    var outcome = new CompletableFuture<Outcome>();
    if (answer != null) {
      sim.schedule(Duration.ofMillis(200), () -> outcome.complete(answer));
    }
    return outcome;
  }

  private void submit(String name) {
    router.submit(new Proposal.Retire(name), Duration.ofSeconds(3));
  }

  @Test
  void aWriteThatWaitsForATableUntilItsDeadlineIsToldSo() {
    leader = "self";
    answer = new Outcome.Refused(Outcome.Reason.TABLE_BEHIND, "loading");
    sim.every(Duration.ofMillis(10), router::review);

    var outcome = router.submit(new Proposal.Retire("w"), Duration.ofSeconds(3));

    assertThat(sim.await(outcome, Duration.ofSeconds(4))).isEqualTo(answer);
  }

  @Test
  void nothingOvertakesWhatWaitedForThisMemberToLead() {
    submit("first");
    sim.runFor(Duration.ofMillis(1));

    leader = "self";
    submit("second");
    router.review();
    submit("third");
    sim.runFor(Duration.ofMillis(1));
    assertThat(proposed).containsExactly("first", "second", "third");

    submit("on its caller's thread");
    assertThat(proposed).hasSize(4);
  }
}
