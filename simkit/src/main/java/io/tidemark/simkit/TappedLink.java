package io.tidemark.simkit;

import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** A link whose outgoing frames go to a function, which may send anything on the real link. */
public record TappedLink(Link link, BiConsumer<byte[], Link> tap) implements Link {
  /** Which end of a link a node is. */
  public enum End {
    OPENED,
    ACCEPTED
  }

  /** The same world, in which the chosen links are tapped. */
  public static Env around(Env env, BiPredicate<Plane, End> chosen, BiConsumer<byte[], Link> tap) {
    var network =
        new Network() {
          @Override
          public Link connect(String address, Plane plane, Link.Receiver receiver) {
            return tapped(env.network().connect(address, plane, receiver), plane, End.OPENED);
          }

          @Override
          public Link connect(
              String address, Plane plane, Priority priority, Link.Receiver receiver) {
            return tapped(
                env.network().connect(address, plane, priority, receiver), plane, End.OPENED);
          }

          @Override
          public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
            env.network().listen(plane, link -> acceptor.apply(tapped(link, plane, End.ACCEPTED)));
          }

          private Link tapped(Link link, Plane plane, End end) {
            return chosen.test(plane, end) ? new TappedLink(link, tap) : link;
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
  public long sendDelayNanos() {
    return link.sendDelayNanos();
  }

  @Override
  public boolean peerMayBe(Role role) {
    return link.peerMayBe(role);
  }

  @Override
  public boolean peerMayBeNamed(String name) {
    return link.peerMayBeNamed(name);
  }

  @Override
  public void close() {
    link.close();
  }
}
