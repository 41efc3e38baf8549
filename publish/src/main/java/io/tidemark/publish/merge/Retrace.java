package io.tidemark.publish.merge;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import io.tidemark.core.RowChunk;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.roll.DeltaChunk;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.roll.StoredChunks;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows the keys of some changes through the log and through the versions since, beside what they
 * would be without those or any other void change. Safe on any thread.
 */
public final class Retrace implements Closeable {
  /** The changes that a revert leaves out, by their positions. */
  public record Undo(long version, LongPredicate changes, boolean overBuilds) {}

  /**
   * What one key comes to.
   *
   * @param doubted the names of the tags in doubt; none if only the row is, and null if nothing is
   * @param misfit whether a tag is not mended, as an increment would not fit it
   * @param repeated whether earlier reverts have taken back all of its changes already
   */
  public record Outcome(
      EncodedRow key,
      @Nullable EncodedRow actual,
      @Nullable EncodedRow mended,
      @Nullable List<byte[]> doubted,
      boolean misfit,
      boolean repeated) {}

  /** What a step is read from: its delta or else its chain, and any edits. */
  private record Stored(
      long time,
      @Nullable StoredChunks<DeltaChunk> delta,
      @Nullable StoredChain chain,
      @Nullable StoredChunks<DeltaChunk> edits) {}

  private final List<Step> steps;
  private final long after;
  private final long through;
  private final Undo own;
  private final List<Undo> earlier;
  private final ArrayDeque<AutoCloseable> open = new ArrayDeque<>();
  private final RollForward log;
  private final StoredChain start;
  private final List<Stored> stored = new ArrayList<>();

  /**
   * @param site its log is sifted for the keys of the revert's own changes
   * @param steps the first gives the rows to start from
   * @param own none of its changes is before the first step, and its version is past the last
   * @param earlier the reverts that stand
   */
  public Retrace(
      BuildSite site, List<Step> steps, long through, Undo own, List<Undo> earlier, Job job)
      throws IOException {
    this.steps = steps.subList(1, steps.size());
    this.through = through;
    this.own = own;
    this.earlier = earlier;
    after = steps.getFirst().position();
    try {
      start = opened(StoredChain.at(site, steps.getFirst().chain(), after, job));
      log = opened(new RollForward(site, after));
      log.extend(through, job);
      for (Step step : this.steps) {
        Transfer edits = step.basis() == null ? null : step.basis().edits();
        stored.add(
            new Stored(
                site.log().timeAt(step.position()),
                open(step.delta(), site, job),
                step.delta() != null
                    ? null
                    : opened(StoredChain.at(site, step.chain(), step.position(), job)),
                edits == null || site.versions().isLost(edits.manifest())
                    ? null
                    : open(edits, site, job)));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private @Nullable StoredChunks<DeltaChunk> open(
      @Nullable Transfer delta, BuildSite site, Job job) {
    return delta == null
        ? null
        : opened(
            new StoredChunks<>(
                site, delta.manifest(), Chunks.Fetch.TABLE, job, DeltaChunk::unpack));
  }

  private <T extends AutoCloseable> T opened(T part) {
    open.add(part);
    return part;
  }

  /** What reading every partition takes, for about so many keys. */
  public Weight weight(long keys) {
    Weight table = start.weight();
    long rows = Math.min(keys, Math.max(1, table.rows()));
    return table
        .plus(new Weight(rows * (table.bytes() / Math.max(1, table.rows())), keys).copies(8))
        .plus(log.weight());
  }

  /** Gives the rows as they read at the last position. */
  public List<Outcome> read(int partition) {
    var keys = new Keys();
    log.addSiftedKeys(partition, logged -> own.changes.test(logged.position()), keys);
    if (keys.isEmpty()) {
      return List.of();
    }
    var walk = new Walk(partition, keys);
    log.stretch(partition, keys).forEachPiece(walk::take);
    walk.stepBefore(Long.MAX_VALUE);
    walk.sweepThrough(through);
    return keys.all().stream().map(walk::outcome).toList();
  }

  private final class Walk {
    private final int partition;
    private final Keys keys;
    private final Map<EncodedRow, Shadow> shadows = new HashMap<>();
    private final List<Change> waiting = new ArrayList<>();
    private final List<Logged> waitingValid = new ArrayList<>();
    private final Keys fresh = new Keys();
    private final Rows replayed;
    private Rows actual;
    private int next;
    private long swept = after;

    Walk(int partition, Keys keys) {
      this.partition = partition;
      this.keys = keys;
      actual = start.read(partition, keys);
      replayed = copy();
    }

    private Rows copy() {
      var copy = new Rows(keys);
      actual.all().forEach(copy::add);
      return copy;
    }

    private Shadow shadow(EncodedRow key) {
      return shadows.computeIfAbsent(key, _ -> new Shadow(key, own.overBuilds));
    }

    void take(List<Logged> piece) {
      for (Logged logged : piece) {
        stepBefore(logged.position());
        EncodedRow key = EncodedRow.ofKey(logged.change().key());
        Shadow shadow = shadow(key);
        Shadow.Voided voided = voided(logged);
        if (voided == null) {
          shadow.takeValid(logged);
          waitingValid.add(logged);
        } else {
          shadow.takeVoid(logged.change(), voided);
          if (voided.voidFrom() == own.version) {
            fresh.add(key);
          }
        }
        waiting.add(logged.change());
      }
      applyWaiting();
    }

    /** Null if the change is valid. */
    private Shadow.@Nullable Voided voided(Logged logged) {
      boolean isOwn = own.changes.test(logged.position());
      List<Undo> undone =
          earlier.stream().filter(undo -> undo.changes.test(logged.position())).toList();
      if (!isOwn && undone.isEmpty()) {
        return null;
      }
      long voidFrom = undone.stream().mapToLong(Undo::version).min().orElse(own.version);
      boolean overwrites = logged.change().op() != Change.Op.INCREMENT;
      var hides = new BitSet();
      var overridden = new BitSet();
      var suspected = new BitSet();
      // To revert a change again takes back the word that a build since owed nothing to it.
      long lastRevert =
          isOwn ? own.version : undone.stream().mapToLong(Undo::version).max().orElseThrow();
      for (int i = next; i < steps.size(); i++) {
        Step step = steps.get(i);
        hides.set(i, overwrites && step.version() < voidFrom && step.mayLack(logged));
        for (Undo undo : undone) {
          if (undo.overBuilds && undo.version == step.version()) {
            overridden.set(i);
          }
          if (step.version() < lastRevert && step.mayBringBack(logged, undo.version)) {
            suspected.set(i);
          }
        }
      }
      return new Shadow.Voided(voidFrom, hides, overridden, suspected, isOwn);
    }

    private void applyWaiting() {
      actual.apply(waiting);
      var amiss = new IdentityHashMap<Change, Boolean>();
      replayed.apply(
          waitingValid.stream().map(Logged::change).toList(),
          (changes, _) -> amiss.put(changes.getLast(), true));
      for (Logged logged : amiss.isEmpty() ? List.<Logged>of() : waitingValid) {
        if (logged.change().op() == Change.Op.INCREMENT && amiss.containsKey(logged.change())) {
          shadow(EncodedRow.ofKey(logged.change().key())).noteMisfit(logged);
        }
      }
      waiting.clear();
      waitingValid.clear();
    }

    void sweepThrough(long position) {
      log.horizons().apply(partition, actual, swept, position);
      swept = position;
    }

    void stepBefore(long position) {
      for (; next < steps.size() && steps.get(next).position() < position; next++) {
        Step step = steps.get(next);
        Stored from = stored.get(next);
        applyWaiting();
        sweepThrough(step.position());
        Rows before = copy();
        if (from.delta != null) {
          from.delta.read(partition).forEach(chunk -> chunk.applyTo(partition, actual));
        } else {
          actual = Objects.requireNonNull(from.chain).read(partition, keys);
        }
        var version =
            new Shadow.Version(
                next,
                step,
                from.time,
                before,
                actual,
                from.edits == null ? null : edited(from.edits));
        keys.all().forEach(key -> shadow(key).follow(version, replayed));
      }
    }

    /** A whole row with no edit before it marks the deletion of a row that was absent. */
    private Map<EncodedRow, Shadow.Edited> edited(StoredChunks<DeltaChunk> record) {
      var edited = new HashMap<EncodedRow, Shadow.Edited>();
      for (DeltaChunk chunk : record.read(partition, keys)) {
        chunk.forEach(
            partition,
            (entry, row) -> {
              if (keys.contains(row)) {
                edited.computeIfAbsent(
                    row,
                    _ ->
                        new Shadow.Edited(
                            LaterBuilds.tags(row).keySet(),
                            BuildEdits.prefixes(row),
                            entry.kind() != RowChunk.Kind.ROW));
              }
            });
      }
      return edited;
    }

    Outcome outcome(EncodedRow key) {
      Shadow shadow = shadow(key);
      EncodedRow row = actual.at(key, log.time());
      EncodedRow mended = shadow.mended(row, replayed.at(key, log.time()));
      return new Outcome(
          key, row, mended, shadow.doubted(), shadow.hasMisfit(), !fresh.contains(key));
    }
  }

  @Override
  public void close() {
    Failures.closeAll(open);
  }
}
