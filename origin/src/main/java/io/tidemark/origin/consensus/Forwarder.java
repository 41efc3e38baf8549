package io.tidemark.origin.consensus;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.consensus.peers.PeerLinks;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes one table's proposals to the leader. Each table has links of its own, opened when it first
 * needs them, so that none waits behind another's large write.
 */
final class Forwarder {
  private static final Duration DEADLINE = Duration.ofSeconds(5);

  private final String self;
  private final long table;
  private final Replication replication;
  private final Function<Proposal, CompletableFuture<Outcome>> lead;
  private final PeerLinks links;
  private final Router router;
  private final ApplyLane decoding;

  /** {@code lead} takes a proposal as the leader, and {@code heavy} decodes large ones first. */
  Forwarder(
      Env env,
      String self,
      long table,
      Replication replication,
      PeerLinks links,
      PeerLinks tickLinks,
      Loop heavy,
      Function<Proposal, CompletableFuture<Outcome>> lead) {
    this.self = self;
    this.table = table;
    this.replication = replication;
    this.lead = lead;
    this.links = links;
    decoding = new ApplyLane(env.loop(), heavy);
    router =
        new Router(
            env, self, table, links, tickLinks, this::leaderName, replication::applied, lead);
  }

  /** Safe on any thread. */
  CompletableFuture<Outcome> submit(Proposal proposal, Duration deadline) {
    return router.submit(proposal, deadline);
  }

  /** Takes a follower's proposals, in the order of the calls. */
  CompletableFuture<Outcome> receive(byte[] proposal, EntryId sendersLast) {
    var inTurn = new CompletableFuture<CompletableFuture<Proposal>>();
    decoding.run(
        proposal.length,
        () ->
            CompletableFuture.completedFuture(proposal)
                .thenApply(bytes -> Proposal.read(FieldReader.of(bytes))),
        inTurn::complete);
    return inTurn.thenCompose(decoded -> decoded).thenCompose(read -> take(read, sendersLast));
  }

  /** Followers know of a new leader a moment before it can take their proposals, so those wait. */
  private CompletableFuture<Outcome> take(Proposal proposal, EntryId sendersLast) {
    if (!replication.raft().holds(sendersLast)) {
      // A sender of another history would take the answer as proof that its own state is current.
      return CompletableFuture.completedFuture(Router.NO_LEADER);
    }
    return self.equals(replication.status().leader()) && !router.isDirect()
        ? router.submit(proposal, DEADLINE)
        : lead.apply(proposal);
  }

  /** This member counts only once it can take proposals. */
  private @Nullable String leaderName() {
    String name = replication.status().leader();
    return self.equals(name) && !replication.leads(table) ? null : name;
  }

  /** To be called several times a second. */
  void dropSilent() {
    links.dropSilent();
  }

  /** See {@link Router#review}. */
  void review() {
    router.review();
  }

  void close() {
    router.close();
    links.close();
  }
}
