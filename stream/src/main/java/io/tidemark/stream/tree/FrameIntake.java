package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Role;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.log.BatchLog;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.Window;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes parents' frames into the node's log, if they belong to the history that it follows. */
final class FrameIntake {
  /** How far a tick must postdate the head to count as proof against it. */
  private static final long MARGIN_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final Live live;
  private final BatchLog log;
  private final Lineage lineage;
  private final Role role;

  /** The head had been saved by this time. */
  private long headNanos;

  /** Whether the catalog lists the head's epoch. A subscriber's disk may have the batches first. */
  private boolean catalogCoversHead;

  FrameIntake(Clock clock, Live live, BatchLog log, Lineage lineage, Role role) {
    this.clock = clock;
    this.live = live;
    this.log = log;
    this.lineage = lineage;
    this.role = role;
    this.catalogCoversHead = role == Role.RELAY;
    this.headNanos = clock.nanos();
  }

  /**
   * Takes a frame, or returns false if it is of another history. The first copy of a batch counts,
   * whichever parent it is from. Ticks count from the primary alone: each would cost a relay a
   * frame to every child.
   */
  boolean take(Parent parent, Down.Frame frame, boolean primary) {
    Window window = live.window();
    // First of all: those up to this very head have not been checked.
    List<Batch> fresh = Batches.after(frame.batches(), window.head());
    if (isForeign(parent, frame, fresh)) {
      lineage.onForeign(parent);
      return false;
    }
    lineage.onCatalog(parent.catalog());
    if (!fresh.isEmpty()) {
      if (role == Role.RELAY) {
        // It passes them on as they are stored, and must seal the same bytes as every other relay.
        fresh = fresh.stream().map(Batch::repacked).toList();
      }
      append(fresh);
    }
    boolean news = !fresh.isEmpty();
    if (primary) {
      lineage.onPrimary(parent);
      news |= takeTick(parent.tick());
      news |= takeDigests(frame.digests());
    }
    if (news) {
      live.changed();
    }
    return true;
  }

  /**
   * Takes batches that a parent has vouched for, and the tick that it had then. Returns false if
   * they are of another history.
   */
  boolean takeVouched(Parent parent, List<Batch> batches, @Nullable Tick tick) {
    List<Batch> fresh = Batches.after(batches, live.head());
    if (fresh.isEmpty()) {
      return true;
    }
    if (!followsHead(fresh.getFirst())) {
      lineage.onForeign(parent);
      return false;
    }
    append(fresh);
    takeTick(tick);
    live.changed();
    return true;
  }

  private void append(List<Batch> fresh) {
    for (Batch batch : fresh) {
      live.window().append(batch);
    }
    log.add(fresh);
    headMoved();
  }

  private boolean followsHead(Batch next) {
    return next.after() == live.head() && next.chainBefore() == live.window().chain();
  }

  /** When the head last moved. */
  long headNanos() {
    return headNanos;
  }

  private void headMoved() {
    headNanos = clock.nanos();
    catalogCoversHead = true;
  }

  /** One of another history is ignored, and the frame that follows it is refused. */
  void jump(Parent parent, Down.Jump jump) {
    if (hasForked(parent.catalog(), jump.position())) {
      return;
    }
    lineage.onCatalog(parent.catalog());
    Window window = live.window();
    long left = window.head();
    long chain = window.chain();
    if (jump.position() > left) {
      window.jump(jump.position(), jump.chain());
      headMoved();
      lineage.checkSeam(left, chain);
      live.changed();
    }
  }

  /** Returns whether it is news. */
  private boolean takeTick(@Nullable Tick tick) {
    Window window = live.window();
    if (tick == null || tick.position() > window.head()) {
      return false;
    }
    Decoder.require(
        !window.contradicts(tick.position(), tick.chain()), "a tick that is not of its log");
    Decoder.require(lineage.hasCatalogOf(tick), "a tick before its catalog");
    return live.tick(tick);
  }

  private boolean takeDigests(List<StateDigest> digests) {
    boolean news = false;
    for (StateDigest digest : digests) {
      news |= live.agreed(digest);
    }
    return news;
  }

  private boolean hasForked(Catalog theirs, long theirHead) {
    // Where the parent's log reaches this node's head, the chain will tell what the catalog cannot.
    boolean byHead = catalogCoversHead || theirHead < live.head();
    return lineage.hasForked(theirs, theirHead, byHead ? live.head() : 0);
  }

  private boolean isForeign(Parent parent, Down.Frame frame, List<Batch> fresh) {
    Window window = live.window();
    if (hasForked(parent.catalog(), frame.head())
        || lineage.isDisprovedBy(parent.catalog(), parent.tickNanos() - MARGIN_NANOS)
        || window.contradicts(frame.head(), frame.chain())) {
      return true;
    }
    if (!fresh.isEmpty()) {
      Batch next = fresh.getFirst();
      Decoder.require(next.after() <= window.head(), "batches past a gap");
      return !followsHead(next);
    }
    // A tick says that nothing past it was saved by then. If this node had more, the log went back.
    // That shows what no epoch does: origins that came back with their memory, or a disk of 0.3.0.
    Tick tick = parent.tick();
    return tick != null
        && tick.position() < window.head()
        && tick.atNanos() > headNanos + MARGIN_NANOS;
  }
}
