package io.tidemark.publish.remote;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.VersionView;
import io.tidemark.origin.parts.ServerRows;
import io.tidemark.publish.build.DiskBudget;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.build.SourceState;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.work.RoomClaims;
import io.tidemark.publish.work.Workers;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A table server's {@link RowSite}, which goes by the origin's latest {@link Facts}. */
record ServerSite(
    ServerRows server,
    Groups groups,
    Supplier<Facts> facts,
    Predicate<ChunkId> lost,
    Log log,
    Path scratch,
    Workers workers,
    RoomClaims room)
    implements RowSite, VersionView {
  /** For the log, which goes on growing. */
  @Override
  public VersionView versions() {
    return this;
  }

  @Override
  public Chunks chunks() {
    return server.chunks();
  }

  @Override
  public SourceState sources() {
    return facts.get();
  }

  @Override
  public Erasures erased() {
    return facts.get().control().erasures();
  }

  @Override
  public RowSite with(Workers others) {
    return new ServerSite(server, groups, facts, lost, log, scratch, others, room);
  }

  @Override
  public RowSite with(Log other) {
    return new ServerSite(server, groups, facts, lost, other, scratch, workers, room);
  }

  @Override
  public Catalog catalog() {
    return facts.get().catalog();
  }

  @Override
  public VersionHistory history() {
    return facts.get().control().history();
  }

  @Override
  public List<Hold> holds() {
    return facts.get().control().holds().all();
  }

  @Override
  public boolean isLost(ChunkId manifest) {
    return lost.test(manifest);
  }

  /** For the groups that it builds. It must also copy those that others build. */
  @Override
  public long spareBytes() {
    return Math.max(1, DiskBudget.freeBytes(scratch) - ServerRows.RESERVE_BYTES)
            * groups.size()
            / Math.max(groups.size(), server.groups().size())
        + 1;
  }
}
