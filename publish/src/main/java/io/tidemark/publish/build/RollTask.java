package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.RowChunk;
import io.tidemark.core.VersionChain;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Rolls a stored chain on to a position, and writes its rows there as a {@link RolledSnapshot}. */
record RollTask(int piece, VersionChain from, long position) implements Task<Yield> {
  private record Part(BuildTotals totals, RowChunk rest) {}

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
