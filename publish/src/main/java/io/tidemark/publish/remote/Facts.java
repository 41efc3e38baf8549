package io.tidemark.publish.remote;

import io.tidemark.core.Catalog;
import io.tidemark.core.source.Span;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Control;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.build.SourceState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What an origin knows when it gives out a task, for a share that is elsewhere.
 *
 * @param serial higher in later ones
 * @param control has only the versions, the holds and the erasures
 */
record Facts(
    long serial,
    Catalog catalog,
    Control control,
    Set<ChunkId> lost,
    boolean hasDeadlines,
    Map<String, List<Span>> reusedOffsets,
    long nowMillis,
    boolean timeHeld)
    implements SourceState {
  static Facts at(RowSite site, long serial) {
    SourceState sources = site.sources();
    return new Facts(
        serial,
        site.catalog(),
        controlAt(site),
        lostAt(site),
        sources.hasDeadlines(),
        sources.reusedOffsets(),
        sources.nowMillis(),
        sources.isTimeHeld());
  }

  private static Control controlAt(RowSite site) {
    return Control.ofVersions(site.versions().history(), site.versions().holds(), site.erased());
  }

  static Set<ChunkId> lostAt(RowSite site) {
    return controlAt(site).retainedManifests().stream()
        .filter(site.versions()::isLost)
        .collect(Collectors.toSet());
  }

  @Override
  public boolean isTimeHeld() {
    return timeHeld;
  }
}
