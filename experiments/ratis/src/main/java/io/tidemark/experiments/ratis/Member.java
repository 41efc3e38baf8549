package io.tidemark.experiments.ratis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Env;
import io.tidemark.experiments.ratis.peers.Canvass;
import io.tidemark.experiments.ratis.peers.Joining;
import io.tidemark.experiments.ratis.peers.Offer;
import io.tidemark.experiments.ratis.peers.PeerLinks;
import io.tidemark.experiments.ratis.peers.Request;
import io.tidemark.experiments.ratis.peers.SafeStart;
import io.tidemark.experiments.ratis.peers.TailCopier;
import io.tidemark.experiments.ratis.raft.Machine;
import io.tidemark.experiments.ratis.raft.RaftMember;
import io.tidemark.experiments.ratis.raft.RaftSettings;
import io.tidemark.experiments.ratis.raft.Tail;
import io.tidemark.net.FileDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member, wired as in an origin of release 0.1. Its state is the last index applied. */
final class Member implements Machine {
  private static final Duration TICK = Duration.ofMillis(100);

  final RaftMember raft;
  private final Env env;
  private final String name;
  private final long process;
  private final PeerLinks links;
  private final Joining joining;
  private final SafeStart safeStart;
  private final Upkeep upkeep;
  private final TailCopier copier;
  private final Redial redial;
  private volatile @Nullable UUID logId;
  private volatile long applied = -1;

  Member(Env env, RaftSettings settings, Map<String, String> peers) {
    this.env = env;
    name = settings.name();
    process = env.random().nextLong();
    links = new PeerLinks(env, peers);
    var canvass = new Canvass(env, links, List.copyOf(peers.keySet()), this::offer);
    joining = new Joining(links, process, () -> logId, this::join);
    safeStart = new SafeStart(env, canvass, joining);
    raft = new RaftMember(settings, this, env.workers(), safeStart::floor);
    upkeep = new Upkeep(env, new FileDisk(settings.folder()), raft, () -> applied, 0);
    copier = new TailCopier(env, links, canvass, raft, upkeep::extend);
    redial = new Redial(env, peers.keySet(), _ -> applied, () -> 0, raft::reconnect);
  }

  /** Completes once Ratis is open. */
  CompletableFuture<Void> start() {
    return env.offload(raft::standing)
        .thenComposeAsync(
            _ -> {
              links.listen(this::answer);
              env.every(TICK, links::dropSilent);
              return safeStart.run();
            },
            env.loop())
        .thenCompose(term -> {
          raft.belongTo(Objects.requireNonNull(logId));
          return upkeep.open(term);
        })
        .thenRun(() -> {
          copier.run();
          env.every(TICK, upkeep::run);
          env.every(TICK, redial::review);
        });
  }

  private CompletableFuture<UUID> join(UUID id) {
    logId = id;
    return completedFuture(id);
  }

  private Offer offer() throws IOException {
    return new Offer(name, logId, raft.standing());
  }

  private CompletableFuture<Consumer<Encoder>> answer(Request request) {
    return switch (request) {
      case Request.AskStanding _ -> env.offload(this::offer).thenApply(offer -> offer::encode);
      case Request.AskProcess _ -> completedFuture(out -> out.i64(process));
      case Request.AskToJoin ask -> joining.admit(ask).thenApply(id -> out -> out.uuid(id));
      case Request.RaiseFloor raise -> {
        safeStart.raise(raise.floor());
        yield completedFuture(_ -> {});
      }
      case Request.AskTail ask ->
          env.offload(() -> Optional.ofNullable(raft.tailFor(ask.log())))
              .thenApply(tail -> out -> out.optional(tail.orElse(null), Tail::encode));
    };
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    applied = index;
    return new byte[0];
  }

  @Override
  public byte[] snapshot() {
    return new Encoder().varint(applied).toBytes();
  }

  @Override
  public void restore(byte[] snapshot) {
    applied = new Decoder(snapshot).varint();
  }

  @Override
  public boolean maySnapshot() {
    return true;
  }

  @Override
  public CompletableFuture<Void> sync() {
    return completedFuture(null);
  }

  @Override
  public void onLeaderChange() {}
}
