package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.Limits;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Link;
import io.tidemark.stream.Report;
import io.tidemark.stream.log.Codebook;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parent's connection to one child: its cursor in the window, and what it may say. */
final class Child implements Link.Receiver {
  private static final int MAX_SUBSCRIBER_BYTES = 16 << 10;
  private static final int MAX_RELAY_BYTES = 16 << 20;

  private final Clock clock;
  private final Link link;
  private final Children owner;

  @Nullable Node node;

  /** What it is sent of each batch. */
  Selection selection = Selection.WHOLE;

  /** Null while this node is its standby, or it waits for room. */
  @Nullable Lane lane;

  @Nullable Catalog sentCatalog;
  Codebook sentBook = Codebook.NONE;
  @Nullable Tick sentTick;
  List<StateDigest> sentDigests = List.of();
  boolean primary;

  /** Whether it is a relay that ranks above this one: see {@link Candidates}. */
  boolean outOfOrder;

  /** A relay's own least time between frames. */
  int ownMillis;

  /** The shorter time that it has asked for; 0 if none. */
  int askedMillis;

  /** It has, or has been sent, everything through this position. */
  long cursor;

  /**
   * The fragments that it has been sent since its last frame, as a position and a count of bytes.
   */
  long fragmentedAfter;

  int fragmentedBytes;

  /** Whether the last round took it to the head, so that it shares its next frame with others. */
  boolean inStep;

  /** Whether it will be served again once a worker has cut its next batch. */
  boolean awaitsCut;

  long sentBytes;
  long heardNanos;

  /** When it last joined an origin's line. */
  long linedNanos = Live.NEVER;

  /** When it last showed that it keeps current while in line. */
  long standInNanos = Live.NEVER;

  /** Where its last voucher ended, until it asks again; otherwise 0. */
  long vouchedThrough;

  int standInsFailed;

  /** Whether it was taken from the line because no stand-in kept it current. */
  boolean lacksStandIn;

  /** {@link io.tidemark.stream.ReportListener#basesMissed}, when it last began afresh. */
  private long basesMissed;

  private boolean skipped;
  private boolean closed;

  Child(Clock clock, Link link, Children owner) {
    this.clock = clock;
    this.link = link;
    this.owner = owner;
    this.heardNanos = clock.nanos();
  }

  /** Whether it can take more now. If not, it is served again when it has caught up on reading. */
  boolean hasRoom() {
    skipped = link.queuedBytes() > owner.roomBytes(inStep);
    return !skipped;
  }

  long sendDelayNanos() {
    return link.sendDelayNanos();
  }

  void send(List<byte[]> wire) {
    for (int i = 0; i < wire.size(); i++) {
      link.send(wire.get(i));
      sentBytes += wire.get(i).length;
      owner.onSent(wire.get(i).length);
    }
  }

  void refuse(String reason, Duration retryAfter) {
    link.send(new Down.Refusal(reason, (int) retryAfter.toMillis()).toBytes());
    onClose(reason);
  }

  @Override
  public void onFrame(byte[] frame) {
    if (closed) {
      return;
    }
    heardNanos = clock.nanos();
    try {
      Decoder.require(
          frame.length <= (isRelay() ? MAX_RELAY_BYTES : MAX_SUBSCRIBER_BYTES),
          "an oversized message");
      Up message = Up.fromBytes(frame);
      if (message != null) {
        handle(message);
      }
    } catch (MalformedException e) {
      refuse(String.valueOf(e.getMessage()), Duration.ofSeconds(5));
    }
  }

  @Override
  public void onDrained() {
    if (skipped && !closed) {
      owner.serveNow(this);
    }
  }

  @Override
  public void onClose(String reason) {
    if (!closed) {
      closed = true;
      link.close();
      owner.remove(this);
    }
  }

  /** Whether it is one of many, for which an origin may have no room. */
  boolean needsAdmission() {
    return node == null || node.role() == Role.SUBSCRIBER;
  }

  boolean isRelay() {
    return node != null && node.role() == Role.RELAY;
  }

  private void handle(Up message) {
    Decoder.require(
        message instanceof Up.Ping || (node == null) == (message instanceof Up.Hello),
        "a message out of turn");
    // A guest hears which log this is, and how fresh, so that it can decide to follow it.
    Decoder.require(
        !link.isGuest() || message instanceof Up.Hello || message instanceof Up.Ping,
        "it belongs to another cluster");
    switch (message) {
      case Up.Hello hello -> {
        Decoder.require(
            link.peerMayBe(hello.node()),
            "its credentials are not those of a " + hello.node().role().word() + " of that name");
        ownMillis = hello.intervalMillis();
        selection = hello.selection();
        basesMissed = owner.reports().basesMissed();
        owner.greet(this, hello);
      }
      case Up.Ping ping -> {
        if (link.queuedBytes() < 2L * Limits.BATCH_BYTES) {
          link.send(new Down.Pong(ping.childNanos(), heardNanos).toBytes());
        }
        if (node != null && lane == null) {
          owner.serveNow(this);
        }
      }
      case Up.Follow follow -> {
        // What was sent before a spell as standby still arrives, in order, so it is not sent again.
        cursor = Math.max(cursor, follow.after());
        // A child takes ticks and digests from its primary alone.
        sentTick = null;
        sentDigests = List.of();
        owner.follow(this, follow.primary());
      }
      case Up.Standby _ -> owner.standBy(this);
      case Up.Ask ask -> {
        cursor = Math.max(cursor, ask.after());
        owner.onAsk(this);
      }
      case Up.Pace pace -> {
        askedMillis = pace.intervalMillis();
        owner.onPace(this);
      }
      case Up.Vouch asked -> owner.onVouch(this, asked);
      case Up.Reports up -> {
        for (Report report : up.reports()) {
          Decoder.require(
              isRelay() ? report.node().role() != Role.ORIGIN : report.node().equals(node),
              "a report for another node");
        }
        owner.reports().onReports(up.reports());
      }
      case Up.Heartbeats up -> {
        Decoder.require(isRelay(), "heartbeats from a node that is no relay");
        owner.reports().onHeartbeats(up.beats());
        long missed = owner.reports().basesMissed();
        if (missed != basesMissed) {
          basesMissed = missed;
          link.send(new Down.ReportWhole().toBytes());
        }
      }
    }
  }
}
