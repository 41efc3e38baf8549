package io.tidemark.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.net.tls.Grant;
import io.tidemark.net.tls.Peer;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A link on a socket: waiting, then open, then closed. Only its loop touches it. */
final class SocketLink extends ChannelInboundHandlerAdapter implements Link {
  private static final Duration LINGER = Duration.ofSeconds(1);
  private static final Duration RECHECK_PEER = Duration.ofSeconds(5);
  private static final int SLICES_A_TURN = 8;

  private final NettyLoop loop;
  private final FrameQueue queue;
  private final FrameReader reader;
  private final SocketDelay delay;
  private final boolean tls;
  private final Plane plane;
  private final int frameLimit;
  private final UUID cluster;
  private final ClusterIdentity membership;
  private final MemoryBudget.Share memory;
  private final Runnable flush = this::flush;
  private @Nullable Receiver receiver;
  private @Nullable Channel channel;
  private @Nullable ChannelHandlerContext tlsContext;
  private @Nullable Peer peer;
  private @Nullable Runnable releaseTripwire;
  private volatile Set<Grant> grants = Set.of();
  private long retireAtMillis = Long.MAX_VALUE;
  private boolean guest = true;
  private boolean failing;
  private boolean open;
  private boolean closed;
  private boolean flushDue;
  private boolean hasWritten;
  private int writingBytes;
  private long ownersBytes;

  SocketLink(
      NettyLoop loop, Hello own, int frameLimit, ClusterIdentity membership, MemoryBudget budget) {
    this.loop = loop;
    this.queue = new FrameQueue(own.plane());
    this.reader = new FrameReader(own.plane(), frameLimit);
    this.tls = own.tls();
    this.plane = own.plane();
    this.frameLimit = frameLimit;
    this.delay = new SocketDelay(tls);
    this.cluster = own.cluster();
    this.membership = membership;
    this.memory = budget.share();
  }

  void greetedBy(Hello other) {
    guest = !cluster.equals(other.cluster());
  }

  @Override
  public boolean isGuest() {
    return guest;
  }

  /** Why the link may carry nothing more, or null. Brings its share of memory up to date. */
  private @Nullable String objection() {
    if (!cluster.equals(membership.cluster())) {
      return "this node has joined a cluster since the link opened";
    }
    return memory.resize(ownersBytes + reader.heldBytes() + queue.heldBytes(writingBytes))
        ? null
        : "this node's callers hold all the memory that they may";
  }

  void receiver(Receiver owner) {
    receiver = closed ? null : owner;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  /** Lets frames flow if the peer holds one of these roles, and for as long as it does. */
  boolean open(@Nullable Peer other, Set<Grant> roles) {
    peer = other;
    checkPeer(roles);
    open = !closed;
    if (open && other != null) {
      retireAtMillis = other.retireAtMillis(ThreadLocalRandom.current());
    }
    flushSoon();
    return open;
  }

  boolean isClosed() {
    return closed;
  }

  /** Ends a link that is not open by now. */
  void giveUpUnlessOpen() {
    if (!open) {
      fail("no answer in time");
    }
  }

  private void checkPeer(Set<Grant> roles) {
    if (peer != null && !closed) {
      grants = peer.grants();
      if (Collections.disjoint(grants, roles)) {
        fail("the peer has no valid credentials as " + Grant.words(roles, "or"));
      } else if (!plane.isShared() && !peerMayHold(TableName.DEFAULT)) {
        fail("the peer's credentials do not cover the table default");
      } else if (System.currentTimeMillis() > retireAtMillis) {
        fail("the certificate that it was opened with expires soon");
      } else {
        loop.schedule(RECHECK_PEER, () -> checkPeer(roles));
      }
    }
  }

  @Override
  public boolean peerMayBe(Role role) {
    return !tls || grants.contains(Grant.of(role));
  }

  @Override
  public boolean peerMayBeNamed(String name) {
    return !tls || (peer != null && peer.mayBeNamed(name));
  }

  @Override
  public boolean peerMayHold(TableName table) {
    return !tls || (peer != null && peer.mayUse(table, Grant.NODES));
  }

  @Override
  public int frameLimit() {
    return frameLimit;
  }

  @Override
  public void holding(long bytes) {
    if (bytes != ownersBytes && !closed && !failing) {
      ownersBytes = bytes;
      afterGrowing();
    }
  }

  @Override
  public void send(byte[] frame) {
    if (closed || failing) {
      return;
    }
    queue.add(frame);
    delay.onSent(frame.length);
    afterGrowing();
  }

  private void afterGrowing() {
    String objection = objection();
    if (objection == null) {
      flushSoon();
    } else {
      failing = true;
      queue.clear();
      // No callback may run inside the owner's call.
      loop.execute(() -> fail(objection));
    }
  }

  @Override
  public long queuedBytes() {
    return queue.bytes() + writingBytes;
  }

  @Override
  public long sendDelayNanos() {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? delay.nanos(socket, queuedBytes())
        : 0;
  }

  /** After the current task, so that its frames leave together and no callback runs inside it. */
  private void flushSoon() {
    if (open && !flushDue && writingBytes == 0 && queue.bytes() > 0) {
      flushDue = true;
      loop.execute(flush);
    }
  }

  private void flush() {
    flushDue = false;
    Channel socket = channel;
    if (failing || socket == null) {
      return;
    }
    for (int slices = 0; slices < SLICES_A_TURN && queue.bytes() > 0; slices++) {
      ChannelFuture write;
      try {
        write = write(socket);
      } catch (IOException e) {
        fail(SocketFailures.describe(e));
        return;
      }
      if (write != null && !write.isSuccess()) {
        write.addListener(_ -> loop.guard(() -> afterWaiting(write)));
        return;
      }
      writingBytes = 0;
    }
    afterWriting();
  }

  /** Null if it is all written. The first write is Netty's, which may have a handshake to end. */
  private @Nullable ChannelFuture write(Channel socket) throws IOException {
    if (hasWritten && DirectSend.suits(socket)) {
      writingBytes = queue.sliceBytes();
      return loop.directSend().send(queue, socket, tlsContext);
    }
    tlsContext = socket.pipeline().context(SslHandler.class);
    hasWritten = !tls || tlsContext != null;
    ByteBuf slice = queue.takeSlice(socket.alloc());
    writingBytes = slice.readableBytes();
    return socket.writeAndFlush(slice);
  }

  private void afterWaiting(ChannelFuture write) {
    writingBytes = 0;
    if (write.isSuccess()) {
      afterWriting();
    } else {
      fail(SocketFailures.describe(write.cause()));
    }
  }

  private void afterWriting() {
    String objection = closed ? null : objection();
    if (objection != null) {
      fail(objection);
    } else if (queue.bytes() > 0) {
      flushSoon();
    } else if (closed) {
      closeSocket();
    } else if (receiver != null) {
      receiver.onDrained();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var in = (ByteBuf) message;
    try {
      Decoder.require(open || closed || !in.isReadable(), "the peer spoke out of turn");
      while (receiver != null && !failing && !loop.isClosed()) {
        byte[] frame = reader.next(in);
        String objection = objection();
        if (objection != null) {
          fail(objection);
          break;
        } else if (frame == null) {
          if (reader.heldBytes() > 0) {
            receiver.onProgress();
          }
          break;
        }
        receiver.onFrame(frame);
      }
    } catch (MalformedException e) {
      fail(String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error e) {
      loop.fail(e);
      fail("failed on a frame: " + e);
    } finally {
      in.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(CLOSED_BY_PEER);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error error) {
      loop.sawError(error);
    }
    fail(SocketFailures.describe(cause));
  }

  /** Closes at once and tells the owner why. */
  void fail(String reason) {
    Receiver owner = receiver;
    receiver = null;
    closed = true;
    queue.clear();
    reader.discard();
    memory.release();
    closeSocket();
    if (owner != null) {
      loop.guard(() -> owner.onClose(reason));
    }
  }

  @Override
  public void becomeTripwire() {
    if (closed || !(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return;
    }
    releaseTripwire = Tripwires.hold(socket.fd());
    if (releaseTripwire != null) {
      receiver = null;
      channel = null;
      fail("it is a tripwire");
      // Epoll would go on watching the other copy. The close passes by TLS, which would tell the
      // peer.
      socket.deregister().addListener(_ -> socket.unsafe().close(socket.newPromise()));
    }
  }

  @Override
  public void close() {
    if (releaseTripwire != null) {
      releaseTripwire.run();
      releaseTripwire = null;
    }
    if (closed) {
      return;
    }
    closed = true;
    receiver = null;
    if (open && queuedBytes() > 0) {
      loop.schedule(LINGER, () -> fail("closed"));
    } else {
      fail("closed");
    }
  }

  private void closeSocket() {
    if (channel != null) {
      channel.close();
    }
  }
}
