package io.tidemark.origin.ledger;

import io.tidemark.api.write.Copy;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.core.source.Unusable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * What the followed cluster last said of its sources. That cluster answers for it while it is
 * followed, and this one from the moment that the follower is retired.
 */
final class Handover {
  /** In cursors, the start of a source that no table here holds yet, or the newest does not. */
  private static final long NOT_HERE = SourcePast.LACKING - 1;

  static final Outcome.Refused TAKEN_OVER =
      new Outcome.Refused(
          Outcome.Reason.TAKEN_OVER,
          "this cluster has taken over, as tidemark.followed was retired, so nothing more was copied. To follow again, start a new `follow`");

  private final Map<String, TakeoverStatus> standings = new TreeMap<>();

  private boolean fenced;
  private long levelMillis;
  private long passed;

  /** See {@link Ledger#followedFeedsPassed}, as of the last retirement. */
  long passed() {
    return passed;
  }

  void passed(long position) {
    passed = position;
  }

  /** The followed log's time, before which no write is left to copy; 0 if that is not known. */
  long levelMillis() {
    return levelMillis;
  }

  void levelAt(long unixMillis) {
    levelMillis = unixMillis == 0 ? 0 : Math.max(levelMillis, unixMillis);
  }

  /** Whether no follower has started since the last takeover. Any copy is then from before that. */
  boolean isFenced() {
    return fenced;
  }

  void fence(boolean closed) {
    fenced = closed;
  }

  /** Returns the sources whose standings have changed. */
  Set<String> replace(List<TakeoverStatus> latest) {
    var before = new TreeMap<>(standings);
    standings.clear();
    latest.forEach(there -> standings.put(there.source(), there));
    var changed = new TreeSet<>(before.keySet());
    changed.addAll(standings.keySet());
    changed.removeIf(name -> Objects.equals(before.get(name), standings.get(name)));
    return changed;
  }

  /**
   * Retires sources as the followed cluster has. One that is in a feed, or has been read here,
   * stays: its connector may have moved, and staleness must go on covering it.
   */
  void retire(List<Copy.Retired> all, Sources sources, Feeds feeds, Consumer<String> moved) {
    for (Copy.Retired there : all) {
      String name = there.source();
      if (!there.feed().isEmpty() && feeds.feedOf(name).isEmpty()) {
        feeds.noteFormer(name, there.feed());
      }
      if (sources.has(name)
          && !hasFeed(name)
          && feeds.feedOf(name).isEmpty()
          && !sources.isMarked(name)
          && !sources.coverage(name).mayHaveReadFrom(0)) {
        sources.retire(name);
        moved.accept(name);
      }
    }
  }

  /** A retired source that joins a feed there counts again, or a takeover would drop that feed. */
  void revive(List<TakeoverStatus> latest, Sources sources, Consumer<String> moved) {
    for (TakeoverStatus there : latest) {
      String name = there.source();
      if (!there.feed().isEmpty() && !hasFeed(name) && sources.isRetired(name)) {
        sources.revive(name);
        moved.accept(name);
      }
    }
  }

  private boolean hasFeed(String name) {
    return !standings.getOrDefault(name, TakeoverStatus.none(name)).feed().isEmpty();
  }

  /** The sources whose cursors depend on the newest version here. */
  List<String> startedByBuilds() {
    return standings.values().stream()
        .filter(TakeoverStatus::startsInBuild)
        .map(TakeoverStatus::source)
        .toList();
  }

  TakeoverStatus cursor(String name, Sources sources) {
    TakeoverStatus there = standings.getOrDefault(name, TakeoverStatus.none(name));
    if (!there.startsInBuild()) {
      return there;
    }
    long here = sources.firstSince(there.startedBy());
    return there.withStart(here <= sources.build() ? here : NOT_HERE);
  }

  List<TakeoverStatus> cursors(Sources sources) {
    return standings.keySet().stream()
        .map(name -> cursor(name, sources))
        .filter(there -> !there.equals(TakeoverStatus.none(there.source())))
        .toList();
  }

  /**
   * Takes over a former log's cursors. A restored cluster follows none, so its table counts as the
   * followed version 1, and any that it lacks as version 2.
   *
   * @param version that of the table in the former log
   */
  void seed(List<TakeoverStatus> cursors, long version, Sources sources) {
    for (TakeoverStatus there : cursors) {
      sources.followedVersion(1, 1);
      standings.put(
          there.source(),
          there.startsInBuild() ? there.withStart(there.startedBy() <= version ? 1 : 2) : there);
    }
  }

  /**
   * Declares the followed cluster's feeds that have no source. Returns the standings that it ends.
   */
  Set<String> takeBareFeeds(Feeds feeds) {
    standings.values().stream()
        .filter(TakeoverStatus::standsForFeed)
        .forEach(there -> feeds.take(new Proposal.Proof(there.feed(), List.of(), Moment.NONE)));
    return replace(standings.values().stream().filter(there -> !there.standsForFeed()).toList());
  }

  /**
   * @param moved hears of each source whose cursor may have changed
   */
  void takeOver(Sources sources, Feeds feeds, Consumer<String> moved) {
    for (TakeoverStatus there : standings.values()) {
      String name = there.source();
      if (!there.feed().isEmpty() && feeds.feedOf(name).isEmpty() && !sources.isRetired(name)) {
        feeds.take(new Proposal.Proof(there.feed(), List.of(name), Moment.NONE));
      }
      if (sources.offset(name) >= 0) {
        markGaps(there, sources);
      }
      if (sources.has(name)) {
        moved.accept(name);
      }
    }
  }

  private static void markGaps(TakeoverStatus there, Sources sources) {
    String name = there.source();
    if (there.unresolved() > 0) {
      String message =
          "this is only a count of what the followed cluster had set aside, and its `set-aside` names the offsets. Send no other record again, or it counts twice. The count includes truncated records, which the table holds, and which may be listed here too";
      long last = sources.offset(name);
      mark(
          name,
          new Unusable(0, last, there.unresolved(), "set_aside_there", message, null, null),
          sources);
    }
    // After a rollback there, these are among its unresolved records.
    if (there.startsInBuild()) {
      Coverage coverage = sources.coverage(name);
      coverage.passedUnread(there.floor());
      coverage.startedBy(sources.firstSince(there.startedBy()));
      if (coverage.restore(sources.build(), sources.version())) {
        mark(name, LedgerGate.rolledBack(there.floor()), sources);
      }
    }
  }

  /** In place of the mark of an earlier takeover. */
  private static void mark(String name, Unusable gap, Sources sources) {
    List<Long> earlier =
        sources.kept(name).stream()
            .filter(kept -> kept.record().error().equals(gap.error()))
            .map(SetAside.Kept::id)
            .toList();
    sources.resolve(new IdempotencyKey.Resolve(name, earlier));
    sources.setAside(name, gap);
  }

  void write(FieldWriter out) {
    out.messages(1, standings.values(), TakeoverStatus::write).bool(2, fenced).uint(3, levelMillis);
    out.uint(4, passed);
  }

  static Handover read(FieldReader in) {
    var handover = new Handover();
    handover.replace(in.messages(1, TakeoverStatus::read));
    handover.fenced = in.bool(2);
    handover.levelMillis = in.uint(3);
    handover.passed = in.uint(4);
    return handover;
  }

  /** As releases up to 0.3.0 stored it. */
  static Handover decode(Decoder in) {
    var handover = new Handover();
    handover.replace(in.list(TakeoverStatus::decode));
    return handover;
  }
}
