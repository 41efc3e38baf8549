package io.tidemark.origin.consensus;

import io.tidemark.api.write.OriginUrls;
import io.tidemark.consensus.RaftDriver;
import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.consensus.peers.PeerLinks;
import io.tidemark.origin.consensus.peers.PeerRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says where the members are, and takes changes of them to whoever leads. The public methods are
 * safe on any thread.
 */
public final class Membership {
  private final Loop loop;
  private final String self;
  private final Map<String, String> readdress;
  private final RaftDriver raft;
  private final PeerLinks links;
  private final Predicate<String> isReady;
  private final Consumer<List<Node>> onOthers;
  private final Function<String, @Nullable Node> described;
  private volatile List<Node> others = List.of();
  private volatile OriginUrls urls = OriginUrls.NONE;

  /** {@code described} gives a member as its latest tick described it. */
  Membership(
      Loop loop,
      String self,
      Map<String, String> readdress,
      RaftDriver raft,
      PeerLinks links,
      Predicate<String> isReady,
      Consumer<List<Node>> onOthers,
      Function<String, @Nullable Node> described) {
    this.loop = loop;
    this.self = self;
    this.readdress = readdress;
    this.raft = raft;
    this.links = links;
    this.isReady = isReady;
    this.onOthers = onOthers;
    this.described = described;
  }

  /** To be called when the members may have changed, and several times a second. */
  void review() {
    Members members = status().members();
    List<Node> now =
        members.names().stream()
            .flatMap(name ->
                Stream.ofNullable(addressOf(name))
                    .map(address -> new Node(name, Role.ORIGIN, "", address, "")))
            .toList();
    if (members.version() > 0) {
      if (!now.equals(others)) {
        onOthers.accept(now);
      }
      List<String> known =
          members.voters().stream()
              .map(described)
              .filter(Objects::nonNull)
              .map(Node::http)
              .toList();
      urls =
          known.size() == members.voters().size() ? new OriginUrls(members.version(), known) : urls;
    }
    others = now;
  }

  @Nullable String addressOf(String peer) {
    return raft.addressOf(peer);
  }

  /** Whether the operator has said that what the log has at one address is now at the other. */
  public boolean isReaddressed(@Nullable String logged, String address) {
    return logged != null && address.equals(readdress.get(logged));
  }

  /** Safe on any thread. */
  List<Node> others() {
    return others;
  }

  List<String> otherVoters() {
    return status().members().voters().stream().filter(name -> !name.equals(self)).toList();
  }

  /** Where clients find the voters, once those have changed. */
  public OriginUrls urls() {
    return urls;
  }

  /** Raft's own view, which is there before this origin is ready. */
  public RaftStatus status() {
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
    raft.handOver(isReady, "it is to be no voter");
    return false;
  }

  /** Why a member may not have answered, in words. */
  public CompletableFuture<String> obstacle(String member) {
    return CompletableFuture.supplyAsync(() -> raft.obstacle(member), loop);
  }
}
