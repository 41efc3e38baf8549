package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Groups;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.erasure.ErasureLedger;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.remote.RemoteBuilders;
import io.tidemark.publish.work.RoomClaims;
import io.tidemark.publish.work.Workers;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The parts of an origin that publishing works with.
 *
 * @param lastChanges on each axis of a {@link Stamp} with offsets, the place of the latest change
 * @param scratch a folder for spills
 * @param room shared by all of the origin's tables
 */
public record BuildSite(
    Versions versions,
    Log log,
    Chunks chunks,
    LiveRows live,
    SourceLedger sources,
    ErasureLedger erasures,
    Supplier<Map<String, Long>> lastChanges,
    Path scratch,
    Workers workers,
    RoomClaims room,
    RemoteBuilders remote)
    implements RowSite {
  @Override
  public Groups groups() {
    return Groups.ALL;
  }

  @Override
  public Erasures erased() {
    return erasures.state();
  }

  @Override
  public BuildSite with(Workers others) {
    return new BuildSite(
        versions, log, chunks, live, sources, erasures, lastChanges, scratch, others, room, remote);
  }

  @Override
  public BuildSite with(Log other) {
    return new BuildSite(
        versions,
        other,
        chunks,
        live,
        sources,
        erasures,
        lastChanges,
        scratch,
        workers,
        room,
        remote);
  }

  @Override
  public BuildSite unsifted() {
    return with(log.unsifted());
  }
}
