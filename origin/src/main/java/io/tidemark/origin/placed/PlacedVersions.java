package io.tidemark.origin.placed;

import io.tidemark.core.Node;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.tables.LoadedVersions;
import io.tidemark.origin.tables.VersionCounts;
import io.tidemark.origin.writes.FoundRow;
import io.tidemark.origin.writes.RemoteRows;
import io.tidemark.origin.writes.WantedRow;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The versions that a placed table's servers have loaded. Safe on any thread. */
public final class PlacedVersions implements LoadedVersions {
  private final Env env;
  private final PlacedRows live;
  private final Servers servers;
  private final RowFinder finder;

  public PlacedVersions(Env env, Node self, PlacedRows live) {
    this.env = env;
    this.live = live;
    servers = live.servers();
    finder = new RowFinder(env, self, servers);
  }

  /** All of a part's servers are heard, as one that is frozen is known only by its last report. */
  @Override
  public Optional<VersionCounts> counts(long version) {
    List<VersionCounts> each =
        servers.placement().parts().stream()
            .flatMap(part ->
                servers
                    .standings(part)
                    .flatMap(standing -> standing.countsOf(version).stream())
                    .reduce(VersionCounts::or)
                    .stream())
            .toList();
    return each.size() == Placement.PARTS
        ? each.stream().reduce(VersionCounts::plus)
        : Optional.empty();
  }

  @Override
  public boolean hasStaged(ChunkId link) {
    return servers.placement().parts().stream()
        .allMatch(part -> servers.standings(part).anyMatch(each -> link.equals(each.staged())));
  }

  @Override
  public RemoteRows remoteOf(long version) {
    return new RemoteRows() {
      @Override
      public long position() {
        return live.position();
      }

      @Override
      public CompletableFuture<List<FoundRow>> find(List<WantedRow> wanted, long atLeast) {
        return CompletableFuture.completedFuture(wanted)
            .thenComposeAsync(rows -> finder.find(rows, version, atLeast), env.loop());
      }
    };
  }
}
