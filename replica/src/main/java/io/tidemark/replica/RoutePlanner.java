package io.tidemark.replica;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.EpochHistory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the first step of the way to a version that moves the fewest bytes.
 *
 * @param history that of the catalog which lists them
 * @param logAfter the origins hold the log after this position
 * @param usable whether a step of these transfers may be tried
 * @param link whether a way may lead through a version by this delta, which serves it for a while
 * @param tooLarge whether a version has failed to fit
 * @param bytes what is left to download of a transfer
 * @param logBytes what is left to download of the log between two positions
 */
record RoutePlanner(
    List<Version> versions,
    EpochHistory history,
    long logAfter,
    Predicate<List<Transfer>> usable,
    BiPredicate<Version, Transfer> link,
    LongPredicate tooLarge,
    ToLongFunction<Transfer> bytes,
    LongBinaryOperator logBytes) {
  private record Way(@Nullable Step first, long bytes) {
    boolean isSwitch() {
      return bytes == 0 && first != null && first.kind() == Step.Kind.ROLLBACK;
    }
  }

  /** The version's chain, or null if none is on offer. */
  @Nullable Step snapshot(long version) {
    return versions.stream()
        .filter(offered -> offered.number() == version)
        .findFirst()
        .flatMap(offered ->
            Optional.ofNullable(offered.chain())
                .filter(chain -> usable.test(chain.links()))
                .map(chain ->
                    Step.chain(version, chain).committedIn(history.upTo(offered.commit()))))
        .orElse(null);
  }

  /**
   * The first step from a sound state that can follow the log; null if following is all it takes,
   * or if there is no way.
   *
   * @param kept the version that is kept beside it; 0 if none is
   * @param reloadMargin the least that loading the served version afresh must save, in bytes, by
   *     the position of its snapshot
   */
  @Nullable Step from(
      long version, long kept, long position, long wanted, LongUnaryOperator reloadMargin) {
    Way byLog = throughDeltas(version, kept, position, wanted).get(wanted);
    byLog = byLog != null ? byLog : inOneStep(version, position, wanted);
    Step snapshot = snapshot(wanted);
    if (snapshot == null || byLog == null || byLog.isSwitch()) {
      return byLog == null ? snapshot : byLog.first();
    }
    // Both ways need the log past the later of the two positions, so that does not count.
    long at = snapshot.transfer().position();
    long bySnapshotBytes =
        snapshot.links().stream().mapToLong(bytes).sum() + logBytes.applyAsLong(at, position);
    long byLogBytes = byLog.bytes() + logBytes.applyAsLong(position, at);
    long margin = wanted == version ? reloadMargin.applyAsLong(at) : 0;
    return bySnapshotBytes + margin < byLogBytes ? snapshot : byLog.first();
  }

  /**
   * Deltas that lead from one version to the wanted one, as one step. The versions on the way are
   * never served, so no digest need vouch for them. A snapshot would take memory, and a replay, for
   * every row that has changed since it was written.
   */
  private @Nullable Way inOneStep(long version, long position, long wanted) {
    return versions.stream()
        .filter(target -> target.number() == wanted)
        .flatMap(target ->
            DeltaPath.all(versions, version, wanted).stream()
                .filter(path -> path.from() >= Math.min(position, logAfter))
                .filter(path -> usable.test(path.deltas()) && path.through().noneMatch(tooLarge))
                .map(path ->
                    new Way(
                        Step.deltas(wanted, path.deltas())
                            .committedIn(history.upTo(target.commit())),
                        path.deltas().stream().mapToLong(bytes).sum()
                            + logBytes.applyAsLong(Math.min(path.from(), position), position))))
        .min(Comparator.comparingLong(Way::bytes))
        .orElse(null);
  }

  private static List<Step> stepsTo(Version target) {
    return Stream.concat(
            Stream.ofNullable(Step.rollback(target)),
            target.deltas().stream().map(delta -> Step.delta(target.number(), delta)))
        .toList();
  }

  private Map<Long, Way> throughDeltas(long version, long kept, long position, long wanted) {
    var ways = new HashMap<Long, Way>();
    ways.put(version, new Way(null, 0));
    for (Version target : versions) {
      for (Step step : stepsTo(target)) {
        Transfer delta = step.transfer();
        boolean rollback = step.kind() == Step.Kind.ROLLBACK;
        Way toBase = ways.get(rollback && delta.base() == kept ? version : delta.base());
        boolean replayable = rollback || delta.position() >= Math.min(position, logAfter);
        boolean open =
            usable.test(step.links()) && (target.number() == wanted || link.test(target, delta));
        if (toBase != null && target.number() > version && replayable && open) {
          Step first =
              toBase.first() == null
                  ? step.committedIn(history.upTo(target.commit()))
                  : toBase.first();
          long replay = rollback ? 0 : logBytes.applyAsLong(delta.position(), position);
          var way = new Way(first, toBase.bytes() + bytes.applyAsLong(delta) + replay);
          ways.merge(target.number(), way, (a, b) -> a.bytes() <= b.bytes() ? a : b);
        }
      }
    }
    return ways;
  }
}
