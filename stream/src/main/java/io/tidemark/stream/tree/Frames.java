package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a parent sends. Within one round, children at the same position share one encoded
 * frame.
 */
final class Frames {
  private static final int FRAME_BYTES = 60 << 10;

  /**
   * A child further behind jumps to the head, and fetches the rest as history, behind live traffic.
   */
  private static final long CATCH_UP_BYTES = 2 << 20;

  /** Stands in for the cursor of a child that is sent no batches. */
  private static final long HEAD_ONLY = Long.MAX_VALUE;

  /** The frame for children at one position, and the position that it takes them to. */
  private record Encoded(List<byte[]> wire, long cursor) {}

  private final Clock clock;
  private final Live live;
  private final BooleanSupplier rooted;
  private final BooleanSupplier draining;
  private final Map<Long, Encoded> byCursor = new HashMap<>();
  private @Nullable Catalog encodedCatalog;
  private List<byte[]> catalogWire = List.of();

  Frames(Clock clock, Live live, BooleanSupplier rooted, BooleanSupplier draining) {
    this.clock = clock;
    this.live = live;
    this.rooted = rooted;
    this.draining = draining;
  }

  /** Tells the child where this node stands. */
  void sendHead(Child child) {
    child.send(frame(HEAD_ONLY).wire());
  }

  /** Sends a child that follows this node all that is new to it, or as much as it has room for. */
  void sendNews(Child child) {
    Window window = live.window();
    sendCatalog(child);
    if (!byCursor.containsKey(child.cursor) && window.isFarBehind(child.cursor, CATCH_UP_BYTES)) {
      child.cursor = window.head();
      child.send(new Down.Jump(window.head(), window.chain()).toWire());
    }
    sendBatches(child);
  }

  void sendBatches(Child child) {
    do {
      Encoded frame = frame(child.cursor);
      child.send(frame.wire());
      child.cursor = frame.cursor();
    } while (child.cursor < live.head() && child.hasRoom());
  }

  /** Compares by identity, as it runs for every child and frame, and a catalog is large. */
  @SuppressWarnings("ReferenceEquality")
  void sendCatalog(Child child) {
    Catalog catalog = live.catalog();
    if (catalog == null || child.sentCatalog == catalog) {
      return;
    }
    if (encodedCatalog != catalog) {
      encodedCatalog = catalog;
      catalogWire = new Down.NewCatalog(catalog).toWire();
    }
    child.sentCatalog = catalog;
    child.send(catalogWire);
  }

  /** Forgets the frames made so far, before the head can move. */
  void endRound() {
    byCursor.clear();
  }

  private Encoded frame(long cursor) {
    return byCursor.computeIfAbsent(cursor, this::encode);
  }

  private Encoded encode(long cursor) {
    Window window = live.window();
    List<Batch> batches = window.read(cursor, Long.MAX_VALUE, FRAME_BYTES);
    var frame =
        new Down.Frame(
            clock.nanos(),
            rooted.getAsBoolean(),
            draining.getAsBoolean(),
            window.head(),
            window.chain(),
            live.newestTick(),
            cursor == HEAD_ONLY ? List.of() : live.lastDigests(),
            batches);
    return new Encoded(frame.toWire(), batches.isEmpty() ? cursor : batches.getLast().through());
  }
}
