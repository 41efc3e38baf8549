package io.tidemark.origin.consensus;

import io.tidemark.consensus.raft.Envelope;
import io.tidemark.consensus.raft.Message;
import io.tidemark.core.Role;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Loop;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.simkit.TappedDisk;
import io.tidemark.simkit.TappedDisk.Step;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

  private static final Duration ONE_WAY = Duration.ofMillis(15);
  private static final int TRAILER_BYTES = Integer.BYTES + 1;
  private static final byte LAST = 1;

  private final Map<Long, Bundle> bundles = new ConcurrentHashMap<>();

  /** Whether its peers are so far away that its links are striped. Set before it starts. */
  volatile boolean far = Boolean.getBoolean("far");

  volatile boolean hasStriped;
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
            return plane == Plane.RAFT ? new Censored(link, env.loop()) : link;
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

  /** Joins a striped link's pieces, and sends each message that may get out as one piece. */
  private final class Bundle {
    final List<Censored> stripes = new ArrayList<>();
    private final ByteArrayOutputStream message = new ByteArrayOutputStream();
    private int taken;
    private int sent;

    void add(byte[] piece) {
      int length = piece.length - TRAILER_BYTES;
      if (ByteBuffer.wrap(piece).getInt(length) != taken) {
        return; // It was sent on two stripes.
      }
      taken++;
      message.write(piece, 0, length);
      if (piece[piece.length - 1] == LAST) {
        byte[] whole = message.toByteArray();
        message.reset();
        if (says.test(Envelope.decode(whole).message())) {
          var out =
              ByteBuffer.allocate(whole.length + TRAILER_BYTES).put(whole).putInt(sent).put(LAST);
          stripes.get(sent++ % stripes.size()).pass(out.array());
          hasStriped = true;
        }
      }
    }
  }

  private final class Censored implements Link {
    private final Link link;
    private boolean greeted;
    private final Loop loop;
    private final Queue<byte[]> onTheWay = new ArrayDeque<>();
    private @Nullable Bundle bundle;

    Censored(Link link, Loop loop) {
      this.loop = loop;
      this.link = link;
    }

    @Override
    public void send(byte[] frame) {
      if (!greeted) {
        greeted = true;
        long id = FieldReader.of(Arrays.copyOfRange(frame, 1, frame.length)).uint(4);
        bundle = id == 0 ? null : bundles.computeIfAbsent(id, _ -> new Bundle());
        if (bundle != null) {
          bundle.stripes.add(this);
        }
        pass(frame);
      } else if (bundle != null && frame.length > 0) {
        bundle.add(frame);
      } else if (frame.length == 0 || says.test(Envelope.decode(frame).message())) {
        pass(frame);
      }
    }

    void pass(byte[] frame) {
      if (far) {
        onTheWay.add(frame);
        loop.schedule(ONE_WAY, () -> link.send(onTheWay.remove()));
      } else {
        link.send(frame);
      }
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
