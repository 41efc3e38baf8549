package io.tidemark.core.io;

import io.tidemark.core.TableName;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One connection that carries the links of many tables. They take turns, a piece of a frame each,
 * so that none waits for another's large frame. Each has a window of its own, so that a table whose
 * loop is slow to read stops only its own sender. For its plane's loop, except {@link #flushSoon}.
 *
 * <p>A frame is a list of messages, each about one link. Nothing is sent on a link until both ends
 * have checked the other's grant of its table, and its log.
 */
final class SharedConnection implements Link.Receiver {
  private static final int PIECE_BYTES = 16 << 10;
  private static final int FRAME_BYTES = 48 << 10;
  private static final int MAX_LINKS = 2 * TableName.MAX_TABLES;
  private static final Duration OPEN_WITHIN = Duration.ofSeconds(15);
  private static final long UNRESPONSIVE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long DELAY_VALID_NANOS = Duration.ofMillis(8).toNanos();

  // The fields of a message.
  private static final int LINK = 1;
  private static final int OPEN = 2;
  private static final int ACCEPT = 3;
  private static final int LOG_ID = 4;
  private static final int FRAME_LENGTH = 5;
  private static final int PIECE = 6;
  private static final int CREDIT = 7;
  private static final int CLOSE = 8;

  final SilenceWatch silence;

  private final Env env;
  private final Plane plane;
  private final Map<TableName, TableScope> tables;
  private final Link socket;

  /**
   * Null at the end that was called. Only the other opens links, and it hangs up after the last.
   */
  private final @Nullable Consumer<SharedConnection> onEnd;

  private final Map<Long, TableLink> links = new LinkedHashMap<>();

  /** The links that may have something to send, each once. Any thread adds to it. */
  private final Queue<TableLink> ready = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final AtomicLong heldBytes = new AtomicLong();
  private volatile long delayNanos;
  private volatile long measureAtNanos = Long.MIN_VALUE;
  private Encoder pending = new Encoder();
  private long lastId;
  private @Nullable Long unansweredSinceNanos;
  private boolean ended;

  SharedConnection(
      Env env,
      Plane plane,
      Map<TableName, TableScope> tables,
      Function<Link.Receiver, Link> socket,
      @Nullable Consumer<SharedConnection> onEnd) {
    this.env = env;
    this.plane = plane.carried();
    this.tables = tables;
    this.onEnd = onEnd;
    this.silence = new SilenceWatch(env);
    this.socket = socket.apply(this);
  }

  /** Other tables' links may keep a dead connection open, and new ones must not join them there. */
  boolean isUnresponsive() {
    return unansweredSinceNanos != null
        && env.clock().nanos() - unansweredSinceNanos > UNRESPONSIVE_NANOS;
  }

  boolean carries(TableName table) {
    return links.values().stream().anyMatch(link -> link.table().equals(table));
  }

  void open(TableLink link) {
    long id = ++lastId;
    links.put(id, link);
    if (!link.attach(this, id)) {
      end(link, "the table has changed since the link was asked for");
      return;
    }
    if (unansweredSinceNanos == null) {
      unansweredSinceNanos = env.clock().nanos();
    }
    say(id, out -> out.string(OPEN, link.table().value()).uuid(LOG_ID, link.logId()));
    env.loop().schedule(OPEN_WITHIN, link::giveUpUnlessOpen);
  }

  Plane plane() {
    return plane;
  }

  Link socket() {
    return socket;
  }

  /**
   * The socket's, as it was when this was last asked. Every table asks, and one measurement serves
   * them all. Safe on any thread.
   */
  long sendDelayNanos() {
    if (env.clock().nanos() >= measureAtNanos) {
      measureAtNanos = Long.MAX_VALUE;
      env.loop()
          .execute(() -> {
            delayNanos = socket.sendDelayNanos();
            measureAtNanos = env.clock().nanos() + DELAY_VALID_NANOS;
          });
    }
    return delayNanos;
  }

  /** Counts memory that a link holds of what came from the peer. Safe on any thread. */
  void holdIncoming(long bytes) {
    heldBytes.addAndGet(bytes);
  }

  /** The same of what is to go. The stream bounds that itself, and its children share frames. */
  void holdOutgoing(long bytes) {
    if (plane != Plane.STREAM) {
      heldBytes.addAndGet(bytes);
    }
  }

  /** Gives the link a turn at the next flush. Safe on any thread. */
  void enqueue(TableLink link) {
    ready.add(link);
  }

  void flushSoon() {
    if (flushDue.compareAndSet(false, true)) {
      env.loop().execute(this::flush);
    }
  }

  /** Lets the peer send this much more on the link. */
  void credit(TableLink link, int bytes) {
    say(link.id(), out -> out.uint(CREDIT, bytes));
  }

  /** Ends a link at both ends. */
  void end(TableLink link, String reason) {
    if (links.remove(link.id(), link)) {
      refuse(link.id(), reason);
      link.onEnded(reason);
    }
  }

  private void refuse(long id, String reason) {
    say(id, out -> out.optionalString(CLOSE, reason));
  }

  private void say(long id, Consumer<FieldWriter> message) {
    if (!ended) {
      append(id, message);
      flushSoon();
    }
  }

  private void append(long id, Consumer<FieldWriter> message) {
    new FieldWriter(pending).message(1, out -> message.accept(out.uint(LINK, id)));
    if (pending.length() >= FRAME_BYTES) {
      sendPending();
    }
  }

  private void sendPending() {
    if (pending.length() > 0) {
      socket.send(pending.toBytes());
      // A parent has thousands of these, which must not each keep a frame's worth of room.
      pending = new Encoder();
    }
  }

  private void flush() {
    flushDue.set(false);
    for (TableLink next; socket.queuedBytes() < FRAME_BYTES && (next = ready.poll()) != null; ) {
      TableLink.Piece piece = next.take(PIECE_BYTES);
      if (piece != null) {
        append(
            next.id(),
            out ->
                out.uint(FRAME_LENGTH, piece.offset() == 0 ? piece.frame().length : -1, -1)
                    .bytes(PIECE, piece.frame(), piece.offset(), piece.length()));
      }
      if (next.isSpent()) {
        end(next, "closed by the peer");
      }
    }
    sendPending();
    socket.holding(heldBytes.get());
    if (onEnd != null && links.isEmpty() && !ended) {
      socket.close();
      onClose("closed");
    }
  }

  @Override
  public void onDrained() {
    flush();
  }

  @Override
  public void onFrame(byte[] frame) {
    unansweredSinceNanos = null;
    silence.onHeard();
    FieldReader.of(frame).forEach(1, message -> onMessage(frame, message));
    socket.holding(heldBytes.get());
  }

  private void onMessage(byte[] frame, FieldReader in) {
    long id = in.uint(LINK);
    TableLink link = links.get(id);
    if (in.has(OPEN)) {
      Decoder.require(onEnd == null && link == null, "a link was opened out of turn");
      onOpen(id, TableName.read(in.string(OPEN)), in.optionalUuid(LOG_ID));
    } else if (link == null) {
      return;
    } else if (in.has(CLOSE)) {
      links.remove(id);
      link.onEnded(in.string(CLOSE));
      flushSoon();
    } else if (in.has(ACCEPT)) {
      admit(link, in.optionalUuid(LOG_ID));
    } else if (in.has(CREDIT)) {
      link.onCredit(in.upTo(CREDIT, TableLink.WINDOW_BYTES));
    } else if (in.has(PIECE) || in.has(FRAME_LENGTH)) {
      Decoder piece = in.view(PIECE);
      int length = in.has(FRAME_LENGTH) ? in.upTo(FRAME_LENGTH, socket.frameLimit()) : -1;
      link.onPiece(length, new TableLink.Piece(frame, piece.offset(), piece.remaining()));
    }
  }

  private void onOpen(long id, TableName name, @Nullable UUID theirs) {
    TableScope table = tables.get(name);
    TableScope.Listener listener = table == null ? null : table.listener(plane);
    if (!socket.peerMayHold(name)) {
      refuse(id, ungranted(name));
    } else if (table == null || listener == null) {
      refuse(id, "refused: the peer does not serve the table " + name);
    } else if (links.size() >= MAX_LINKS) {
      refuse(id, "refused: too many links on one connection");
    } else {
      var link = new TableLink(table, listener.loop(), env.loop());
      links.put(id, link);
      if (!link.attach(this, id)) {
        end(link, "refused: the peer's table has just changed");
      } else if (admit(link, theirs)) {
        say(id, out -> out.bool(ACCEPT, true).uuid(LOG_ID, link.logId()));
        listener.loop().execute(() -> link.receiver(listener.acceptor().apply(link)));
      }
    }
  }

  /** Opens the link if its peer may have the table and is of its log, and otherwise ends it. */
  private boolean admit(TableLink link, @Nullable UUID theirs) {
    boolean guest = !Objects.equals(link.logId(), theirs);
    if (!socket.peerMayHold(link.table())) {
      end(link, ungranted(link.table()));
      return false;
    }
    if (guest && plane != Plane.STREAM) {
      end(link, "refused: the two ends do not hold the same log of the table " + link.table());
      return false;
    }
    link.onOpened(guest);
    return true;
  }

  private static String ungranted(TableName table) {
    return "refused: the credentials of one end do not cover the table " + table;
  }

  @Override
  public void onClose(String reason) {
    ended = true;
    if (onEnd != null) {
      onEnd.accept(this);
    }
    List<TableLink> all = List.copyOf(links.values());
    links.clear();
    all.forEach(link -> link.onEnded(reason));
  }
}
