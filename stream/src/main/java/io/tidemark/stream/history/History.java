package io.tidemark.stream.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.LogRoom;
import io.tidemark.core.io.Loop;
import io.tidemark.core.io.Turn;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.Feed;
import io.tidemark.stream.InsideBatchException;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Assembly;
import io.tidemark.stream.log.BatchLog;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Fragment;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.LogRanges;
import io.tidemark.stream.log.NoRoomException;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads any part of the log, from the nearest place that has it. Futures complete on the loop. */
public final class History {
  private static final Logger LOG = LoggerFactory.getLogger(History.class);
  private static final Duration DISK_DEADLINE = Duration.ofSeconds(3);
  private static final Duration SHUN_SEALED = Duration.ofSeconds(30);

  /** A flow keeps its source while a fragment comes this often, and part of one this often. */
  private static final long FRAGMENT_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long FLOW_SILENCE_NANOS = Duration.ofMillis(400).toNanos();

  /** A fetch from upstream that others may wait for. */
  private record Fetch(long through, CompletableFuture<List<Batch>> result) {}

  private final Env env;
  private final Role role;
  private final Live live;
  private final BatchLog log;
  private final Bulk bulk;
  private final Supplier<List<Node>> sources;
  private final Connections connections;
  private final LogRangeCache cache;
  private final Unfinished unfinished;
  private final Turn turn;
  private final long aheadChanges;
  private final Map<Long, CompletableFuture<List<Batch>>> diskReads = new HashMap<>();
  private final TreeMap<Long, Fetch> fetches = new TreeMap<>();
  private final Map<Long, CompletableFuture<ShardDigests>> digestFetches = new HashMap<>();

  /** Counts the logs that were forgotten, so that a late answer about one is not kept. */
  private int era;

  private long sealedFromNanos;

  /** Through where a peer has said that the origins no longer keep the log. */
  private long dropped;

  private @Nullable Node lastToAnswer;

  /** A node of another history, and the position through which it has the same log. */
  private @Nullable Node sharer;

  private long sharedThrough;

  /** The source of the large batch that is being fetched, and when it was asked for a fragment. */
  private @Nullable Node flowSource;

  private long fragmentNanos;

  /** The large batch that is being fetched. Others wait for it, which bounds their memory. */
  private CompletableFuture<?> assembling = completedFuture(null);

  /** Whether that batch has its room on the heap. */
  private boolean completing;

  /** The sources whose fragments made a damaged batch, since one was last sound. */
  private final Set<Node> suspects = new HashSet<>();

  /** The sources are those to ask for what this node lacks, best first. */
  public History(
      Env env,
      Role role,
      Live live,
      BatchLog log,
      Bulk bulk,
      Supplier<List<Node>> sources,
      StreamSettings settings) {
    this.env = env;
    this.role = role;
    this.live = live;
    this.log = log;
    this.bulk = bulk;
    this.sources = sources;
    this.connections = new Connections(env, role, live.selection());
    this.cache =
        new LogRangeCache(env.loop(), () -> settings.windowBytes(role), settings.heapShareBytes());
    this.turn = new Turn(env, Turn.Work.FETCH_LARGE_BATCH, () -> {});
    this.unfinished = new Unfinished(env, live.selection(), () -> completing);
    this.aheadChanges = settings.sealedChanges();
  }

  /** Reads as {@link Feed#read} promises. */
  public CompletableFuture<List<Batch>> readExactly(long after) {
    long head = live.head();
    if (after >= head) {
      return completedFuture(List.of());
    }
    List<Batch> recent = live.window().read(after, head, Batches.READ_BYTES);
    if (!recent.isEmpty() && recent.getFirst().after() == after) {
      return completedFuture(recent); // What a reader that keeps up asks for.
    }
    return read(after, head, role == Role.SUBSCRIBER)
        .thenCompose(batches -> {
          if (batches.getFirst().after() != after) {
            return failedFuture(new InsideBatchException(after));
          }
          fetchAhead(batches.getLast().through());
          return completedFuture(batches);
        });
  }

  /** Starts on the next gap while the reader applies what comes before it. */
  private void fetchAhead(long after) {
    long end = live.window().after();
    if (after < end && fetches.isEmpty() && log.problem() == null) {
      LogRanges.Stretch gap = log.held().firstGap(after, end);
      if (gap != null && gap.after() - after <= aheadChanges) {
        read(gap.after(), live.head(), role == Role.SUBSCRIBER);
      }
    }
  }

  /**
   * At least one batch, from the one that contains the next position, and starting below {@code
   * through}.
   */
  public CompletableFuture<List<Batch>> read(long after, long through) {
    return read(after, through, false);
  }

  /** Keeps the start of a large batch, so that only its rest is fetched. */
  public void keep(Assembly assembly) {
    unfinished.keep(assembly);
  }

  /** As {@link #read}, but gives nothing unless it is in memory. */
  List<Batch> readMemory(long after, long through) {
    List<Batch> batches = live.window().read(after, through, Batches.READ_BYTES);
    return batches.isEmpty() ? cache.read(after, through) : batches;
  }

  /** As {@link #read}, but gives nothing rather than ask upstream. */
  public CompletableFuture<List<Batch>> readHeld(long after, long through) {
    List<Batch> batches = readMemory(after, through);
    if (!batches.isEmpty()
        || !log.held().hasAfter(after)
        || (role == Role.RELAY && log.isStalled())) {
      return completedFuture(batches);
    }
    return readDisk(after).thenApply(found -> Batches.take(found, through, Batches.READ_BYTES));
  }

  /**
   * From the disk alone, for a reader that nobody follows: it reads no further, and caches only a
   * lone batch, which may go in fragments.
   */
  CompletableFuture<List<Batch>> readHeldOnce(long after, long through) {
    if (!log.held().hasAfter(after)) {
      return completedFuture(List.of());
    }
    var result = new CompletableFuture<List<Batch>>();
    readDiskInto(result, after, through, era);
    return result;
  }

  /**
   * Tells whether a node of another history has the same log through a position after which this
   * one holds a batch. If so, it becomes the source of that part.
   */
  public CompletableFuture<Boolean> shareWith(Node other, long position) {
    int askedIn = era;
    var last = new HistoryRequest.Log(position - 1, position, false, 0, false);
    return ask(() -> List.of(other), _ -> last)
        .thenCombine(
            readDisk(position),
            (reply, own) -> {
              Batch theirs =
                  switch (reply.answer()) {
                    case HistoryResponse.Log(List<Batch> batches) -> batches.getFirst();
                    case HistoryResponse.Fragmented(Fragment fragment) -> fragment.piece();
                    default -> null;
                  };
              boolean same =
                  era == askedIn
                      && theirs != null
                      && theirs.chain() == own.getFirst().chainBefore();
              if (same) {
                sharer = other;
                sharedThrough = position;
              }
              return same;
            });
  }

  /** Asks upstream for a version's shard digests, once for all who ask meanwhile. */
  public CompletableFuture<ShardDigests> shardDigests(long version) {
    CompletableFuture<ShardDigests> fetch = digestFetches.get(version);
    if (fetch == null) {
      fetch =
          ask(this::bestFirst, _ -> new HistoryRequest.Digests(version))
              .thenApply(reply -> ((HistoryResponse.Digests) reply.answer()).digests());
      digestFetches.put(version, fetch);
      return fetch.whenComplete((_, _) -> digestFetches.remove(version));
    }
    return fetch.copy();
  }

  /**
   * Forgets what was read and fails what is being read, as it may be of a log that was replaced.
   */
  public void forget() {
    era++;
    dropped = 0;
    sharer = null;
    cache.clear();
    unfinished.clear();
    diskReads.clear();
    fetches.clear();
    connections.closeAll();
  }

  /** The origins keep the log after this position. A peer may know that before this node does. */
  long logAfter() {
    return Math.max(dropped, live.logAfter());
  }

  /**
   * Where the gap ends that follows this position. It is the position itself unless this node is
   * sure of one: not while it is behind, or its disk may yet take those batches.
   */
  long sureGapEnd(long after) {
    boolean settled = log.problem() == null && !log.isQueued(after) && !log.held().hasAfter(after);
    return settled && after < live.head() ? gapEnd(after, live.head()) : after;
  }

  /** Whether the disk has stopped answering, so that nothing should wait for it. */
  boolean isDiskStalled() {
    return log.isStalled();
  }

  /** Those that leave no question unanswered. */
  List<Node> promptSources() {
    return sources.get().stream().filter(node -> !connections.isSilent(node)).toList();
  }

  /**
   * One answer, from this node unless it is slow or lacks that log. Nothing of it is kept. It may
   * leave out a batch that starts before the range.
   */
  CompletableFuture<HistoryFetch.Reply> askFirst(Node node, long after, long through) {
    return ask(
        () -> Stream.concat(Stream.of(node), bestFirst().stream()).toList(),
        _ -> new HistoryRequest.Log(after, through, false, 0, false, /* adjoins= */ true));
  }

  Role role() {
    return role;
  }

  int era() {
    return era;
  }

  private CompletableFuture<List<Batch>> read(long after, long through, boolean takesSealed) {
    return readHeld(after, through)
        .thenCompose(held -> {
          Map.Entry<Long, Fetch> earlier = fetches.lowerEntry(after);
          if (!held.isEmpty() || earlier == null || earlier.getValue().through() <= after) {
            return orFetch(held, after, through, takesSealed);
          }
          // A crowd asks from nearby positions, and the fetch that is under way may cover this one.
          return earlier
              .getValue()
              .result()
              .handle((_, _) -> after)
              .thenCompose(_ -> readHeld(after, through))
              .thenCompose(again -> orFetch(again, after, through, takesSealed));
        });
  }

  private CompletableFuture<List<Batch>> orFetch(
      List<Batch> held, long after, long through, boolean takesSealed) {
    if (!held.isEmpty()) {
      return completedFuture(held);
    }
    if (after < live.logAfter() && role != Role.SUBSCRIBER) {
      return failedFuture(droppedThrough(live.logAfter()));
    }
    Fetch fetch = fetches.get(after);
    if (fetch == null) {
      long end = gapEnd(after, through);
      // Sealed log comes by way of the disk, which is no use if that was too slow to give its own.
      boolean diskServes = log.problem() == null && !log.held().hasAfter(after);
      boolean sealed = takesSealed && diskServes && env.clock().nanos() >= sealedFromNanos;
      var started = new Fetch(end, fetch(after, end, sealed));
      fetches.put(after, started);
      return started.result().whenComplete((_, _) -> fetches.remove(after, started));
    }
    return fetch.result().thenApply(batches -> Batches.take(batches, through, Batches.READ_BYTES));
  }

  private static IOException droppedThrough(long position) {
    return new IOException("the origins have dropped the log through position " + position);
  }

  /** Where what this node holds or is fetching starts again. */
  private long gapEnd(long after, long through) {
    long end =
        Math.min(
            through,
            Math.min(
                cache.next(after), Objects.requireNonNullElse(fetches.higherKey(after), through)));
    if (live.window().after() > after) {
      end = Math.min(end, live.window().after());
    }
    LogRanges.Stretch gap = log.held().firstGap(after, end);
    return gap != null && gap.after() == after ? gap.through() : end;
  }

  private CompletableFuture<List<Batch>> fetch(long after, long through, boolean takesSealed) {
    int askedIn = era;
    return askLog(after, through, takesSealed, assembling.isDone())
        .thenCompose(reply -> {
          if (!(reply.answer() instanceof HistoryResponse.Fragmented)) {
            return completedFuture(reply);
          }
          CompletableFuture<HistoryFetch.Reply> whole =
              assembling
                  .thenCompose(_ -> turn.await())
                  .thenCompose(_ -> assemble(reply, after, askedIn))
                  .whenComplete((_, _) -> {
                    completing = false;
                    turn.leave();
                  });
          assembling = whole.handle((_, _) -> null);
          return assembling.thenCompose(_ -> whole);
        })
        .thenCompose(reply -> {
          if (era != askedIn) {
            return failedFuture(new IOException("the log was replaced"));
          }
          if (reply.answer() instanceof HistoryResponse.Dropped(long end)) {
            dropped = Math.max(dropped, end);
            return failedFuture(droppedThrough(end));
          }
          if (reply.answer() instanceof HistoryResponse.Sealed sealed) {
            return takeSealed(sealed.manifest(), reply.from(), after, through);
          }
          List<Batch> batches =
              Batches.take(
                  ((HistoryResponse.Log) reply.answer()).batches(), through, Batches.READ_BYTES);
          cache.put(batches);
          log.add(batches);
          // At once, so that the disk has them before a busy cache lets them go.
          log.flush();
          return completedFuture(batches);
        });
  }

  /** Only the best source lets fragments flow, so that asking a second one costs one fragment. */
  private CompletableFuture<HistoryFetch.Reply> askLog(
      long after, long through, boolean takesSealed, boolean mayFlow) {
    int offset = unfinished.filled(after);
    if (offset > 0 && mayFlow && steadyFlowSource() == null) {
      flowsFrom(bestFirst().stream().findFirst().orElse(null));
    }
    Node other = sharer;
    if (other != null && through <= sharedThrough) {
      // A sealed stretch of its log could reach past the fork.
      return ask(
          () -> Stream.concat(Stream.of(other), bestFirst().stream()).toList(),
          _ -> new HistoryRequest.Log(after, through, false, offset, mayFlow));
    }
    return ask(
        this::bestFirst,
        node ->
            new HistoryRequest.Log(
                after,
                through,
                takesSealed && offset == 0,
                offset,
                mayFlow && bestFirst().indexOf(node) == 0));
  }

  /** Asks for fragment after fragment, and gives their batch as if it had come in one answer. */
  private CompletableFuture<HistoryFetch.Reply> assemble(
      HistoryFetch.Reply reply, long after, int askedIn) {
    if (era != askedIn
        || !(reply.answer() instanceof HistoryResponse.Fragmented(Fragment fragment))) {
      return completedFuture(reply);
    }
    LogRoom.Share room = env.loop().logRoom();
    if (fragment.offset() > 0) {
      room.keep(fragment.length(), env.clock().nanos());
    } else if (!room.take(fragment.length(), env.clock().nanos())) {
      turn.take();
      return env.after(LogRoom.ASK_EVERY).thenCompose(_ -> assemble(reply, after, askedIn));
    }
    completing = true;
    Batch whole;
    try {
      whole = unfinished.add(fragment);
    } catch (MalformedException e) {
      suspects.add(reply.from());
      if (suspects.containsAll(sources.get())) {
        suspects.clear();
      }
      return failedFuture(new IOException(reply.from().name() + ": " + e.getMessage(), e));
    }
    flowsFrom(whole == null ? reply.from() : null);
    if (whole == null) {
      turn.take(); // It goes on even if its turn has lapsed, as it has its memory by now.
      return askLog(after, after + 1, false, true)
          .thenCompose(next -> assemble(next, after, askedIn));
    }
    suspects.clear();
    return completedFuture(
        new HistoryFetch.Reply(reply.from(), new HistoryResponse.Log(List.of(whole))));
  }

  private CompletableFuture<List<Batch>> takeSealed(
      ChunkId manifest, Node holder, long after, long through) {
    int askedIn = era;
    Download download =
        bulk.fetch(
            manifest,
            Chunks.Fetch.CATCH_UP,
            chunk -> chunk.to() > after && chunk.from() < through,
            holder);
    return SealedDownload.run(
            env,
            download,
            live.selection(),
            batches -> {
              if (era == askedIn) {
                log.add(batches);
              }
              return log.flush();
            })
        .exceptionally(failure -> {
          LOG.info(
              "sealed log after position {} did not arrive, so asking for it directly: {}",
              after,
              Failures.describe(failure));
          sealedFromNanos = env.clock().nanos() + SHUN_SEALED.toNanos();
          return null;
        })
        .thenCompose(_ -> readHeld(after, through))
        .thenCompose(held -> held.isEmpty() ? fetch(after, through, false) : completedFuture(held));
  }

  /** Gives nothing if the disk fails or hangs, so that the reader goes upstream. */
  private CompletableFuture<List<Batch>> readDisk(long after) {
    CompletableFuture<List<Batch>> open = diskReads.get(after);
    if (open != null) {
      return open;
    }
    var result = new CompletableFuture<List<Batch>>();
    diskReads.put(after, result);
    readDiskInto(result, after, Long.MAX_VALUE, era);
    return result;
  }

  private void readDiskInto(
      CompletableFuture<List<Batch>> result, long after, long through, int askedIn) {
    Loop.Timer deadline = env.loop().schedule(DISK_DEADLINE, () -> result.complete(List.of()));
    log.readIfRoom(after, through)
        .whenComplete((batches, failure) -> {
          deadline.cancel();
          if (failure != null
              && Failures.cause(failure) instanceof NoRoomException
              && era == askedIn) {
            env.loop()
                .schedule(LogRoom.ASK_EVERY, () -> readDiskInto(result, after, through, askedIn));
            return;
          }
          diskReads.remove(after, result);
          boolean found = failure == null && era == askedIn && !batches.isEmpty();
          if (found
              && role != Role.SUBSCRIBER
              && (through == Long.MAX_VALUE || batches.size() == 1)) {
            cache.put(batches);
          }
          result.complete(found ? batches : List.of());
        });
  }

  private CompletableFuture<HistoryFetch.Reply> ask(
      Supplier<List<Node>> nodes, Function<Node, HistoryRequest.Question> question) {
    Catalog catalog = live.catalog();
    UUID logId = catalog == null ? null : catalog.logId();
    return HistoryFetch.run(
            env,
            nodes,
            (node, then) -> connections.ask(node, logId, question.apply(node), then),
            connections)
        .thenApply(reply -> {
          lastToAnswer = reply.from();
          return reply;
        });
  }

  /** Nothing else ranks an origin's peers, so a silent one would cost every question a wait. */
  private List<Node> bestFirst() {
    Node flowing = steadyFlowSource();
    return Stream.concat(Stream.ofNullable(flowing), sources.get().stream())
        .distinct()
        .sorted(
            Comparator.<Node, Boolean>comparing(suspects::contains)
                .thenComparing(node -> role == Role.ORIGIN && !node.equals(lastToAnswer)))
        .toList();
  }

  /**
   * Fragments that fill a slow link make every parent look late. If the flow followed each change
   * of primary, the fragments on their way would come twice.
   */
  private @Nullable Node steadyFlowSource() {
    long now = env.clock().nanos();
    if (flowSource == null || now - fragmentNanos > FRAGMENT_GAP_NANOS) {
      return null;
    }
    long heardNanos = Math.max(fragmentNanos, connections.heardNanos(flowSource));
    return now - heardNanos < FLOW_SILENCE_NANOS ? flowSource : null;
  }

  private void flowsFrom(@Nullable Node source) {
    flowSource = source;
    fragmentNanos = env.clock().nanos();
  }
}
