package io.tidemark.experiments.paths;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.version.ChunkId;
import io.tidemark.rig.swarm.Mover;
import io.tidemark.rig.swarm.SwarmNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A node that plans for its children, and passes chunks on for its parent. */
public final class PathMover implements Mover {
  private static final Duration REPORT_EVERY = Duration.ofMillis(40);
  private static final Duration PLAN_EVERY = Duration.ofMillis(2);

  private final Env env;
  private final Disk disk;
  private final Node self;
  private final Forwarder forwarder;
  private final Map<ChunkId, Planner> planners = new LinkedHashMap<>();
  private final Map<ChunkId, Receiver> receivers = new HashMap<>();

  public PathMover(Env env, Disk disk, Node self) {
    this.env = env;
    this.disk = disk;
    this.self = self;
    this.forwarder = new Forwarder(env);
    env.loop().execute(() -> env.network().listen(Plane.BULK, this::accept));
    if (self.role() != Role.SUBSCRIBER) {
      env.every(PLAN_EVERY, () -> planners.values().forEach(Planner::plan));
    }
  }

  @Override
  public ChunkId seed(List<byte[]> chunks) {
    byte[] manifest = Mover.manifestOf(chunks).toBytes();
    ChunkId table = ChunkId.of(manifest);
    env.loop()
        .execute(() -> {
          planner(table).manifest(manifest);
          for (int i = 0; i < chunks.size(); i++) {
            planner(table).add(i, chunks.get(i));
          }
        });
    return table;
  }

  @Override
  public CompletableFuture<Void> start(ChunkId table, List<Node> tree, Consumer<byte[]> onChunk) {
    if (self.role() == Role.ORIGIN) {
      return new CompletableFuture<>();
    }
    boolean relay = self.role() == Role.RELAY;
    Receiver receiver;
    try {
      receiver =
          new Receiver(
              env,
              disk.open(table.toString()),
              chunk -> {
                if (relay) {
                  planner(table).add(chunk.index(), chunk.bytes());
                } else {
                  onChunk.accept(chunk.bytes());
                }
              });
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    // The relays of a zone share one origin, so that it sends the zone one copy.
    Node chooser = relay ? new Node(self.zone(), self.role(), self.zone(), "", "") : self;
    Node parent = SwarmNode.parentOf(chooser, tree).orElseThrow();
    env.loop().execute(() -> follow(parent, table, receiver));
    return relay ? new CompletableFuture<>() : receiver.done;
  }

  @Override
  public long bytesSent() {
    return forwarder.bytesSent();
  }

  private void follow(Node parent, ChunkId table, Receiver receiver) {
    receivers.put(table, receiver);
    Consumer<Message> onContents =
        message -> {
          byte[] manifest = ((Message.Contents) message).manifest();
          receiver.manifest(manifest);
          planner(table).manifest(manifest);
        };
    Runnable onClosed =
        () -> receiver.done.completeExceptionally(new IOException("the parent has gone"));
    Link link =
        env.network().connect(parent.address(), Plane.BULK, new Listener(onContents, onClosed));
    link.send(new Message.Join(self.address(), table).toBytes());
    env.every(REPORT_EVERY, () -> receiver.report(link, forwarder.backlog()));
  }

  private Link.Receiver accept(Link link) {
    var joined = new AtomicReference<Planner>();
    return new Listener(
        message -> {
          switch (message) {
            case Message.Join join -> {
              joined.set(planner(join.table()));
              planner(join.table()).onJoin(link, join.address());
            }
            case Message.Got got -> Objects.requireNonNull(joined.get()).onGot(link, got);
            case Message.Chunk chunk -> {
              link.send(new Message.Receipt().toBytes());
              Objects.requireNonNull(receivers.get(chunk.table()))
                  .receive(chunk, () -> forwarder.forward(chunk, Forwarder.FAN_OUT));
            }
            default -> throw new MalformedException("a path message out of place");
          }
        },
        () -> planners.values().forEach(planner -> planner.onLeft(link)));
  }

  private Planner planner(ChunkId table) {
    return planners.computeIfAbsent(table, _ -> new Planner(env, forwarder, table));
  }
}
