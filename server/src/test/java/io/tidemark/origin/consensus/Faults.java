package io.tidemark.origin.consensus;

import io.tidemark.consensus.raft.Envelope;
import io.tidemark.consensus.raft.Message;
import io.tidemark.core.FieldReader;
import io.tidemark.core.Role;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.simkit.TappedDisk;
import io.tidemark.simkit.TappedDisk.Step;
import java.io.IOException;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;

/** What is wrong with one member's machine. It outlasts the member's restarts. */
final class Faults {
  /** Of the journal's disk. */
  enum Ailment {
    NONE,
    /** No file can be made or grow. */
    FULL,
    /** Full, and copies on write, so that nothing can be overwritten either. */
    FULL_AND_UNWRITABLE,
    /** Has room, but every change fails. */
    FAILING,
    HUNG
  }

  volatile Ailment ailment = Ailment.NONE;
  volatile long freeBytes = Long.MAX_VALUE;

  /** Which of the member's Raft messages get out. */
  volatile Predicate<Message> says = _ -> true;

  Disk on(Disk disk) {
    return new TappedDisk(disk, this::before) {
      @Override
      public long freeBytes() {
        return ailment == Ailment.FULL || ailment == Ailment.FULL_AND_UNWRITABLE ? 0 : freeBytes;
      }
    };
  }

  private void before(Step step) throws IOException {
    while (ailment == Ailment.HUNG) {
      LockSupport.parkNanos(1_000_000);
    }
    if (ailment == Ailment.FAILING) {
      throw new IOException("Input/output error");
    }
    if ((ailment == Ailment.FULL_AND_UNWRITABLE && step != Step.SYNC)
        || (ailment == Ailment.FULL && step == Step.GROW)) {
      throw new IOException("No space left on device");
    }
  }

  Env on(Env env) {
    Network real = env.network();
    var network =
        new Network() {
          @Override
          public Link connect(String address, Plane plane, Link.Receiver receiver) {
            Link link = real.connect(address, plane, receiver);
            return plane == Plane.RAFT ? new Censored(link) : link;
          }

          @Override
          public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
            real.listen(plane, acceptor);
          }

          @Override
          public void belongTo(UUID logId) {
            real.belongTo(logId);
          }
        };
    return new Env(env.clock(), env.loop(), env.workers(), network, env.random());
  }

  private final class Censored implements Link {
    private final Link link;
    private boolean greeted;
    private boolean stripe;

    Censored(Link link) {
      this.link = link;
    }

    @Override
    public void send(byte[] frame) {
      // A busy machine can make a peer seem far. A stripe's pieces cannot be told apart here, so it
      // never comes up, and all messages stay on the plain links.
      stripe =
          stripe
              || (!greeted
                  && FieldReader.of(Arrays.copyOfRange(frame, 1, frame.length)).uint(4) != 0);
      if (stripe) {
        link.close();
        return;
      }
      if (!greeted || frame.length == 0 || says.test(Envelope.decode(frame).message())) {
        link.send(frame);
      }
      greeted = true;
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
    public boolean peerMayBeNamed(String name) {
      return link.peerMayBeNamed(name);
    }

    @Override
    public boolean isGuest() {
      return link.isGuest();
    }

    @Override
    public void close() {
      link.close();
    }
  }
}
