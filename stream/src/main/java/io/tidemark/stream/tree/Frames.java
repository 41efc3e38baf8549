package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Selection;
import io.tidemark.core.Tick;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.log.Codebook;
import io.tidemark.stream.log.Codebooks;
import io.tidemark.stream.log.Fragment;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a parent sends. Within one round, children that need the same share one encoded
 * frame. What a child has been sent is compared by identity, as that runs for each child and frame.
 */
@SuppressWarnings("ReferenceEquality")
final class Frames {
  /** Short enough to be coded. Or a parent that ran late would send more bytes, and stay late. */
  private static final int FRAME_BYTES = 24 << 10;

  /** A larger batch goes in fragments, each cut from the window when the child has room for it. */
  private static final int WHOLE_BYTES = 32 << 10;

  /**
   * A child further behind jumps to the head, and fetches the rest as history, behind live traffic.
   */
  private static final long CATCH_UP_BYTES = 2 << 20;

  /**
   * A subscriber that lacks more, and is not in step, waits its turn in the {@link CatchUpQueue}.
   */
  private static final long AT_ONCE_BYTES = 64 << 10;

  /** Stands in for the cursor of a child that is sent no batches. */
  private static final long HEAD_ONLY = Long.MAX_VALUE;

  /** What a child is to be sent: the batches after its cursor, and what else is new to it. */
  private record Need(
      long cursor,
      Selection selection,
      boolean tick,
      boolean digests,
      boolean full,
      int intervalMillis,
      Codebook book) {
    // A record's own would walk the selection by method handles, for each child and frame.
    @Override
    public int hashCode() {
      return Long.hashCode(cursor * 31 + selection.groups().bits());
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Need that
          && cursor == that.cursor
          && selection.groups().bits() == that.selection.groups().bits()
          && selection.outline() == that.selection.outline()
          && tick == that.tick
          && digests == that.digests
          && full == that.full
          && intervalMillis == that.intervalMillis
          && book == that.book;
    }
  }

  /** A frame, and the position that it takes a child to. */
  private record Encoded(List<byte[]> wire, long cursor) {}

  private record EncodedCatalog(Catalog catalog, List<byte[]> wire, ChunkId hash) {}

  /** Where a fragment starts. */
  private record Cut(long after, Selection selection, int offset) {}

  private final Clock clock;
  private final Live live;
  private final SelectedWindow selected;
  private final Consumer<Child> onCut;
  private final Codebooks books;
  private final Vouchers vouchers;
  private final Supplier<@Nullable Catalog> offered;
  private final BooleanSupplier rooted;
  private final BooleanSupplier draining;
  private final Predicate<Child> isFullFor;
  private final ToIntFunction<Child> millisWithoutLane;
  private final Map<Need, Encoded> round = new HashMap<>();
  private final Map<Cut, List<byte[]>> roundFragments = new HashMap<>();
  private @Nullable EncodedCatalog lastCatalog;

  /** {@code onCut} is given a child that can go on, as its next batch has been cut. */
  Frames(
      Env env,
      Live live,
      SelectedWindow selected,
      Consumer<Child> onCut,
      Supplier<@Nullable Catalog> offered,
      BooleanSupplier rooted,
      BooleanSupplier draining,
      Predicate<Child> isFullFor,
      ToIntFunction<Child> millisWithoutLane) {
    this.millisWithoutLane = millisWithoutLane;
    this.clock = env.clock();
    this.books = new Codebooks(env, live.window());
    this.selected = selected;
    this.onCut = onCut;
    this.vouchers = new Vouchers(live.window(), selected);
    this.live = live;
    this.offered = offered;
    this.rooted = rooted;
    this.draining = draining;
    this.isFullFor = isFullFor;
  }

  /** Tells the child where this node stands. */
  void sendHead(Child child) {
    sendCatalog(child);
    child.fragmentedBytes = 0;
    child.send(
        frame(
                new Need(
                    HEAD_ONLY,
                    Selection.WHOLE,
                    true,
                    false,
                    isFullFor.test(child),
                    interval(child),
                    Codebook.NONE))
            .wire());
  }

  /** Tells a child that waits for room all that is new, and where it can get the batches. */
  void sendVoucher(Child child, Up.Vouch asked, @Nullable Node standIn, boolean delayed) {
    Window window = live.window();
    sendCatalog(child);
    // Stand-ins may hold far less than this window. The gap costs this link, so it waits for room.
    boolean skips =
        child.cursor < window.after()
            || (asked.maySkip() && isFarBehind(child))
            || (asked.standInsLack() && !delayed && child.cursor < window.head());
    if (skips) {
      jump(child);
    }
    boolean digests = child.sentDigests != live.lastDigests();
    child.sentDigests = live.lastDigests();
    child.send(
        frame(
                new Need(
                    HEAD_ONLY,
                    Selection.WHOLE,
                    true,
                    digests,
                    true,
                    interval(child),
                    Codebook.NONE))
            .wire());
    if (!skips && standIn != null) {
      selected.whenCut(asked.after(), child.selection, () -> vouch(child, asked.after(), standIn));
    }
  }

  private void vouch(Child child, long after, Node standIn) {
    Down.Voucher voucher = vouchers.of(after, child.selection, standIn);
    if (voucher != null) {
      child.vouchedThrough = voucher.through();
      child.send(voucher.toWire(Codebook.NONE));
    }
  }

  private boolean isFarBehind(Child child) {
    return selected.isFarBehind(child.cursor, child.selection, CATCH_UP_BYTES);
  }

  /** About how much the child lacks, if it is below the head. */
  long bytesAfter(Child child) {
    return selected.bytesAfter(child.cursor, child.selection);
  }

  /** Whether it lacks more than this, and what comes next is ready to go in a frame. */
  private boolean lacksFrames(Child child, long bytes) {
    if (child.cursor >= live.head() || bytesAfter(child) <= bytes) {
      return false;
    }
    Batch next = selected.next(child.cursor, child.selection);
    return next != null && !isFragmented(next);
  }

  private void jump(Child child) {
    child.cursor = live.head();
    child.send(new Down.Jump(live.head(), live.window().chain()).toWire(Codebook.NONE));
  }

  /** Whether the child lacks many frames that would be made for it alone. */
  boolean isCatchingUp(Child child) {
    return !child.inStep
        && !child.isRelay()
        && lacksFrames(child, AT_ONCE_BYTES)
        && !isFarBehind(child);
  }

  boolean lacksSeveralFrames(Child child) {
    return lacksFrames(child, FRAME_BYTES);
  }

  void sendOneFrame(Child child) {
    sendFrame(child, Codebook.NONE);
  }

  /** Sends a child that was catching up its next frame. Returns whether it has to wait for more. */
  boolean sendNext(Child child) {
    if (!isCatchingUp(child)) {
      sendNews(child, /* coded= */ false);
      return false;
    }
    sendOneFrame(child);
    return true;
  }

  /**
   * Sends a child that follows this node all that is new to it, or as much as it has room for.
   *
   * @param coded only in a lane's round, whose children share the cost of coding. After a fault,
   *     thousands are served one by one
   */
  void sendNews(Child child, boolean coded) {
    Window window = live.window();
    sendCatalog(child);
    boolean midBatch = fragmentedBytes(child) > 0 && child.cursor >= window.after();
    if (!midBatch && isFarBehind(child)) {
      jump(child);
    }
    sendBatches(child, coded ? sendCodebook(child) : Codebook.NONE);
  }

  void sendBatches(Child child) {
    sendBatches(child, Codebook.NONE);
  }

  private Codebook sendCodebook(Child child) {
    Codebook book = books.next(child.sentBook, child.selection, interval(child));
    if (book != child.sentBook) {
      child.sentBook = book;
      child.send(List.of(new Down.NewCodebook(book).toBytes()));
    }
    return book;
  }

  private void sendBatches(Child child, Codebook book) {
    boolean sent;
    do {
      sent = sendFrame(child, book);
    } while (sent && child.cursor < live.head() && child.hasRoom());
  }

  /**
   * Returns false if the child ran out of room for the fragments that go before the frame, or its
   * next batch is still being cut.
   */
  private boolean sendFrame(Child child, Codebook book) {
    sendCatalog(child);
    Tick tick = live.newestTick();
    List<StateDigest> digests = live.lastDigests();
    Batch next = selected.next(child.cursor, child.selection);
    if (next == null && live.window().next(child.cursor) != null && !awaitCut(child)) {
      return false;
    }
    boolean fragmented = isFragmented(next);
    if (next != null && fragmented && !sendFragments(child, next)) {
      return false;
    }
    Encoded frame =
        frame(
            new Need(
                fragmented ? HEAD_ONLY : child.cursor,
                child.selection,
                child.sentTick != tick,
                child.sentDigests != digests,
                isFullFor.test(child),
                interval(child),
                book));
    child.send(frame.wire());
    child.cursor = next != null && fragmented ? next.through() : frame.cursor();
    child.fragmentedBytes = 0;
    child.sentTick = tick;
    child.sentDigests = digests;
    return next != null;
  }

  /** Returns whether the child may have a frame meanwhile, which would break off its fragments. */
  private boolean awaitCut(Child child) {
    if (!child.awaitsCut) {
      child.awaitsCut = true;
      selected.whenCut(
          child.cursor,
          child.selection,
          () -> {
            child.awaitsCut = false;
            onCut.accept(child);
          });
    }
    return fragmentedBytes(child) == 0;
  }

  private static boolean isFragmented(@Nullable Batch batch) {
    return batch != null && batch.packed().length > WHOLE_BYTES;
  }

  private int interval(Child child) {
    return child.lane != null ? child.lane.intervalMillis() : millisWithoutLane.applyAsInt(child);
  }

  /** Sends as much of the batch as the child has room for. Returns whether that was the rest. */
  private boolean sendFragments(Child child, Batch batch) {
    int length = batch.packed().length;
    int sent = fragmentedBytes(child);
    while (sent < length && child.hasRoom()) {
      int bytes = sent == 0 ? Down.FIRST_PART_BYTES : Down.BACKLOG_PART_BYTES;
      child.send(
          roundFragments.computeIfAbsent(
              new Cut(batch.after(), child.selection, sent),
              cut ->
                  List.of(new Down.Fragmented(Fragment.of(batch, cut.offset(), bytes)).toBytes())));
      sent += bytes;
    }
    child.fragmentedAfter = child.cursor;
    child.fragmentedBytes = sent;
    return sent >= length;
  }

  /** How much the child has been sent of the batch after its cursor. */
  private static int fragmentedBytes(Child child) {
    return child.fragmentedAfter == child.cursor ? child.fragmentedBytes : 0;
  }

  /** A fleet that has lost its relays all calls at once, and its catalogs would fill the link. */
  void sendFirstCatalog(Child child, @Nullable ChunkId held) {
    Catalog catalog = offered.get();
    if (catalog != null && encoded(catalog).hash().equals(held)) {
      child.sentCatalog = catalog;
      child.send(List.of(new Down.SameCatalog().toBytes()));
    }
    sendCatalog(child);
  }

  void sendCatalog(Child child) {
    Catalog catalog = offered.get();
    if (catalog != null && child.sentCatalog != catalog) {
      child.sentCatalog = catalog;
      child.send(encoded(catalog).wire());
    }
  }

  private EncodedCatalog encoded(Catalog catalog) {
    if (lastCatalog == null || lastCatalog.catalog() != catalog) {
      List<byte[]> wire = new Down.NewCatalog(catalog).toWire(Codebook.NONE);
      lastCatalog = new EncodedCatalog(catalog, wire, Up.Hello.hashOf(catalog));
    }
    return lastCatalog;
  }

  /** Forgets the frames made so far, before the head can move. */
  void endRound() {
    round.clear();
    roundFragments.clear();
  }

  private Encoded frame(Need need) {
    Encoded frame = round.get(need);
    if (frame == null) {
      frame = encode(need);
      round.put(need, frame);
    }
    return frame;
  }

  private Encoded encode(Need need) {
    Window window = live.window();
    List<Batch> batches = selected.read(need.cursor(), need.selection(), FRAME_BYTES);
    var frame =
        new Down.Frame(
            clock.nanos(),
            rooted.getAsBoolean(),
            draining.getAsBoolean(),
            need.full(),
            need.intervalMillis(),
            window.head(),
            window.chain(),
            need.tick() ? live.newestTick() : null,
            need.digests() ? live.lastDigests() : List.of(),
            batches);
    return new Encoded(
        frame.toWire(need.book()), batches.isEmpty() ? need.cursor() : batches.getLast().through());
  }
}
