package io.tidemark.core.io;

import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.fleet.Validity;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The node's own links, for a default table that may end before the node does. */
final class GuardedNetwork implements Network {
  private final Env node;
  private final Executor guard;

  /** Weak, as nothing tells of a link that its owner closes. */
  private final Set<Link> links = Collections.newSetFromMap(new WeakHashMap<>());

  /** {@code guard} runs a callback at once, unless the table has ended. */
  GuardedNetwork(Env node, Executor guard) {
    this.node = node;
    this.guard = guard;
  }

  /** Safe on any thread. */
  void close() {
    node.loop().execute(() -> List.copyOf(links).forEach(Link::close));
  }

  @Override
  public Link connect(String address, Plane plane, Link.Receiver receiver) {
    return connect(address, plane, Priority.USUAL, receiver);
  }

  @Override
  public Link connect(String address, Plane plane, Priority priority, Link.Receiver receiver) {
    Link link = node.network().connect(address, plane, priority, new Guarded(receiver));
    links.add(link);
    return link;
  }

  @Override
  public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
    node.network()
        .listen(
            plane,
            link -> {
              var taken = new Guarded(null);
              links.add(link);
              guard.execute(() -> taken.owner = acceptor.apply(link));
              if (taken.owner == null) {
                node.loop().execute(link::close);
              }
              return taken;
            });
  }

  @Override
  public int openFileLimit() {
    return node.network().openFileLimit();
  }

  @Override
  public void belongTo(UUID logId) {
    node.network().belongTo(logId);
  }

  @Override
  public @Nullable Validity certificate() {
    return node.network().certificate();
  }

  @Override
  public @Nullable String credentialsProblem() {
    return node.network().credentialsProblem();
  }

  private final class Guarded implements Link.Receiver {
    private Link.@Nullable Receiver owner;
    private @Nullable MalformedException refusal;

    Guarded(Link.@Nullable Receiver owner) {
      this.owner = owner;
    }

    private void tell(Consumer<Link.Receiver> call) {
      guard.execute(() -> call.accept(Objects.requireNonNull(owner)));
    }

    @Override
    public void onFrame(byte[] frame) {
      tell(to -> {
        try {
          to.onFrame(frame);
        } catch (MalformedException e) {
          refusal = e;
        }
      });
      if (refusal != null) {
        throw refusal;
      }
    }

    @Override
    public void onProgress() {
      tell(Link.Receiver::onProgress);
    }

    @Override
    public void onDrained() {
      tell(Link.Receiver::onDrained);
    }

    @Override
    public void onClose(String reason) {
      tell(to -> to.onClose(reason));
    }
  }
}
