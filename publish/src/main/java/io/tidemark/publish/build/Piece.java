package io.tidemark.publish.build;

import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.publish.merge.BuildEdits;
import io.tidemark.publish.merge.Findings;
import io.tidemark.publish.work.Job;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Share} keeps of a draft until it is committed or given up. One task at a time, but
 * a cancelled one may still be running when it is closed.
 */
final class Piece implements Closeable {
  /** The index of the output that records a build's {@link BuildEdits}. */
  static final int EDITS = -1;

  final DiskBudget room;

  private final RowSite site;
  final boolean stores;
  private final Map<Integer, ChunkOutput> outputs = new TreeMap<>();
  private @Nullable Witness witness;
  private boolean closed;

  Piece(RowSite site, boolean stores) {
    this.site = site;
    this.stores = stores;
    room = new DiskBudget(site, stores);
  }

  private void requireOpen() {
    if (closed) {
      throw new CancellationException("the draft has been given up");
    }
  }

  synchronized ChunkOutput output(int index) {
    requireOpen();
    return outputs.computeIfAbsent(index, _ -> new ChunkOutput(site, stores));
  }

  synchronized Witness witness() throws IOException {
    requireOpen();
    witness = witness != null ? witness : new Witness(site);
    return witness;
  }

  /** Takes over the edits' output, if there is one. */
  synchronized Findings findings(Plan plan, ErasedRows erased, long base, long position, Job job)
      throws IOException {
    requireOpen();
    var findings = new Findings(site, plan, erased, base, position, job);
    Optional.ofNullable(findings.edits()).ifPresent(edits -> outputs.put(EDITS, edits.output()));
    return findings;
  }

  /** Null unless it records edits. */
  @Nullable List<Manifest.Chunk> edits() {
    return outputs.containsKey(EDITS) ? output(EDITS).chunks() : null;
  }

  ChunkId seal(int output, Manifest manifest) throws IOException {
    room.keep();
    return Objects.requireNonNull(outputs.get(output)).finish(manifest);
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    room.close();
    outputs.values().forEach(ChunkOutput::close);
    if (witness != null) {
      witness.close();
    }
  }
}
