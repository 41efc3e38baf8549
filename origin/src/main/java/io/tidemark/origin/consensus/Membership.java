package io.tidemark.origin.consensus;

import io.tidemark.consensus.RaftDriver;
import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.Status;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.consensus.peers.PeerLinks;
import io.tidemark.origin.consensus.peers.PeerRequest;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Takes changes of members to whoever leads. The public methods are safe on any thread. */
public final class Membership {
  private final Loop loop;
  private final String self;
  private final RaftDriver raft;
  private final PeerLinks links;
  private final Predicate<String> isReady;

  Membership(Loop loop, String self, RaftDriver raft, PeerLinks links, Predicate<String> isReady) {
    this.loop = loop;
    this.self = self;
    this.raft = raft;
    this.links = links;
    this.isReady = isReady;
  }

  /** Raft's own view, which is there before this origin is ready. */
  public Status status() {
    return raft.status();
  }

  /** See {@link RaftDriver#mayJoin}. */
  public void mayJoin(UUID logId) {
    raft.mayJoin(logId);
  }

  /**
   * Says whether a leader is known to have begun the change. It does so only while its members are
   * those that {@code next} was made from, so asking twice is harmless.
   */
  public CompletableFuture<Boolean> change(Members next) {
    return CompletableFuture.completedFuture(next)
        .thenComposeAsync(
            _ -> {
              String leader = raft.status().leader();
              return leader == null || leader.equals(self)
                  ? CompletableFuture.completedFuture(begin(next))
                  : links.call(leader, new PeerRequest.Change(next), answer -> answer.bool(1));
            },
            loop)
        .exceptionally(_ -> false);
  }

  /** A leader that is to go first hands over, which costs writers less than an election. */
  boolean begin(Members next) {
    if (next.voters().contains(self)) {
      return raft.change(next);
    }
    raft.handOver(isReady);
    return false;
  }

  /** Why a member may not have answered, in words. */
  public CompletableFuture<String> obstacle(String member) {
    return CompletableFuture.supplyAsync(() -> raft.obstacle(member), loop);
  }
}
