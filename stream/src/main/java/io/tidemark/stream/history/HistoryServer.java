package io.tidemark.stream.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import io.tidemark.core.Pace;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Excerpts;
import io.tidemark.stream.log.Fragment;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers children's requests for old log and shard digests. Large answers are paced within a
 * budget that leaves the link to the live stream, and past it a child is told when to come back.
 * Small ones go at once: they close the gap that a failover left, so they are as urgent as live
 * frames. No answer is larger than a child's share of the memory: a batch that is goes in
 * fragments, each cut once the last has left. Another origin paces itself: see {@link ReadAhead}.
 */
public final class HistoryServer {
  private static final long SMALL_CHANGES = 4096;
  private static final int SMALL_BYTES = 64 << 10;

  /** Small enough to cross a crowded link before the child gives up and asks another parent too. */
  private static final int ANSWER_BYTES = 192 << 10;

  /** What one answer to each child may take together, while none gets less than the least. */
  private static final int ALL_ANSWERS_BYTES = 16 << 20;

  private static final int MIN_ANSWER_BYTES = 8 << 10;

  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  /** Answers to about eight children are waiting their turn. */
  private static final long CROWDED_NANOS = Duration.ofMillis(50).toNanos();

  private static final int MAX_READS_AT_ONCE = 16;
  private static final int MAX_OPEN_PER_LINK = 256;
  private static final long MAX_QUEUED_BYTES = 4 << 20;
  private static final int MAX_REQUEST_BYTES = 4096;
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(60);
  private static final long NO_FLOW = -1;
  private static final HistoryResponse.Busy BUSY = new HistoryResponse.Busy(400);

  /** Another origin asks for much at once, and its whole copy waits for the piece that is late. */
  private static final HistoryResponse.Busy BRIEFLY_BUSY = new HistoryResponse.Busy(20);

  private final Env env;
  private final Live live;
  private final History history;
  private final @Nullable Sealer sealer;
  private final LongFunction<CompletableFuture<ShardDigests>> digests;
  private final Pace budget;
  private final Excerpts excerpts;
  private final Set<Client> clients = new LinkedHashSet<>();

  /**
   * For reading a large batch again, for its next fragment. When children want more of them than
   * the cache holds, this lets each stay there for a while.
   */
  private final Pace rereads;

  private @Nullable SpareLink spare;
  private boolean rereading;
  private int readsAtOnce;
  private boolean closed;

  /** Only a relay has a sealer. */
  public HistoryServer(
      Env env,
      Live live,
      History history,
      @Nullable Sealer sealer,
      LongFunction<CompletableFuture<ShardDigests>> digests,
      StreamSettings settings) {
    this.env = env;
    this.live = live;
    this.history = history;
    this.sealer = sealer;
    this.digests = digests;
    this.excerpts = new Excerpts(env, () -> settings.windowBytes(history.role()));
    this.budget = settings.catchUp().get();
    this.rereads = new Pace(Math.ceilDiv(settings.historyBytesPerSecond(), 2), Duration.ZERO);
  }

  /** Has subscribers' answers take turns, whenever this link is scarce. */
  public void keepWithin(SpareLink link) {
    spare = link;
  }

  private Optional<SpareLink> scarceFor(Role asker) {
    return Optional.ofNullable(spare).filter(link -> asker == Role.SUBSCRIBER && link.isScarce());
  }

  public void listen() {
    env.network().listen(Plane.HISTORY, Client::new);
  }

  public void close() {
    closed = true;
    List.copyOf(clients).forEach(client -> client.onClose("closed"));
  }

  private CompletableFuture<? extends HistoryResponse.Answer> answer(HistoryRequest request) {
    Catalog catalog = live.catalog();
    boolean peer = request.role() == Role.ORIGIN;
    boolean known = catalog != null && request.logId() != null;
    if (closed
        || (known ? !Objects.requireNonNull(catalog).logId().equals(request.logId()) : !peer)) {
      return completedFuture(new HistoryResponse.Unavailable("it does not follow that log"));
    }
    return switch (request.question()) {
      case HistoryRequest.Stop _ -> throw new IllegalArgumentException("a stop has no answer");
      case HistoryRequest.Unknown _ ->
          completedFuture(
              new HistoryResponse.Unavailable("only a later release knows that question"));
      case HistoryRequest.Digests asked ->
          isSpent()
              ? completedFuture(BUSY)
              : digests.apply(asked.version()).thenApply(HistoryResponse.Digests::new);
      case HistoryRequest.Log asked -> {
        CompletableFuture<ChunkId> sealed = seal(asked, request.selection());
        yield sealed == null
            ? read(asked, request.selection(), peer)
            : sealed
                .<HistoryResponse.Answer>thenApply(HistoryResponse.Sealed::new)
                .exceptionallyCompose(_ -> read(asked, request.selection(), peer));
      }
    };
  }

  private @Nullable CompletableFuture<ChunkId> seal(HistoryRequest.Log asked, Selection wanted) {
    if (sealer == null || !asked.takesSealed()) {
      return null;
    }
    CompletableFuture<ChunkId> whole = sealer.seal(asked.after(), asked.through(), wanted);
    return whole != null || !isLarge(asked)
        ? whole
        : sealer.sealPart(asked.after(), asked.through(), wanted, backlogNanos() > CROWDED_NANOS);
  }

  private static boolean isLarge(HistoryRequest.Log asked) {
    return asked.through() - asked.after() > SMALL_CHANGES;
  }

  private CompletableFuture<HistoryResponse.Answer> read(
      HistoryRequest.Log asked, Selection wanted, boolean peer) {
    if (!peer && asked.after() >= live.head()) {
      return completedFuture(
          new HistoryResponse.Unavailable("it is itself at position " + live.head()));
    }
    if (history.role() == Role.SUBSCRIBER) {
      live.window().lend();
    }
    boolean resumed = asked.offset() > 0;
    if (!peer && (resumed || isLarge(asked)) && isSpent()) {
      return completedFuture(BUSY);
    }
    long through = peer ? asked.through() : Math.min(asked.through(), live.head());
    List<Batch> recent = history.readMemory(asked.after(), through);
    if (!recent.isEmpty()) {
      return select(recent, wanted).thenApply(selected -> cut(selected, asked, peer));
    }
    if (readsAtOnce >= MAX_READS_AT_ONCE
        || (resumed && (rereading || rereads.waitNanos(env.clock().nanos()) > 0))) {
      return completedFuture(peer && !resumed ? BRIEFLY_BUSY : BUSY);
    }
    readsAtOnce++;
    rereading |= resumed;
    // Origins ask each other, so an origin's question must go no further.
    // Nor may one to a stand-in, which is there to spare its origin.
    return (peer
            ? history.readHeldOnce(asked.after(), through)
            : history.role() == Role.SUBSCRIBER
                ? history.readHeld(asked.after(), through)
                : history.read(asked.after(), through))
        .whenComplete((batches, failure) -> {
          if (resumed) {
            rereading = false;
            rereads.spend(failure == null ? Batches.weight(batches) : 0, env.clock().nanos());
          }
        })
        .thenCompose(batches -> select(batches, wanted))
        .whenComplete((_, _) -> readsAtOnce--)
        .thenApply(
            batches -> batches.isEmpty() ? lack(asked.after(), peer) : cut(batches, asked, peer));
  }

  /** Exactly what is wanted of the first few. It fails if the first lacks some of that. */
  private CompletableFuture<List<Batch>> select(List<Batch> batches, Selection wanted) {
    if (batches.isEmpty() || (wanted.isWhole() && live.selection().isWhole())) {
      return completedFuture(batches);
    }
    Batch first = batches.getFirst();
    if (first.after() < live.window().after() && !Excerpts.isLarge(first)) {
      return excerpts.ofOld(batches, wanted, maxAnswerBytes());
    }
    List<Batch> few = Batches.take(batches, Long.MAX_VALUE, Excerpts.ON_LOOP_BYTES);
    return excerpts
        .of(first, wanted)
        .thenApply(cut ->
            Excerpts.isLarge(first)
                ? List.of(cut)
                : excerpts.ofRecent(few, wanted, maxAnswerBytes()));
  }

  private int maxAnswerBytes() {
    return Math.clamp(
        ALL_ANSWERS_BYTES / (clients.size() + 1),
        MIN_ANSWER_BYTES,
        isSpent() || (spare != null && spare.isScarce()) ? SMALL_BYTES : ANSWER_BYTES);
  }

  /** As much as one answer may hold. */
  private HistoryResponse.Answer cut(List<Batch> batches, HistoryRequest.Log asked, boolean peer) {
    int maxBytes = peer ? Batches.READ_BYTES : maxAnswerBytes();
    Batch first = batches.getFirst();
    int length = first.packed().length;
    if (length > maxBytes) {
      return new HistoryResponse.Fragmented(
          Fragment.of(first, asked.offset() < length ? asked.offset() : 0, maxBytes));
    }
    List<Batch> taken = Batches.take(batches, asked.through(), maxBytes);
    boolean comesAnyway = asked.adjoins() && first.after() < asked.after() && taken.size() > 1;
    return new HistoryResponse.Log(comesAnyway ? taken.subList(1, taken.size()) : taken);
  }

  /** Another origin is told why, as it waits for that log before it serves. */
  private HistoryResponse.Answer lack(long after, boolean peer) {
    if (peer && after < live.logAfter()) {
      return new HistoryResponse.Dropped(live.logAfter());
    }
    long gapEnd = peer ? history.sureGapEnd(after) : after;
    return gapEnd > after
        ? new HistoryResponse.Missing(gapEnd)
        : new HistoryResponse.Unavailable("it lacks the log after position " + after);
  }

  private boolean isSpent() {
    return backlogNanos() > MAX_WAIT_NANOS;
  }

  private long backlogNanos() {
    return budget.waitNanos(env.clock().nanos());
  }

  /** Charges an answer to the budget, and returns how long it must wait. */
  private Duration charge(int bytes) {
    long now = env.clock().nanos();
    long waitNanos = budget.waitNanos(now);
    budget.spend(bytes, now);
    return Duration.ofNanos(bytes <= SMALL_BYTES + 64 ? 0 : waitNanos);
  }

  private final class Client implements Link.Receiver {
    final Link link;
    int open;
    boolean active;
    long queuedBefore;
    long flowId = NO_FLOW;

    /** What the flow answers once its last fragment has left. */
    @Nullable HistoryRequest flowNext;

    Client(Link link) {
      this.link = link;
      clients.add(this);
      env.loop().schedule(IDLE_LIMIT, this::closeIfIdle);
    }

    @Override
    public void onFrame(byte[] frame) {
      Decoder.require(frame.length <= MAX_REQUEST_BYTES, "oversized request");
      HistoryRequest request = HistoryRequest.fromBytes(frame);
      Decoder.require(link.peerMayBe(request.role()), "its credentials are for another role");
      Decoder.require(
          link.queuedBytes() < 2 * MAX_QUEUED_BYTES + (long) MAX_OPEN_PER_LINK * ANSWER_BYTES,
          "it does not read its answers");
      if (request.question() instanceof HistoryRequest.Stop) {
        flowId = flowId == request.id() ? NO_FLOW : flowId;
        return;
      }
      if (request.question() instanceof HistoryRequest.Log asked && asked.flows()) {
        flowId = request.id();
      }
      serve(request);
    }

    @Override
    public void onDrained() {
      HistoryRequest next = flowNext;
      if (next != null) {
        flowNext = null;
        // Small fragments too wait for the budget, as nothing else holds a flow back.
        env.loop()
            .schedule(
                Duration.ofNanos(Math.min(backlogNanos(), MAX_WAIT_NANOS)),
                () -> {
                  if (next.id() == flowId) {
                    serve(next);
                  }
                });
      }
    }

    private void serve(HistoryRequest request) {
      active = true;
      if (open >= MAX_OPEN_PER_LINK
          || link.queuedBytes() > MAX_QUEUED_BYTES
          || scarceFor(request.role()).filter(SpareLink::isCrowded).isPresent()) {
        link.send(
            new HistoryResponse(request.id(), request.role() == Role.ORIGIN ? BRIEFLY_BUSY : BUSY)
                .toBytes());
        return;
      }
      open++;
      answer(request)
          .whenComplete((answer, failure) -> {
            byte[] bytes =
                new HistoryResponse(
                        request.id(),
                        failure == null
                            ? answer
                            : new HistoryResponse.Unavailable(Failures.describe(failure)))
                    .toBytes();
            HistoryRequest.Log next =
                failure == null && request.question() instanceof HistoryRequest.Log asked
                    ? asked.following(answer)
                    : null;
            Runnable send = () -> send(request, bytes, next);
            env.loop()
                .schedule(
                    request.role() == Role.ORIGIN ? Duration.ZERO : charge(bytes.length),
                    () ->
                        scarceFor(request.role())
                            // A short answer is the end of a gap, which someone waits for.
                            .filter(_ -> bytes.length > maxAnswerBytes() / 2)
                            .ifPresentOrElse(room -> room.whenFree(bytes.length, send), send));
          });
    }

    private void send(HistoryRequest request, byte[] answer, HistoryRequest.@Nullable Log next) {
      open--;
      if (next != null && request.id() == flowId) {
        flowNext =
            new HistoryRequest(flowId, request.role(), request.logId(), request.selection(), next);
      }
      link.send(answer);
      if (link.queuedBytes() == 0) {
        onDrained();
      }
    }

    @Override
    public void onClose(String reason) {
      flowId = NO_FLOW;
      link.close();
      clients.remove(this);
    }

    void closeIfIdle() {
      // An answer that is still leaving counts, however slow the link.
      if (active || link.queuedBytes() != queuedBefore) {
        active = false;
        queuedBefore = link.queuedBytes();
        env.loop().schedule(IDLE_LIMIT, this::closeIfIdle);
      } else {
        onClose("idle");
      }
    }
  }
}
