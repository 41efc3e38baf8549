package io.tidemark.publish.build;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Cursors;
import io.tidemark.core.GroupDigests;
import io.tidemark.core.Manifest;
import io.tidemark.core.RowChunk;
import io.tidemark.core.VersionChain;
import io.tidemark.store.Scan;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One delta in the making. It reads only the keys that may differ from its base, where those are
 * known, and gives up once it shows itself too large. Closing it deletes what was not finished.
 */
final class DeltaBuild implements Closeable {
  /** Partitions are random samples of the table, so this many show the trend of a large one. */
  private static final int TELLING_PARTITIONS = 8;

  private static final int TELLING_ROWS = 1_000;

  /**
   * The most that it may take as it travels, and the most rows that it may name.
   *
   * @param optional whether the version can do without it, and so does if the disks lack the room
   */
  record Limit(long bytes, long rows, boolean optional) {
    /** For a delta that only spares some hosts this chain. */
    static Limit beside(VersionChain chain) {
      return new Limit(
          (long) (Build.MAX_DELTA * chain.bytes()), Long.MAX_VALUE, /* optional= */ true);
    }
  }

  /** What one partition gave. {@code gain} is the new version's excess over the base. */
  private record Part(BuildTotals gain, Difference difference, RowChunk rest) {}

  private final BuildSite site;
  private final Plan plan;
  private final long base;
  private final Job job;
  private final ChunkOutput output;
  private final DiskBudget room;
  private @Nullable Findings findings;
  private BuildTotals old = BuildTotals.ZERO;
  private BuildTotals gain = BuildTotals.ZERO;
  private Difference difference = Difference.NONE;
  private @Nullable Manifest manifest;
  private long position;
  private int partitions;
  private volatile boolean tooLarge;

  DeltaBuild(BuildSite site, Plan plan, long base, Job job) {
    this.site = site;
    this.plan = plan;
    this.base = base;
    this.job = job;
    room = new DiskBudget(site, plan.store());
    output = new ChunkOutput(plan.store() ? site.chunks().write() : null);
  }

  /** Builds it at a recent position, and says whether it has stayed within the limit. */
  boolean run(Limit limit, @Nullable Witness witness) throws IOException {
    job.report("waiting for the live table", 0);
    long head = job.await(site.versions().sync());
    Plan.Kin kin = Objects.requireNonNullElse(plan.kin(), new Plan.Kin(0, null));
    // The base's totals stand for all the rows that are not read, so its position is the delta's.
    try (Scan scan = job.await(site.versions().scan(base, head), Scan::close);
        var divergence = new Divergence(site, kin.version(), base, job)) {
      position = scan.position();
      old =
          new BuildTotals(scan.rows(), scan.rowBytes(), GroupDigests.ofShards(scan.shardDigests()));
      ErasedRows erased = plan.restores() ? ErasedRows.NONE : ErasedRows.at(position, site, job);

      long after = plan.logAfter(erased, site.catalog().logAfter());
      try (var fresh =
              new RollForward(
                  site, Math.min(after, Objects.requireNonNullElse(kin.position(), after)));
          var found = new Findings(site, plan, erased, base, position, job)) {
        findings = found;
        compare(new ScannedRows(scan), divergence, plan.log(fresh, position, job), limit, witness);
      }
    }
    if (!tooLarge) {
      manifest = output.manifest(totals().describe(plan.number(), base, position, site, job));
    }
    return !tooLarge && output.bytes() <= limit.bytes() && difference.rows() <= limit.rows();
  }

  private void compare(
      RowSource olds,
      Divergence divergence,
      RollForward log,
      Limit limit,
      @Nullable Witness witness) {

    List<Stamp> stamps = List.of(plan.seam().stamp(), Stamp.at(position));
    Weight weight =
        divergence.isKnown()
            ? plan.rows().weightBeside(olds.weight())
            : plan.rows().weight().plus(olds.weight());
    site.workers()
        .<Optional<Part>>eachPartition(
            job,
            "building",
            Partitions.COUNT,
            weight.copies(3).plus(log.weight()),
            partition ->
                () -> {
                  if (tooLarge) {
                    return Optional.empty();
                  }
                  Rows next = plan.rows().read(partition, suspects(partition, divergence, log));
                  Rows before = olds.read(partition, next.scope());
                  findings().roll(partition, List.of(next, before), stamps, log);
                  return Optional.of(write(partition, before, next, witness));
                },
            part -> {
              part.ifPresent(done -> add(done, limit));
              checkRoom(limit);
              Optional.ofNullable(witness).ifPresent(Witness::flush);
            });
  }

  private void checkRoom(Limit limit) {
    if (!limit.optional()) {
      room.check(output.bytes());
    } else if (!room.allows(output.bytes())) {
      tooLarge = true;
    }
  }

  /** The keys that may differ from the base's even where the rows are their kin's; null for all. */
  private @Nullable Keys suspects(int partition, Divergence divergence, RollForward log) {
    Keys keys = divergence.in(partition);
    Long at = plan.kin() == null ? null : plan.kin().position();
    Stamp stamp = plan.seam().stamp();
    if (keys != null && at != null && !stamp.equals(Stamp.at(at))) {
      // Equal rows stay equal only if they lack the same changes.
      log.addKeys(partition, change -> stamp.lacks(change) != (change.position() > at), keys);
    }
    return keys;
  }

  private Part write(int partition, Rows before, Rows next, @Nullable Witness witness) {
    next.dropShared(before);
    List<List<EncodedRow>> olds = before.byShard();
    List<List<EncodedRow>> news = next.byShard();
    var found = new ArrayList<Difference>();
    RowChunk rest =
        output.write(
            partition,
            (shard, entries) ->
                found.add(
                    Difference.write(entries, before, olds.get(shard), next, news.get(shard))));
    if (witness != null) {
      witness.see(partition, before, next);
    }
    return new Part(
        BuildTotals.of(next.all()).minus(BuildTotals.of(before.all())),
        found.stream().reduce(Difference.NONE, Difference::plus),
        rest);
  }

  private void add(Part part, Limit limit) {
    gain = gain.plus(part.gain());
    difference = difference.plus(part.difference());
    output.join(part.rest());
    double share = (double) ++partitions / Partitions.COUNT;
    if (difference.rows() >= TELLING_ROWS
        && (difference.rows() > 1.2 * share * limit.rows()
            || (partitions >= TELLING_PARTITIONS
                && output.bytesOf(partitions) > 1.2 * share * limit.bytes()))) {
      tooLarge = true;
    }
  }

  long base() {
    return base;
  }

  long position() {
    return position;
  }

  BuildTotals totals() {
    return old.plus(gain);
  }

  BuildTotals baseTotals() {
    return old;
  }

  Difference difference() {
    return difference;
  }

  Findings findings() {
    return Objects.requireNonNull(findings);
  }

  /** As it travels. */
  long bytes() {
    return output.bytes();
  }

  Manifest manifest() {
    return Objects.requireNonNull(manifest);
  }

  /** Makes it durable here. */
  Transfer finish(Cursors cursors) throws IOException {
    room.keep();
    return output.finish(manifest(), cursors);
  }

  @Override
  public void close() {
    room.close();
    Optional.ofNullable(findings).map(Findings::edits).ifPresent(Edits::close);
    output.close();
  }
}
