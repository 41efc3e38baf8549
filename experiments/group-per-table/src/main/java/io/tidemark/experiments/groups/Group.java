package io.tidemark.experiments.groups;

import io.tidemark.consensus.Machine;
import io.tidemark.consensus.RaftDriver;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One Raft group of three, with a journal, a loop and links of its own at each node. */
final class Group {
  private final List<Member> members = new ArrayList<>();

  /** A named table's links take turns with the others' on one connection between two nodes. */
  Group(TableName table, Map<String, Transport> nodes, Path dir) {
    var addresses = new TreeMap<String, String>();
    nodes.forEach((name, node) -> addresses.put(name, node.address()));
    nodes.forEach((name, node) -> {
      Env env = node.tables().open(table).env(node.streamEnv());
      var settings =
          new Settings(name, Members.founders(addresses), Set.of(), Settings.SNAPSHOT_BYTES);
      members.add(
          new Member(
              table.isDefault() ? env : onSharedPlane(env),
              new FileDisk(dir.resolve(name + "-" + table)),
              settings));
    });
  }

  private static Env onSharedPlane(Env env) {
    var network =
        new Network() {
          @Override
          public Link connect(String address, Plane plane, Link.Receiver receiver) {
            return env.network().connect(address, Plane.CONTROL, receiver);
          }

          @Override
          public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
            env.network().listen(Plane.CONTROL, acceptor);
          }
        };
    return new Env(env.clock(), env.loop(), env.workers(), network, env.random());
  }

  private Optional<Member> leader() {
    return members.stream().filter(member -> member.raft.status().leading()).findFirst();
  }

  boolean hasLeader() {
    return leader().isPresent();
  }

  /** Completes with whether the entry is known to be committed. */
  CompletableFuture<Boolean> commit(byte[] entry) {
    var done = new CompletableFuture<Boolean>();
    leader()
        .ifPresentOrElse(
            leader -> leader.env.loop().execute(() -> leader.propose(entry, done)),
            () -> done.complete(false));
    return done;
  }

  private static final class Member implements Machine {
    private final Env env;
    private final RaftDriver raft;
    private final Map<EntryId, CompletableFuture<Boolean>> waiting = new HashMap<>();

    Member(Env env, Disk disk, Settings settings) {
      this.env = env;
      raft = new RaftDriver(env, disk, settings, this);
      raft.start();
    }

    void propose(byte[] entry, CompletableFuture<Boolean> done) {
      EntryId id = raft.propose(entry);
      if (id == null) {
        done.complete(false);
      } else {
        waiting.put(id, done);
      }
    }

    @Override
    public void apply(EntryId id, byte[] entry) {
      Optional.ofNullable(waiting.remove(id)).ifPresent(done -> done.complete(true));
    }

    @Override
    public void restore(EntryId last, Rope state) {}

    @Override
    public CompletableFuture<Rope> snapshot() {
      return CompletableFuture.completedFuture(Rope.of(new byte[1]));
    }

    @Override
    public void onStatus(RaftStatus status) {
      if (!status.leading()) {
        waiting.values().forEach(done -> done.complete(false));
        waiting.clear();
      }
    }
  }
}
