package io.tidemark.bulk;

import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A network that flips a byte in the blocks a node sends, below the transport's own checksum. */
final class Tampering {
  private Tampering() {}

  static Env withBlocks(Env env, BooleanSupplier when) {
    var network =
        new Network() {
          @Override
          public Link connect(String address, Plane plane, Link.Receiver receiver) {
            return new Flipper(env.network().connect(address, plane, receiver), when);
          }

          @Override
          public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
            env.network().listen(plane, link -> acceptor.apply(new Flipper(link, when)));
          }
        };
    return new Env(env.clock(), env.loop(), env.workers(), network, env.random());
  }

  private record Flipper(Link link, BooleanSupplier when) implements Link {
    @Override
    public void send(byte[] frame) {
      byte[] sent = frame.clone();
      if (Wire.decode(frame) instanceof Message.Block && when.getAsBoolean()) {
        sent[sent.length - 1] ^= 1;
      }
      link.send(sent);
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
}
