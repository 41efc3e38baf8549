package io.tidemark.origin.placed;

import io.tidemark.core.Node;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.Ask;
import io.tidemark.origin.parts.PartStatus;
import io.tidemark.origin.parts.ServerReply;
import io.tidemark.origin.writes.FoundRow;
import io.tidemark.origin.writes.WantedRow;
import io.tidemark.store.NotReadyException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gets rows for the leader's checks, from whichever server of each part answers first. */
final class RowFinder {
  /** After this the next server is asked too, so that a frozen one costs little. */
  private static final Duration HEDGE = Duration.ofMillis(25);

  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A server spends about a millisecond on so many. */
  private static final int MOST_ROWS = 2000;

  /** Asks for some rows of one part, and gets at least the first. */
  interface Source {
    CompletableFuture<ServerReply.Found> find(int part, List<WantedRow> rows);
  }

  private final Env env;
  private final Node self;
  private final Servers servers;

  RowFinder(Env env, Node self, Servers servers) {
    this.env = env;
    this.self = self;
    this.servers = servers;
  }

  CompletableFuture<List<FoundRow>> find(List<WantedRow> wanted, long version, long atLeast) {
    return gather(
        wanted,
        (part, rows) ->
            new Search(new Ask.Find(part, version, isLoading(part, version), atLeast, rows))
                .start());
  }

  private boolean isLoading(int part, long version) {
    return servers
        .those(part, standing -> standing.level() && standing.anomalies().containsKey(version))
        .isEmpty();
  }

  static int partOf(WantedRow row) {
    return Placement.partOfShard(Shards.of(row.key()));
  }

  /** All these rows in order, from all their parts at once. */
  static CompletableFuture<List<FoundRow>> gather(List<WantedRow> wanted, Source source) {
    var places = new TreeMap<Integer, List<Integer>>();
    for (int i = 0; i < wanted.size(); i++) {
      places.computeIfAbsent(partOf(wanted.get(i)), _ -> new ArrayList<>()).add(i);
    }
    var found = new FoundRow[wanted.size()];
    return CompletableFuture.allOf(
            places.entrySet().stream()
                .map(part -> fill(part.getKey(), part.getValue(), wanted, source, found))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> List.of(found));
  }

  private static CompletableFuture<Void> fill(
      int part, List<Integer> places, List<WantedRow> wanted, Source source, FoundRow[] into) {
    if (places.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return source
        .find(part, places.stream().limit(MOST_ROWS).map(wanted::get).toList())
        .thenCompose(found -> {
          Decoder.require(!found.rows().isEmpty(), "a table server found nothing");
          for (int i = 0; i < found.rows().size(); i++) {
            into[places.get(i)] = found.rows().get(i);
          }
          return fill(
              part, places.subList(found.rows().size(), places.size()), wanted, source, into);
        });
  }

  /** One question, put to one server after another until any has answered. */
  private final class Search {
    private final Ask.Find ask;
    private final CompletableFuture<ServerReply.Found> result = new CompletableFuture<>();
    private final List<ServerLink> asked = new ArrayList<>();
    private final long endNanos = env.clock().nanos() + PATIENCE.toNanos();
    private Loop.@Nullable Timer hedge;

    Search(Ask.Find ask) {
      this.ask = ask;
    }

    CompletableFuture<ServerReply.Found> start() {
      next();
      return result;
    }

    private void next() {
      if (result.isDone()) {
        return;
      }
      Optional.ofNullable(hedge).ifPresent(Loop.Timer::cancel);
      asked.forEach(ServerLink::shun);
      // Just after an election or a switch, none has reported that it is level.
      List<ServerLink> holders = servers.those(ask.part(), _ -> true);
      if (holders.isEmpty() || env.clock().nanos() > endNanos) {
        result.completeExceptionally(
            new NotReadyException(
                "no table server of groups %s answers".formatted(Placement.groupsOf(ask.part()))));
        return;
      }
      hedge = env.loop().schedule(HEDGE, this::next);
      holders.stream()
          .filter(server -> !asked.contains(server))
          .min(this::compare)
          .ifPresent(this::put);
    }

    private void put(ServerLink server) {
      asked.add(server);
      server
          .ask(ask, ServerReply.Found.class)
          .whenComplete((found, failure) -> {
            if (failure != null) {
              next();
            } else if (result.complete(found)) {
              Objects.requireNonNull(hedge).cancel();
            }
          });
    }

    private int compare(ServerLink one, ServerLink other) {
      return Integer.compare(handicap(one), handicap(other));
    }

    private int handicap(ServerLink server) {
      boolean level = server.standing(ask.part()).filter(PartStatus::level).isPresent();
      return (level ? 0 : 8)
          + (server.isShunned() ? 4 : 0)
          + (server.node.sameRegion(self) ? 0 : 2)
          + (server.node.sameZone(self) ? 0 : 1);
    }
  }
}
