package io.tidemark.origin.parts;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Shards;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.tables.ChunkScrubber;
import io.tidemark.origin.tables.TableFigures;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.stream.Directory;
import io.tidemark.stream.Follower;
import io.tidemark.stream.StreamSettings;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One placed table on a table server, short of real sockets: what the process and the simulator
 * both run. It starts when it is made. Safe on any thread.
 */
public final class TableServer implements ServerRows {
  private static final Duration OFTEN = Duration.ofMillis(100);
  private static final Duration WHEN_IDLE = Duration.ofSeconds(1);

  /** Where it runs. The stream's loop is the writer of all its rows. */
  public record Loops(Env stream, Env bulk, Env control) {}

  private final Loops loops;
  private final Node self;
  private final Bulk bulk;
  private final KnownCatalog catalog;
  private final PartRoom room;
  private final HeldParts parts;

  /** By address. It changes on the control loop. */
  private final Map<String, OriginLink> origins = new ConcurrentSkipListMap<>();

  private volatile boolean closed;

  /** Takes over the disk folder. */
  public TableServer(
      Loops loops,
      Disk disk,
      Node self,
      Directory directory,
      BulkSettings bulkSettings,
      StreamSettings streamSettings,
      Capacity capacity) {
    this.loops = loops;
    this.self = self;
    bulk = new Bulk(loops.bulk(), disk.folder("chunks"), self, bulkSettings);
    catalog = new KnownCatalog(loops.control(), disk.folder("log"), directory);
    var feeds = new PartFeeds(loops, disk.folder("log"), self, directory, bulk, streamSettings);
    room = new PartRoom(loops.control(), disk, capacity);
    parts = new HeldParts(loops, self.name(), feeds, room, bulk);
    loops.stream().loop().execute(() -> loops.stream().every(OFTEN, WHEN_IDLE, parts::vouch));
    loops
        .control()
        .loop()
        .execute(() -> {
          catalog.start();
          loops.control().every(OFTEN, WHEN_IDLE, this::tend);
          scrubLater();
        });
  }

  private void tend() {
    if (closed) {
      return;
    }
    catalog.review(
        parts.all().stream()
            .filter(part -> part.feed.upstream() != null)
            .flatMap(part -> Stream.ofNullable(part.feed.catalog()))
            .findFirst());
    List<String> addresses = catalog.origins().stream().map(Node::address).toList();
    origins
        .entrySet()
        .removeIf(origin -> {
          boolean ended = origin.getValue().isDead() || !addresses.contains(origin.getKey());
          if (ended) {
            origin.getValue().close();
          }
          return ended;
        });
    addresses.forEach(address ->
        origins.computeIfAbsent(address, _ -> new OriginLink(loops, self, address, parts, bulk)));
    parts.tend();
  }

  private void scrubLater() {
    Env env = loops.control();
    var scrubber =
        new ChunkScrubber(
            env,
            bulk,
            parts::groups,
            parts::control,
            () ->
                parts.all().stream()
                    .flatMap(part -> part.stored().stream())
                    .collect(Collectors.toSet()));
    env.after(ChunkScrubber.REST)
        .thenCompose(_ -> scrubber.pass())
        .whenCompleteAsync((_, _) -> scrubLater(), env.loop());
  }

  /** See {@link Readiness}. */
  public @Nullable String whyNotReady() {
    return parts.whyNotReady();
  }

  /** The first thing that is wrong with it; null if nothing is. */
  public @Nullable String problem() {
    return Optional.ofNullable(catalog.problem()).orElseGet(parts::problem);
  }

  /** Whether its folder is known to have no row. */
  public boolean isEmpty() {
    return parts.isEmpty();
  }

  /** How far the furthest of its parts has come; empty if that is not known. */
  public Optional<HeldState> furthest() {
    return parts.furthest();
  }

  /** How many it holds. */
  public int parts() {
    return parts.all().size();
  }

  @Override
  public Groups groups() {
    return parts.groups();
  }

  /** One for each part's loaded table. */
  public List<TableFigures> figures() {
    return parts.all().stream().flatMap(part -> part.tables.figures().stream()).toList();
  }

  /** The last position of the log that all its parts have been sent; 0 if it has none. */
  public long position() {
    return parts.all().stream().mapToLong(part -> part.feed.head()).min().orElse(0);
  }

  @Override
  public Chunks chunks() {
    return bulk;
  }

  @Override
  public PartLog log(int index) {
    Follower feed =
        parts.all().stream()
            .filter(part -> part.index == index)
            .findAny()
            .orElseThrow(
                () -> new NotReadyException("it does not hold groups " + Placement.groupsOf(index)))
            .feed;
    return new PartLog() {
      @Override
      public @Nullable Catalog catalog() {
        return feed.catalog();
      }

      @Override
      public long head() {
        return feed.head();
      }

      @Override
      public Iterator<Batch> batches(long after, long through) {
        return feed.batches(after, through);
      }
    };
  }

  @Override
  public Scan pinned(long pin, int shard) {
    return origins.values().stream()
        .flatMap(origin -> origin.pin(pin).stream())
        .findAny()
        .orElseThrow(
            () -> new NotReadyException("it has lost its link to the origin that leads the build"))
        .scan(Placement.partOfShard(shard));
  }

  public Bulk bulk() {
    return bulk;
  }

  /** Fault injection for tests: damages a row, if the live version has it here. */
  public void flipByte(byte[] key) {
    int index = Placement.partOfShard(Shards.of(key));
    parts.all().stream()
        .filter(part -> part.index == index)
        .forEach(part -> part.tables.flipByte(key));
  }

  /** Frees the rows. That is all that a simulated crash leaves to do. */
  public CompletableFuture<?> closeRows() {
    return CompletableFuture.allOf(
        parts.all().stream().map(part -> part.tables.close()).toArray(CompletableFuture<?>[]::new));
  }

  /** Stops, and deletes nothing. */
  public CompletableFuture<?> close() {
    closed = true;
    return CompletableFuture.runAsync(
            () -> {
              room.close();
              origins.values().forEach(OriginLink::close);
            },
            loops.control().loop())
        .thenCompose(_ ->
            CompletableFuture.allOf(
                parts.all().stream().map(HeldPart::stop).toArray(CompletableFuture<?>[]::new)))
        .whenComplete((_, _) -> bulk.close());
  }
}
