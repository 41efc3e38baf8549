package io.tidemark.core.io;

import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One table's link on a {@link SharedConnection}. Its owner uses it on the table's loop, and the
 * connection on its own. What both touch is under this object's lock.
 */
final class TableLink implements Link {
  /** What may be on its way to the owner's loop: 300 Mbit/s over a round trip of 100 ms. */
  static final int WINDOW_BYTES = 4 << 20;

  /** What a piece costs beside its bytes, so that empty ones fill the window too. */
  private static final int OVERHEAD_BYTES = 64;

  /** A length is believed only this far ahead of the bytes that have come. */
  private static final int FIRST_BYTES = 256 << 10;

  private static final Duration LINGER = Duration.ofSeconds(1);

  record Piece(byte[] frame, int offset, int length) {
    int cost() {
      return OVERHEAD_BYTES + length;
    }
  }

  private final TableScope scope;
  private final @Nullable UUID logId;
  private final Loop owner;
  private final Loop carrier;
  private final Runnable flushIfWaiting = this::flushIfWaiting;
  private volatile @Nullable SharedConnection connection;
  private volatile boolean open;
  private volatile boolean failed;
  private volatile boolean guest = true;
  private long id;

  // Under the lock.
  private final ArrayDeque<byte[]> frames = new ArrayDeque<>(2);
  private int taken;
  private long queuedBytes;
  private long credit = WINDOW_BYTES;
  private boolean enqueued;
  private boolean seenQueued;
  private boolean closed;
  private boolean ended;

  /** What has come, and is not yet with the receiver. Far below zero once the link has ended. */
  private final AtomicLong keptBytes = new AtomicLong();

  /** What the peer has sent and not been credited for. For the connection's loop. */
  private long unreadBytes;

  // For the owner's loop.
  private @Nullable Receiver receiver;
  private byte @Nullable [] arriving;
  private int arrivingLength;
  private int filled;
  private int readBytes;

  TableLink(TableScope scope, Loop owner, Loop carrier) {
    this.scope = scope;
    this.owner = owner;
    this.carrier = carrier;
    logId = scope.logId();
  }

  TableName table() {
    return scope.name();
  }

  @Nullable UUID logId() {
    return logId;
  }

  long id() {
    return id;
  }

  synchronized void receiver(Receiver next) {
    receiver = closed ? null : next;
  }

  /** False if its table no longer wants it. */
  boolean attach(SharedConnection to, long number) {
    id = number;
    connection = to;
    return scope.adopt(this);
  }

  private SharedConnection connection() {
    return Objects.requireNonNull(connection);
  }

  @Override
  public synchronized void send(byte[] frame) {
    if (closed || failed || ended) {
      return;
    }
    frames.add(frame);
    count(OVERHEAD_BYTES + frame.length);
    if (askForTurn()) {
      // So the frames of many tables leave together.
      owner.executeLast(flushIfWaiting);
    }
  }

  private synchronized void flushIfWaiting() {
    if (enqueued) {
      connection().flushSoon();
    }
  }

  private void count(long bytes) {
    queuedBytes += bytes;
    if (open) {
      connection().holdOutgoing(bytes);
    }
  }

  private boolean askForTurn() {
    if (enqueued || !open || frames.isEmpty() || credit <= OVERHEAD_BYTES) {
      return false;
    }
    enqueued = true;
    connection().enqueue(this);
    return true;
  }

  /** Uses its turn, and asks for another if there is more. */
  synchronized @Nullable Piece take(int mostBytes) {
    enqueued = false;
    byte[] frame = frames.peek();
    if (frame == null || failed) {
      return null;
    }
    int most = (int) Math.min(mostBytes, credit - OVERHEAD_BYTES);
    var piece = new Piece(frame, taken, Math.min(most, frame.length - taken));
    credit -= piece.cost();
    taken += piece.length;
    count(-piece.length);
    if (taken == frame.length) {
      taken = 0;
      frames.remove();
      count(-OVERHEAD_BYTES);
    }
    // Of the stream's thousands of links, only one whose owner has seen a queue waits for its end.
    if (frames.isEmpty() && (seenQueued || connection().plane() != Plane.STREAM)) {
      seenQueued = false;
      owner.execute(this::tellDrained);
    }
    askForTurn();
    return piece;
  }

  private void tellDrained() {
    if (receiver != null && !failed && queuedBytes() == 0) {
      receiver.onDrained();
    }
  }

  /** Whether its owner has closed it, and all has been sent. */
  synchronized boolean isSpent() {
    return closed && frames.isEmpty();
  }

  synchronized void onOpened(boolean asGuest) {
    Decoder.require(!open, "a link was opened twice");
    guest = asGuest;
    open = true;
    connection().holdOutgoing(queuedBytes);
    onCredit(0);
  }

  synchronized void onCredit(int bytes) {
    credit += bytes;
    if (askForTurn()) {
      connection().flushSoon();
    }
  }

  /** {@code frameLength} is negative unless the piece begins a frame. */
  void onPiece(int frameLength, Piece piece) {
    unreadBytes += piece.cost();
    hold(piece.cost());
    Decoder.require(open && unreadBytes <= WINDOW_BYTES, "the peer spoke out of turn");
    owner.execute(() -> {
      hold(-piece.cost());
      try {
        if (receiver != null && !failed) {
          acknowledge(piece.cost());
          assemble(receiver, frameLength, piece);
        }
      } catch (MalformedException e) {
        fail(String.valueOf(e.getMessage()));
      }
    });
  }

  private void acknowledge(int bytes) {
    readBytes += bytes;
    if (readBytes >= WINDOW_BYTES / 8) {
      int read = readBytes;
      readBytes = 0;
      carrier.execute(() -> {
        unreadBytes -= read;
        connection().credit(this, read);
      });
    }
  }

  private void assemble(Receiver to, int frameLength, Piece piece) {
    Decoder.require((frameLength >= 0) == (arriving == null), "a piece is out of order");
    if (frameLength == piece.length) {
      to.onFrame(Arrays.copyOfRange(piece.frame, piece.offset, piece.offset + piece.length));
      return;
    } else if (frameLength >= 0) {
      arrivingLength = frameLength;
    }
    Decoder.require(piece.length <= arrivingLength - filled, "a piece is longer than its frame");
    int needed = filled + piece.length;
    byte[] frame = arriving;
    if (frame == null || frame.length < needed) {
      int size = (int) Math.min(arrivingLength, Math.max(FIRST_BYTES, 4L * needed));
      frame = frame == null ? new byte[size] : Arrays.copyOf(frame, size);
      keep(frame);
    }
    System.arraycopy(piece.frame, piece.offset, frame, filled, piece.length);
    filled = needed;
    if (filled < arrivingLength) {
      to.onProgress();
    } else {
      keep(null);
      filled = 0;
      to.onFrame(frame);
    }
  }

  private void keep(byte @Nullable [] frame) {
    hold((frame == null ? 0 : frame.length) - (arriving == null ? 0 : arriving.length));
    arriving = frame;
  }

  private void hold(int bytes) {
    if (keptBytes.getAndAdd(bytes) >= 0) {
      connection().holdIncoming(bytes);
    }
  }

  /** Its connection no longer carries it. What has come before is still delivered. */
  void onEnded(String reason) {
    synchronized (this) {
      ended = true;
      frames.clear();
      count(-queuedBytes);
      connection().holdIncoming(-Math.max(0, keptBytes.getAndSet(Long.MIN_VALUE / 2)));
    }
    scope.forget(this);
    owner.execute(() -> {
      Receiver last = receiver;
      receiver = null;
      arriving = null;
      if (last != null) {
        last.onClose(reason);
      }
    });
  }

  /** Carries nothing more, and tells both ends why. Safe on any thread. */
  void fail(String reason) {
    failed = true;
    carrier.execute(() -> connection().end(this, reason));
  }

  void giveUpUnlessOpen() {
    if (!open) {
      fail("no answer in time");
    }
  }

  @Override
  public synchronized long queuedBytes() {
    seenQueued |= queuedBytes > 0;
    return queuedBytes;
  }

  @Override
  public Loop.@Nullable Timer afterSharedSilence(Duration silence, Runnable task) {
    if (!open) {
      return null;
    }
    var cancelled = new AtomicBoolean();
    Runnable unlessCancelled =
        () -> {
          if (!cancelled.get()) {
            task.run();
          }
        };
    Loop.Timer watch = connection().silence.add(silence, () -> owner.execute(unlessCancelled));
    return () -> {
      cancelled.set(true);
      watch.cancel();
    };
  }

  @Override
  public long sendDelayNanos() {
    return open ? connection().sendDelayNanos() : 0;
  }

  @Override
  public boolean peerMayBe(Role role) {
    return open && connection().socket().peerMayBe(role);
  }

  @Override
  public boolean peerMayBeNamed(String name) {
    return open && connection().socket().peerMayBeNamed(name);
  }

  @Override
  public boolean isGuest() {
    return guest;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    receiver = null;
    if (open && !frames.isEmpty()) {
      connection().flushSoon();
      carrier.schedule(LINGER, () -> fail("closed by the peer"));
    } else {
      fail("closed by the peer");
    }
  }
}
