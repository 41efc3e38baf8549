package io.tidemark.publish.build;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Cursors;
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
      rolled.replicate(site.versions(), totals.bytes(), own);
      return rolled;
    }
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
