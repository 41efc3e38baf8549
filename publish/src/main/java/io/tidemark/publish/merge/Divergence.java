package io.tidemark.publish.merge;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionView;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.roll.DeltaChunk;
import io.tidemark.publish.roll.StoredChunks;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.work.Job;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys in which two versions may differ: those of the deltas that join them, in either
 * direction. A row that is equal at a delta's position stays so for ever. Safe on any thread.
 */
public final class Divergence implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Divergence.class);

  /** A rollback is joined to the version that it restores by no delta. */
  private record Edge(long from, long to, List<Transfer> deltas) {}

  /** Null if nothing that is kept joins them. */
  private final @Nullable List<StoredChunks<DeltaChunk>> deltas;

  public Divergence(RowSite site, long one, long other, Job job) {
    this(site, way(edges(site.versions()), one, other), job);
  }

  /** Takes the deltas, or {@link BuildEdits}, that join them. */
  Divergence(RowSite site, @Nullable List<Transfer> way, Job job) {
    deltas =
        way == null
            ? null
            : way.stream()
                .map(delta ->
                    new StoredChunks<>(
                        site, delta.manifest(), Chunks.Fetch.LOCAL, job, DeltaChunk::unpack))
                .toList();
  }

  private static List<Edge> edges(VersionView versions) {
    var edges = new ArrayList<Edge>();
    for (Published version : versions.history().all()) {
      long to = version.number();
      if (version.terms().rollbackOf() != 0) {
        edges.add(new Edge(version.terms().rollbackOf(), to, List.of()));
      }
      for (Transfer delta : version.deltas()) {
        edges.add(new Edge(delta.base(), to, List.of(delta)));
      }
      if (version.chain() != null) {
        for (Transfer link : version.chain().deltas().reversed()) {
          edges.add(new Edge(link.base(), to, List.of(link)));
          to = link.base();
        }
      }
    }
    return edges;
  }

  private static @Nullable List<Transfer> way(List<Edge> edges, long from, long to) {
    var ways = new HashMap<Long, List<Transfer>>(Map.of(from, List.of()));
    for (var open = new ArrayDeque<>(List.of(from)); !open.isEmpty() && !ways.containsKey(to); ) {
      long at = open.remove();
      List<Transfer> here = Objects.requireNonNull(ways.get(at));
      for (Edge edge : edges) {
        long next = edge.from() == at ? edge.to() : edge.to() == at ? edge.from() : at;
        if (!ways.containsKey(next)) {
          ways.put(next, Stream.concat(here.stream(), edge.deltas().stream()).toList());
          open.add(next);
        }
      }
    }
    return ways.get(to);
  }

  /** Whether it is likely to name the keys. */
  public boolean isKnown() {
    return deltas != null;
  }

  /** Null if any key may differ. */
  public @Nullable Keys in(int partition) {
    if (deltas == null) {
      return null;
    }
    try {
      var keys = new Keys();
      deltas.forEach(
          delta -> delta.read(partition).forEach(chunk -> chunk.addKeys(partition, keys)));
      return keys;
    } catch (RuntimeException e) {
      LOG.debug("a delta cannot be read here, so all rows are compared", e);
      return null;
    }
  }

  @Override
  public void close() {
    if (deltas != null) {
      deltas.forEach(StoredChunks::close);
    }
  }
}
