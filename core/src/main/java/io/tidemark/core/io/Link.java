package io.tidemark.core.io;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One connection: whole, checksummed frames, in order, until it closes. A frozen or cut-off peer
 * just goes quiet, so protocols need deadlines of their own.
 */
public interface Link {
  /** The reason for a close that the other end made in good order. */
  String CLOSED_BY_PEER = "closed by the peer";

  /** What a link tells its owner. */
  interface Receiver {
    /** Throwing {@link MalformedException} closes the link. */
    void onFrame(byte[] frame);

    /** More of a frame has come, and not yet all. */
    default void onProgress() {}

    /** Everything sent so far has left the queue. */
    default void onDrained() {}

    /** Called once, unless the owner closed the link itself. */
    void onClose(String reason);
  }

  /** Queues a frame, which may be shared between links and must not change. Ignored once closed. */
  void send(byte[] frame);

  /** Bytes sent but not yet taken by the operating system. Senders bound this. */
  long queuedBytes();

  /**
   * For how long the oldest bytes that have not reached the peer's machine have waited, beyond what
   * the distance takes. It is exact only to the time since it was last asked.
   */
  default long sendDelayNanos() {
    return 0;
  }

  /**
   * Runs the task on the owner's loop once nothing has come for so long, for this link or any other
   * on its connection. Does nothing, and returns null, if the link has a connection of its own.
   */
  default Loop.@Nullable Timer afterSharedSilence(Duration silence, Runnable task) {
    return null;
  }

  /** Whether the peer's credentials let it act in this role. Always true without TLS. */
  boolean peerMayBe(Role role);

  /** Whether the peer's credentials are tied to this name, or to none. Always true without TLS. */
  boolean peerMayBeNamed(String name);

  /** Whether the peer's credentials fit both the node's role and its name. */
  default boolean peerMayBe(Node node) {
    return peerMayBe(node.role()) && peerMayBeNamed(node.name());
  }

  /**
   * Whether the two ends were of different clusters when the link opened, or only one was of any.
   * The stream and Raft planes alone take guests, and only to say which log they hold.
   */
  default boolean isGuest() {
    return false;
  }

  /** Whether the peer's credentials let it have this table. Always true without TLS. */
  default boolean peerMayHold(TableName table) {
    return true;
  }

  /** The largest frame that the peer may send. */
  default int frameLimit() {
    return Integer.MAX_VALUE;
  }

  /** States the memory that the owner holds for the peer. A link that holds too much is closed. */
  default void holding(long bytes) {}

  /**
   * From now on the link need carry nothing either way, nor call back. It stays open until it is
   * closed or this process dies, which the peer then sees as soon as can be.
   */
  default void becomeTripwire() {}

  /** Closes after a brief try at sending what is queued. No callback follows. */
  void close();
}
