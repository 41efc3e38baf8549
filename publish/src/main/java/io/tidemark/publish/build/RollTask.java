package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.RowChunk;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.RolledSnapshot;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.merge.Found;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Rolls a stored chain on to a position, and writes its rows there as a {@link RolledSnapshot}. */
record RollTask(int piece, VersionChain from, long position) implements Task<Yield> {
  private record Part(BuildTotals totals, RowChunk rest) {}

  /**
   * Rolls a chain on to the end of a batch, and has a majority hold the result. The caller keeps
   * the log held.
   */
  static RolledSnapshot make(BuildSite site, long version, VersionChain from, long through, Job job)
      throws IOException {
    Job own = job.branch();
    long position = Math.max(through, from.last().position());
    try (var crew = new Crew(site, own);
        var pieces = new Pieces(crew, own)) {
      crew.each(new RollTask(pieces.id, from, position), own, pieces::add);
      BuildTotals totals = pieces.output(0).totals();
      Cursors cursors = site.sources().cursors().withBuilt(site.sources().builtMillis(version));
      var rolled =
          new RolledSnapshot(
              version, pieces.finish(0, totals.describe(version, 0, position, site, own), cursors));
      replicate(rolled, site.versions(), totals.bytes(), own);
      return rolled;
    }
  }

  /** It takes its name only once a majority has it, so nobody waits for one origin's chunks. */
  private static void replicate(RolledSnapshot rolled, Versions versions, long rowBytes, Job job) {
    var unnamed = new Shipment(rolled.shipment().name() + "-copying");
    try {
      job.awaitTable(versions.replicate(unnamed, List.of(rolled.snapshot().manifest())), rowBytes);
      job.await(versions.replicate(rolled.shipment(), List.of(rolled.snapshot().manifest())));
    } finally {
      var _ = versions.release(unnamed.name());
    }
  }

  @Override
  public void run(Share share, RowSite site, Job job, Consumer<Yield> results) throws IOException {
    Piece own = share.start(piece, site, /* stores= */ true);
    own.room.check(site.groups().shareOf(from.bytes()));
    ChunkOutput output = own.output(0);
    var totals = new BuildTotals[] {BuildTotals.ZERO};
    try (var stored = new StoredChain(site, from, Chunks.Fetch.TABLE, job)) {
      stored.rollTo(position, job);
      site.workers()
          .eachPartition(
              job,
              "rolling a retired version forward",
              site.partitions(),
              () -> stored.weight().copies(2).plus(stored.logWeight()),
              partition -> () -> write(partition, stored.read(partition, null), output),
              part -> {
                totals[0] = totals[0].plus(part.totals());
                output.join(part.rest());
                own.room.check(output.bytes());
              });
    }
    results.accept(
        new Yield(
            List.of(new Written(output.chunks(), totals[0], Difference.NONE, true, 0, 0)),
            Found.NOTHING,
            null));
  }

  private static Part write(int partition, Rows rows, ChunkOutput output) {
    return new Part(BuildTotals.of(rows.all()), output.write(partition, rows.byShard()));
  }
}
