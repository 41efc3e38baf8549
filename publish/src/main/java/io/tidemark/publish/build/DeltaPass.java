package io.tidemark.publish.build;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.RowChunk;
import io.tidemark.publish.build.DeltaTask.Limit;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.log.VoidChanges;
import io.tidemark.publish.merge.Divergence;
import io.tidemark.publish.merge.Findings;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.RowSource;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pass that writes some groups' share of a delta. It reads only the keys that may differ from
 * its base, where those are known, and gives up once it shows itself too large.
 */
final class DeltaPass {
  /** Partitions are random samples of the table, so this many show the trend of a large one. */
  private static final int TELLING_PARTITIONS = 8;

  private static final long TELLING_BYTES = 16 << 20;
  private static final int TELLING_ROWS = 1_000;

  /** What one partition gave. {@code gain} is the new version's excess over the base. */
  private record Part(int partition, BuildTotals gain, Difference difference, RowChunk rest) {}

  private final RowSite site;
  private final Plan plan;
  private final Limit limit;
  private final Job job;
  private final ChunkOutput output;
  private final DiskBudget room;
  private final Findings findings;
  private BuildTotals gain = BuildTotals.ZERO;
  private Difference difference = Difference.NONE;

  private final CompletableFuture<Boolean> promising = new CompletableFuture<>();
  private int partitions;
  private long seenBytes;
  private volatile boolean tooLarge;

  DeltaPass(RowSite site, Plan plan, Limit limit, Findings findings, Piece piece, Job job) {
    this.site = site;
    this.plan = plan;
    this.limit = limit;
    this.findings = findings;
    this.job = job;
    room = piece.room;
    output = piece.output(0);
  }

  /**
   * @param olds the base's rows at the position
   * @param onPromise runs once, as soon as the pass is likely to stay within the limit
   */
  Written run(
      RowSource olds,
      long position,
      Divergence divergence,
      RollForward log,
      @Nullable Witness witness,
      Runnable onPromise) {
    promising.thenRun(onPromise);

    List<Stamp> stamps = List.of(plan.seam().stamp(), Stamp.at(position));
    Weight weight =
        divergence.isKnown()
            ? plan.rows().weightBeside(olds.weight())
            : plan.rows().weight().plus(olds.weight());
    site.workers()
        .<Optional<Part>>eachPartition(
            job,
            "building",
            site.partitions(),
            () -> weight.copies(3).plus(log.weight()),
            partition ->
                () -> {
                  if (tooLarge) {
                    return Optional.empty();
                  }
                  Rows next = plan.rows().read(partition, suspects(partition, divergence, log));
                  Rows before = olds.read(partition, next.scope());
                  findings.roll(partition, List.of(next, before), stamps, log);
                  return Optional.of(write(partition, before, next, witness));
                },
            part -> {
              part.ifPresent(this::add);
              checkRoom();
              Optional.ofNullable(witness).ifPresent(Witness::flush);
            });
    return new Written(tooLarge ? List.of() : output.chunks(), gain, difference, !tooLarge, 0, 0);
  }

  private void checkRoom() {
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
    VoidChanges voids = findings.voids();
    if (keys != null && at != null && !(stamp.equals(Stamp.at(at)) && voids.isEmpty())) {
      // Equal rows stay equal only if they take the same changes.
      log.addKeys(
          partition,
          change -> voids.has(change.position()) || stamp.lacks(change) != (change.position() > at),
          keys);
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
        partition,
        BuildTotals.of(next.all()).minus(BuildTotals.of(before.all())),
        found.stream()
            .reduce(Difference.NONE, Difference::plus)
            .tallied(before, next, !plan.store()),
        rest);
  }

  private void add(Part part) {
    gain = gain.plus(part.gain());
    difference = difference.plus(part.difference());
    output.join(part.rest());
    double share = (double) ++partitions / Partitions.COUNT;
    seenBytes = output.bytesOf(part.partition() + 1);
    boolean tooMany = difference.rows() > margin(partitions) * share * limit.rows();
    boolean tooLong = seenBytes > margin(partitions) * share * limit.bytes();
    if (difference.rows() >= TELLING_ROWS
        && (tooMany
            || (tooLong && (partitions >= TELLING_PARTITIONS || seenBytes > TELLING_BYTES)))) {
      tooLarge = true;
    } else if (!tooMany && !tooLong && (seenBytes > 0 || difference.rows() < TELLING_ROWS)) {
      promising.complete(true);
    }
  }

  /**
   * By what factor so many partitions must pass their share of a limit to show that the whole will.
   * It shrinks as they add up, or a delta a little too large would be written to its end for
   * nothing. One that is misjudged lies so near the limit that it would have saved little.
   */
  static double margin(int partitions) {
    return 1 + 0.2 * TELLING_PARTITIONS / Math.max(TELLING_PARTITIONS, partitions);
  }

  /** What a whole delta would come to, by the partitions so far. */
  DeltaTask.Trend trend() {
    double scale = (double) Partitions.COUNT / Math.max(1, partitions);
    return new DeltaTask.Trend(
        (long) (scale * seenBytes),
        (long) (scale * (difference.changed() + difference.removed())),
        (long) (scale * gain.bytes()));
  }
}
