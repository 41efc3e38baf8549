package io.tidemark.publish.build;

import io.tidemark.api.publish.Partitions;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Manifest;
import io.tidemark.core.RowChunk;
import io.tidemark.core.VersionChain;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Versions;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A retired version's rows at a later position than its chain gives them, which spares a rollback
 * the log between. It is only a saving: a hold keeps it on the origins, no host loads it, and the
 * version's own chain stays.
 */
record RolledSnapshot(long version, Transfer snapshot) {
  private static final String PREFIX = new Shipment("rolled-").forRollback().name();
  private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d+)-(\\d+)-(\\d+)");

  /** Those that are held, each with its hold's name in {@link #shipment}. */
  static Stream<RolledSnapshot> all(Versions versions) {
    return versions.holds().stream().flatMap(RolledSnapshot::of);
  }

  private static Stream<RolledSnapshot> of(Hold hold) {
    Matcher name = NAME.matcher(hold.name());
    if (hold.kind() != Hold.Kind.REPLICATION || hold.manifests().isEmpty() || !name.matches()) {
      return Stream.empty();
    }
    long position = Long.parseLong(name.group(2));
    long bytes = Long.parseLong(name.group(3));
    return Stream.of(
        new RolledSnapshot(
            Long.parseLong(name.group(1)),
            new Transfer(hold.manifests().getFirst(), 0, position, bytes)));
  }

  /** Of the version's own chain and its rolled snapshots, the one that needs the least log. */
  static VersionChain latest(Versions versions, long version, VersionChain own) {
    return Stream.concat(
            Stream.of(own),
            all(versions)
                .filter(each -> each.version == version)
                .filter(each -> !versions.isLost(each.snapshot.manifest()))
                .map(each -> new VersionChain(each.snapshot)))
        .max(Comparator.comparingLong(chain -> chain.snapshot().position()))
        .orElseThrow();
  }

  Shipment shipment() {
    return new Shipment(PREFIX + version + "-" + snapshot.position() + "-" + snapshot.bytes());
  }

  private record Part(BuildTotals totals, RowChunk rest) {}

  /**
   * Rolls a chain on to the end of a batch, and has a majority hold the result. The caller keeps
   * the log held.
   */
  static RolledSnapshot make(BuildSite site, long version, VersionChain from, long through, Job job)
      throws IOException {
    try (var room = new DiskBudget(site, /* stores= */ true);
        var stored = new StoredChain(site, from, Chunks.Fetch.TABLE, job);
        var output = new ChunkOutput(site.chunks().write())) {
      room.check(from.bytes());
      long position = stored.rollTo(through, job);
      var totals = new BuildTotals[] {BuildTotals.ZERO};
      site.workers()
          .eachPartition(
              job,
              "rolling a retired version forward",
              Partitions.COUNT,
              stored.weight().copies(2).plus(stored.logWeight()),
              partition -> () -> write(partition, stored.read(partition, null), output),
              part -> {
                totals[0] = totals[0].plus(part.totals());
                output.join(part.rest());
                room.check(output.bytes());
              });
      Manifest manifest = output.manifest(totals[0].describe(version, 0, position, site, job));
      var rolled = new RolledSnapshot(version, output.finish(manifest, null));
      rolled.replicate(site.versions(), totals[0].bytes(), job);
      return rolled;
    }
  }

  private static Part write(int partition, Rows rows, ChunkOutput output) {
    return new Part(BuildTotals.of(rows.all()), output.write(partition, rows.byShard()));
  }

  /** It takes its name only once a majority has it, so nobody waits for one origin's chunks. */
  private void replicate(Versions versions, long rowBytes, Job job) {
    var unnamed = new Shipment(shipment().name() + "-copying");
    try {
      job.awaitTable(versions.replicate(unnamed, List.of(snapshot.manifest())), rowBytes);
      job.await(versions.replicate(shipment(), List.of(snapshot.manifest())));
    } finally {
      var _ = versions.release(unnamed.name());
    }
  }
}
