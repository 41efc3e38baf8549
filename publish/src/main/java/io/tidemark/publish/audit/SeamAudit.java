package io.tidemark.publish.audit;

import static java.util.Comparator.comparingDouble;

import io.tidemark.api.publish.Partitions;
import io.tidemark.publish.build.LiveRows;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.upload.BuiltRows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks a build's stamp by looking in the build for the changes on both sides of it: first against
 * the mistakes that the origins' records suggest, and then against any place that a search finds.
 *
 * @param erased keys that prove nothing, as the job may have kept their rows or dropped them
 */
public record SeamAudit(
    Log log, LiveRows live, BuiltRows build, Predicate<byte[]> erased, Workers workers, Job job) {
  /** A look reaches this many changes to each side, unless it has cause to go further. */
  public static final long NEAR = 200_000;

  /** How much of a large build is read for a sample. */
  private static final long READ_BYTES = 256 << 20;

  /** Audits against the log after {@code logAfter}, which the caller holds. */
  public AuditVerdict run(Rivals known, long logAfter, long head) {
    Seam seam = known.seam();
    List<Rival> rivals = known.all(head);
    var witnesses = new Witnesses(this, seam, rivals, logAfter, known.last(head), head);
    if (known.travelled() && build.isChangedOnly()) {
      // Such a build names a row in order to change it, so bringing one back shows nothing.
      witnesses.traces.keySet().removeIf(Spot::isRow);
    }
    List<Duel> duels = witnesses.duels(known.vouched());
    Optional<Duel> lost =
        duels.stream().filter(Duel::provesRival).max(comparingDouble(Duel::score));
    Search.Result search =
        new Search(this, known.vouched() || known.isFirstCut()).run(seam, logAfter, head);
    // A rival names the cause, but only the search can say that the build stands somewhere else.
    if (lost.isPresent() && agrees(lost.get().rival(), search.fits())) {
      return AuditVerdict.lostTo(lost.get().rival());
    } else if (!search.fits().isEmpty()) {
      return AuditVerdict.fitting(search.fits(), seam.stamp());
    }
    List<Rival> found = known.vouched() ? List.of() : searched(known, witnesses, search, head);
    List<Duel> more =
        found.isEmpty()
            ? List.of()
            : new Witnesses(this, seam, found, logAfter, head, head).duels(false);
    List<Duel> all = Stream.concat(more.stream(), duels.stream()).toList();
    return all.stream()
        .filter(duel -> duel.provesRival() || duel.isLostByDefault())
        .findFirst()
        .map(duel -> AuditVerdict.lostTo(duel.rival()))
        .orElseGet(() ->
            AuditVerdict.passed(
                search.near()
                    && all.stream().allMatch(duel -> duel.score() <= 0)
                    && witnesses.edges.exact(witnesses.traces)));
  }

  /** Whether a rival stands within a few changes of each place that the search found. */
  private static boolean agrees(Rival rival, Map<String, Long> fits) {
    return fits.entrySet().stream()
        .allMatch(fit ->
            rival.fits().containsKey(fit.getKey())
                && Math.abs(rival.fits().getOrDefault(fit.getKey(), 0L) - fit.getValue()) <= 100);
  }

  /** The places that undone removals and busy counters point to. */
  private List<Rival> searched(Rivals known, Witnesses witnesses, Search.Result search, long head) {
    Seam seam = known.seam();
    var rivals = new ArrayList<Rival>();
    if (!search.beforeRemovals().isEmpty()) {
      var fits = new TreeMap<String, Long>();
      search.beforeRemovals().forEach((axis, fit) -> fits.put(axis, fit.place()));
      long first =
          search.beforeRemovals().values().stream()
              .mapToLong(Evidence.Fit::position)
              .min()
              .orElseThrow();
      rivals.add(
          Rival.searched("rows or tags that were removed are back", seam.stamp(), fits, first));
    }
    var counters = new CounterSearch(witnesses.traces, seam.stamp(), known.beforeNewest());
    if (counters.worthwhile()) {
      read(witnesses.after, head, _ -> true, counters::see);
    }
    if (!counters.fits().isEmpty()) {
      rivals.add(Rival.searched("by its counters", seam.stamp(), counters.fits(), witnesses.after));
    }
    return rivals;
  }

  /** How many of the build's partitions a sample takes. */
  int partitions() {
    return Math.clamp(
        Partitions.COUNT * READ_BYTES / Math.max(1, build.weight().bytes()),
        Partitions.COUNT / 16,
        Partitions.COUNT);
  }

  /** Visits in order the changes to some keys, which the workers pick by their hashes. */
  void read(long after, long through, LongPredicate keys, Consumer<Logged> visitor) {
    // A job need not heed an erasure, and a million of them would crowd out all else.
    readAll(
        new Log.Range(after, through, keys),
        logged -> {
          if (!logged.change().op().isListed()) {
            visitor.accept(logged);
          }
        });
  }

  /** The same with erasures. */
  void readAll(Log.Range range, Consumer<Logged> visitor) {
    log.<List<Logged>>read(
        workers,
        job,
        range,
        Log.Entries::toList,
        picked -> picked.stream().filter(logged -> !logged.isSweep()).forEach(visitor));
  }
}
