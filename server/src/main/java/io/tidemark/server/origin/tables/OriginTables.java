package io.tidemark.server.origin.tables;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Health;
import io.tidemark.core.ShardDigests;
import io.tidemark.core.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.replica.Replica;
import io.tidemark.server.origin.consensus.TableChecks;
import io.tidemark.server.origin.control.Control;
import io.tidemark.server.origin.control.Published;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import io.tidemark.stream.Feed;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A pinned replica of each version in service. Safe on any thread. */
public final class OriginTables implements TableChecks {
  private final Env env;
  private final Feed feed;
  private final Chunks chunks;
  private final Supplier<Control> control;
  private final NavigableMap<Long, Replica> replicas = new ConcurrentSkipListMap<>();
  private boolean closed;

  /** The replicas run on {@code env}, which is the feed's. */
  public OriginTables(Env env, Feed feed, Chunks chunks, Supplier<Control> control) {
    this.env = env;
    this.feed = feed;
    this.chunks = chunks;
    this.control = control;
  }

  /** Loads and drops tables to match the control state. */
  public void reconcile() {
    env.loop().execute(this::reconcileOnLoop);
  }

  private void reconcileOnLoop() {
    if (closed) {
      return;
    }
    Set<Long> wanted = wanted(control.get());
    for (long version : wanted) {
      replicas.computeIfAbsent(
          version,
          _ ->
              Replica.pinned(
                  env, feed, chunks, new Table(TableSettings.defaults(), env.clock()), version));
    }
    // Writes are checked against the retired table until the live one has loaded.
    checked().ifPresent(replica -> wanted.add(replica.table().version()));
    List.copyOf(replicas.keySet()).stream()
        .filter(version -> !wanted.contains(version))
        .forEach(this::drop);
  }

  /** Of a long queue only the ends are needed: one goes out next, the other is a delta's base. */
  private static Set<Long> wanted(Control control) {
    List<Published> queued = control.releases().queued();
    var wanted = new TreeSet<Long>();
    for (Published version : control.history().inService()) {
      int place = queued.indexOf(version);
      if (place <= 0 || place == queued.size() - 1) {
        wanted.add(version.number());
      }
    }
    return wanted;
  }

  private void drop(long version) {
    Replica replica = replicas.remove(version);
    if (replica != null) {
      replica.close();
    }
  }

  private long live() {
    return control.get().history().live().map(Published::number).orElse(0L);
  }

  private Optional<Replica> checked() {
    return replicas.headMap(live(), true).descendingMap().values().stream()
        .filter(replica -> replica.table().loaded())
        .findFirst();
  }

  /** The version's replica, if it has loaded and is not known to have diverged. */
  Optional<Replica> sound(long version) {
    return Optional.ofNullable(replicas.get(version))
        .filter(replica ->
            replica.table().loaded() && replica.health().state() != Health.State.DIVERGED);
  }

  @Override
  public List<StateDigest> digestsAt(long position) {
    return replicas.values().stream()
        .map(replica -> replica.digestAt(position))
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public @Nullable TableView liveView() {
    if (live() == 0) {
      return null;
    }
    return checked()
        .orElseThrow(() -> new IllegalStateException("the live table is still loading"))
        .table()
        .newView();
  }

  /** Called on the feed's loop. */
  public @Nullable ShardDigests shardDigests(long version) {
    return sound(version).map(Replica::shardDigests).orElse(null);
  }

  /** Whether the live version, if there is one, has loaded. */
  public boolean loaded() {
    return live() == 0 || sound(live()).isPresent();
  }

  /** What is wrong with a table; null if nothing is. */
  public @Nullable String problem() {
    return replicas.entrySet().stream()
        .filter(entry -> entry.getValue().health().state() == Health.State.DIVERGED)
        .map(entry ->
            "its table of version %d has diverged: %s"
                .formatted(entry.getKey(), entry.getValue().health().reason()))
        .findFirst()
        .orElse(null);
  }

  /** A figure of each table, by version. */
  public Map<String, Long> each(ToLongFunction<Table> figure) {
    var figures = new LinkedHashMap<String, Long>();
    replicas.forEach(
        (version, replica) -> figures.put(version.toString(), figure.applyAsLong(replica.table())));
    return figures;
  }

  /** Fault injection for tests and the rig: damages a row of the live table. */
  public CompletableFuture<Void> flipByte(byte[] key) {
    return CompletableFuture.runAsync(
        () -> checked().orElseThrow().table().flipByte(key), env.loop());
  }

  public CompletableFuture<Void> close() {
    return CompletableFuture.runAsync(
        () -> {
          closed = true;
          List.copyOf(replicas.keySet()).forEach(this::drop);
        },
        env.loop());
  }
}
