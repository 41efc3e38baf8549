package io.tidemark.origin.ledger;

import io.tidemark.api.write.Copy;
import io.tidemark.core.Write;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.Span;
import io.tidemark.origin.ledger.ReplicatedState.Stamped;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Stands in for the {@link Coverage} that earlier releases did not note. What their versions show
 * is taken from those. The rest is unknown, and is filled in so that it is refused or asked about.
 */
record Unnoted(Sources sources) {
  /** The id under which release 0.2.0 published a followed cluster's version. */
  private static final Pattern FOLLOWED = Pattern.compile(Copy.SEED + "-v(\\d{1,18})-at-\\d+");

  /**
   * For a log that is upgraded in place.
   *
   * @param seeded whether it has had the tables of another, whose stamps it never saw
   */
  void upgrade(List<Stamped> versions, boolean seeded) {
    for (Stamped each : versions) {
      sources.committed(each.build(), each.version());
      Matcher id = FOLLOWED.matcher(each.id());
      if (seeded && id.matches()) {
        sources.followedVersion(Long.parseLong(id.group(1)), each.version());
      }
    }
    for (Source source : sources.list()) {
      if (!source.name().equals(Copy.SOURCE)) {
        guessFloor(source, stamps(source, versions).boxed().toList());
        guessBuilt(source, versions, seeded);
        guessHolders(source, versions);
        guessReplays(source);
      }
    }
  }

  /** For a source from an earlier release's backup or cluster, which comes with no versions. */
  void seed(Source source) {
    if (!source.name().equals(Copy.SOURCE)) {
      // This log lacks its last change, which keeps any stamp from lying before that.
      if (sources.lastChange(source.name()) < 0) {
        coverage(source).passedUnread(source.offset());
      }
      coverage(source).stamped(source.offset());
      guessReplays(source);
    }
  }

  /**
   * For the sources that a copy brings for the first time. A build there may have started one just
   * before its first change, and no table that is here yet would then hold the earlier records.
   */
  void copy(IdempotencyKey.Copied claim, List<Write> writes) {
    for (Copy.Reach reach : claim.sources()) {
      if (claim.startsBy() > 0 && !sources.has(reach.source())) {
        long passed =
            writes.stream()
                .filter(write -> write.source().equals(reach.source()))
                .flatMap(write -> write.offsets().stream())
                .findFirst()
                .map(first -> first - 1)
                .orElse(reach.offset());
        if (passed >= 0) {
          sources.coverage(reach.source()).passedUnread(passed);
          sources.coverage(reach.source()).startedBy(SourcePast.LACKING);
        }
      }
    }
  }

  /**
   * Settles the sources that still wait for a table when the follower is retired. If the other
   * cluster had no later one, then no build has started them. But a publish there makes its sources
   * before its version, so one that has had no change may belong to a version that was never seen.
   *
   * @param moved hears of each
   */
  void takeOver(Consumer<String> moved) {
    for (Source source : sources.list()) {
      Coverage coverage = coverage(source);
      if (sources.startsBy() > 0 && coverage.lacksStart() && !LedgerGate.isMarked(source)) {
        if (sources.startsBy() > sources.followedVersion()
            || sources.lastChange(source.name()) < 0) {
          sources.setAside(source.name(), LedgerGate.rolledBack(coverage.floor()));
        } else {
          coverage.heldByAll();
        }
        moved.accept(source.name());
      }
    }
    sources.startsBy(0);
  }

  /**
   * Nothing is known to be read below a source's first stamp, or below its offset if no stamp names
   * it. Builds that hold none of it go on as they did.
   */
  private void guessFloor(Source source, List<Long> stamps) {
    long unstamped =
        stamps.isEmpty() || sources.lastChange(source.name()) < 0 ? source.offset() : -1;
    long first = stamps.stream().filter(offset -> offset >= 0).min(Long::compare).orElse(unstamped);
    coverage(source).passedUnread(Math.min(first, source.offset()));
  }

  /** A stamp that is unknown may have reached the source's offset. */
  private void guessBuilt(Source source, List<Stamped> versions, boolean seeded) {
    stamps(source, versions).forEach(coverage(source)::stamped);
    boolean unknown = seeded || versions.stream().anyMatch(Stamped::unknown);
    if (unknown && (versions.isEmpty() || !versions.getLast().names(source.name()))) {
      coverage(source).stamped(source.offset());
    }
  }

  /** The first stamp that names a source may have started it, and so may any that is unknown. */
  private void guessHolders(Source source, List<Stamped> versions) {
    Coverage coverage = coverage(source);
    boolean named = false;
    boolean lacking = false;
    for (Stamped each : versions) {
      Map<String, Long> offsets = each.offsets();
      long offset = offsets == null ? -1 : offsets.getOrDefault(source.name(), -1L);
      if (each.build() != each.version()) {
        lacking = coverage.restore(each.build(), each.version());
      } else if (!named && (each.unknown() || offset >= 0) && coverage.floor() >= 0) {
        coverage.startedBy(each.version());
        lacking = false;
      } else if (offset >= 0) {
        coverage.heldBy(each.version());
        lacking = false;
      }
      named |= each.names(source.name());
    }
    if (lacking) {
      sources.setAside(source.name(), LedgerGate.rolledBack(coverage.floor()));
    }
  }

  /** Any record that is no longer kept may have been replayed. */
  private void guessReplays(Source source) {
    long last = sources.lastChange(source.name());
    if (source.anyResolved() && last >= 0) {
      coverage(source).replay(new Span(0, last), 0);
    }
  }

  private static LongStream stamps(Source source, List<Stamped> versions) {
    return versions.stream()
        .map(Stamped::offsets)
        .filter(offsets -> offsets != null && offsets.containsKey(source.name()))
        .mapToLong(offsets -> offsets.get(source.name()));
  }

  private Coverage coverage(Source source) {
    return sources.coverage(source.name());
  }
}
