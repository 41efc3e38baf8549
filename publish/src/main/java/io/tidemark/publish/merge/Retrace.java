package io.tidemark.publish.merge;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import io.tidemark.core.RowChunk;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Basis;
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
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows some keys from a position through the log and through the builds since, beside what they
 * would be without some of the changes. Safe on any thread.
 */
public final class Retrace implements Closeable {
  /**
   * From this position on, the rows are those of another chain.
   *
   * @param isDelta whether that chain's last link leads there from the rows so far
   * @param basis the build's, which says what its job had not seen. Null if that is not known, so
   *     that any earlier overwrite may have hidden its values
   * @param isUndo whether it only made up for changes that are left out here anyway
   */
  public record Step(
      long position, VersionChain chain, boolean isDelta, @Nullable Basis basis, boolean isUndo) {
    /** Whether the change was applied on top of the job's rows, and so may have hidden them. */
    private boolean wasUnder(Logged logged) {
      if (isUndo || logged.change().op() == Change.Op.INCREMENT) {
        return false;
      } else if (basis == null) {
        return true;
      }
      Long held = basis.offsets() == null ? null : basis.offsets().get(logged.source());
      return logged.position() > (basis.isChangedOnly() ? basis.at() : basis.first())
          && (held == null || logged.source().isEmpty() || logged.offset() > held);
    }
  }

  /**
   * Changes that are left out, by their positions.
   *
   * @param position where they were taken back, after which builds have not had them
   * @param overBuilds whether they were also taken back where a build had changed the same tag
   */
  public record Undo(LongPredicate changes, long position, boolean overBuilds) {}

  /**
   * What the keys of one partition come to.
   *
   * @param keeping without those changes, where a later build's word stands
   * @param overriding the same where it does not, for the tags that those changes touched
   * @param hidden whether those changes may have hidden a job's values in a row
   */
  public record Outcome(
      Collection<EncodedRow> keys,
      Rows actual,
      Rows keeping,
      Rows overriding,
      Predicate<EncodedRow> hidden) {}

  private final List<Step> steps;
  private final long after;
  private final long through;
  private final LongPredicate leftOut;
  private final List<Undo> earlier;
  private final ArrayDeque<AutoCloseable> open = new ArrayDeque<>();
  private final RollForward log;
  private final StoredChain start;
  private final Map<Step, StoredChain> chains = new HashMap<>();
  private final Map<Step, StoredChunks<DeltaChunk>> deltas = new HashMap<>();
  private final Map<Step, StoredChunks<DeltaChunk>> edits = new HashMap<>();
  private final Map<Step, Long> times = new HashMap<>();

  /**
   * @param site its log is sifted for the keys of the changes that are left out
   * @param steps the first gives the rows to start from
   * @param leftOut goes by the changes' positions, none of which is before the first step
   * @param earlier what the reverts among the steps left out
   */
  public Retrace(
      BuildSite site,
      List<Step> steps,
      long through,
      LongPredicate leftOut,
      List<Undo> earlier,
      Job job)
      throws IOException {
    this.steps = steps.subList(1, steps.size());
    this.through = through;
    this.leftOut = leftOut;
    this.earlier = earlier;
    after = steps.getFirst().position;
    try {
      start = opened(StoredChain.at(site, steps.getFirst().chain, after, job));
      log = opened(new RollForward(site, after));
      log.extend(through, job);
      for (Step step : this.steps) {
        times.put(step, site.log().timeAt(step.position));
        Transfer record = step.basis == null || step.isUndo ? null : step.basis.edits();
        if (record != null && !site.versions().isLost(record.manifest())) {
          edits.put(
              step,
              opened(
                  new StoredChunks<>(
                      site, record.manifest(), Chunks.Fetch.TABLE, job, DeltaChunk::unpack)));
        }
        if (step.isDelta) {
          deltas.put(
              step,
              opened(
                  new StoredChunks<>(
                      site,
                      step.chain.last().manifest(),
                      Chunks.Fetch.TABLE,
                      job,
                      DeltaChunk::unpack)));
        } else {
          chains.put(step, opened(StoredChain.at(site, step.chain, step.position, job)));
        }
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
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

  /** The Unix second of the last position. */
  public long time() {
    return log.time();
  }

  public Outcome read(int partition) {
    var keys = new Keys();
    log.addSiftedKeys(partition, logged -> leftOut.test(logged.position()), keys);
    var walk = new Walk(partition, keys);
    if (!keys.isEmpty()) {
      log.stretch(partition, keys).forEachPiece(walk::take);
      walk.stepBefore(Long.MAX_VALUE);
      walk.sweepThrough(through);
    }
    return new Outcome(
        keys.all(), walk.actual, walk.keeping.rows, walk.overriding.rows, walk.hidden::anyIn);
  }

  private final class Walk {
    private final int partition;
    private final Keys keys;
    private final Shadow keeping;
    private final Shadow overriding;
    private final HiddenValues hidden = new HiddenValues();
    private final List<Logged> waiting = new ArrayList<>();
    private Rows actual;
    private int next;
    private long swept = after;

    Walk(int partition, Keys keys) {
      this.partition = partition;
      this.keys = keys;
      actual = start.read(partition, keys);
      keeping = new Shadow(copy());
      overriding = new Shadow(copy());
    }

    private Rows copy() {
      var copy = new Rows(keys);
      actual.all().forEach(copy::add);
      return copy;
    }

    void take(List<Logged> piece) {
      for (Logged logged : piece) {
        stepBefore(logged.position());
        if (logged.change().op() == Change.Op.ERASE) {
          keeping.forget(logged.change());
          overriding.forget(logged.change());
        } else if (leftOut.test(logged.position())) {
          note(logged, keeping, new Undo(leftOut, Long.MAX_VALUE, false));
          note(logged, overriding, new Undo(leftOut, Long.MAX_VALUE, true));
          IntStream.range(next, steps.size())
              .filter(step -> steps.get(step).wasUnder(logged))
              .forEach(step -> hidden.hide(logged.change(), step));
        }
        for (Undo undo : earlier) {
          if (undo.changes.test(logged.position())) {
            note(logged, keeping, undo);
            note(logged, overriding, undo);
          }
        }
        if (stays(logged)) {
          hidden.overwrite(logged.change());
        }
        waiting.add(logged);
      }
      applyWaiting();
    }

    private void note(Logged logged, Shadow shadow, Undo undo) {
      if (next < steps.size() && undo.overBuilds) {
        Change change = logged.change();
        if (change.op().replaces()) {
          applyWaiting();
        }
        shadow.spare(
            change,
            change.op().replaces()
                ? actual.at(EncodedRow.ofKey(change.key()), change.time())
                : null,
            undo.position);
      }
      for (int i = next;
          !undo.overBuilds && i < steps.size() && steps.get(i).position < undo.position;
          i++) {
        if (steps.get(i).wasUnder(logged)) {
          shadow.doubt(logged.change(), i);
        }
      }
    }

    private boolean stays(Logged logged) {
      return !leftOut.test(logged.position())
          && earlier.stream().noneMatch(undo -> undo.changes.test(logged.position()));
    }

    private void applyWaiting() {
      actual.apply(waiting.stream().map(Logged::change).toList());
      List<Change> others = waiting.stream().filter(this::stays).map(Logged::change).toList();
      keeping.rows.apply(others);
      overriding.rows.apply(others);
      waiting.clear();
    }

    void sweepThrough(long position) {
      log.horizons().apply(partition, actual, swept, position);
      swept = position;
    }

    void stepBefore(long position) {
      for (; next < steps.size() && steps.get(next).position < position; next++) {
        Step step = steps.get(next);
        applyWaiting();
        sweepThrough(step.position);
        Rows before = copy();
        if (step.isDelta) {
          Objects.requireNonNull(deltas.get(step))
              .read(partition)
              .forEach(chunk -> chunk.applyTo(partition, actual));
        } else {
          actual = Objects.requireNonNull(chains.get(step)).read(partition, keys);
        }
        if (!step.isUndo) {
          var build =
              new Shadow.Build(
                  next,
                  step.position,
                  Objects.requireNonNull(times.get(step)),
                  before,
                  actual,
                  edited(step));
          hidden.follow(build);
          for (EncodedRow key : keys.all()) {
            keeping.follow(build, key);
            overriding.follow(build, key);
          }
        }
      }
    }

    /** What the job of a build of changed rows says that it changed; null if it may be anything. */
    private @Nullable Map<EncodedRow, Shadow.Touched> edited(Step step) {
      StoredChunks<DeltaChunk> record = edits.get(step);
      if (record == null) {
        return null;
      }
      var edited = new HashMap<EncodedRow, Shadow.Touched>();
      for (DeltaChunk chunk : record.read(partition, keys)) {
        chunk.forEach(
            partition,
            (entry, row) -> {
              if (keys.contains(row) && !BuildEdits.isWholeRow(entry)) {
                edited
                    .computeIfAbsent(row, _ -> new Shadow.Touched())
                    .add(entry.kind() == RowChunk.Kind.TOMBSTONE, row.tags());
              }
            });
      }
      return edited;
    }
  }

  @Override
  public void close() {
    Failures.closeAll(open);
  }
}
