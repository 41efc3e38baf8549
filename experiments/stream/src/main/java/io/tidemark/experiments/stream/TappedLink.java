package io.tidemark.experiments.stream;

import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A link whose outgoing frames pass through a function. */
record TappedLink(Link link, BiConsumer<byte[], Link> tap) implements Link {
  /**
   * The same world, in which the links that the stream opens, or those that it accepts, are tapped.
   */
  static Env around(Env env, boolean opened, BiConsumer<byte[], Link> tap) {
    var network =
        new Network() {
          @Override
          public Link connect(String address, Plane plane, Link.Receiver receiver) {
            Link link = env.network().connect(address, plane, receiver);
            return opened && plane == Plane.STREAM ? new TappedLink(link, tap) : link;
          }

          @Override
          public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
            env.network()
                .listen(plane, link -> acceptor.apply(opened ? link : new TappedLink(link, tap)));
          }
        };
    return new Env(env.clock(), env.loop(), env.workers(), network, env.random());
  }

  @Override
  public void send(byte[] frame) {
    tap.accept(frame, link);
  }

  @Override
  public long queuedBytes() {
    return link.queuedBytes();
  }

  @Override
  public boolean peerMayBe(Role role) {
    return link.peerMayBe(role);
  }

  @Override
  public void close() {
    link.close();
  }
}
