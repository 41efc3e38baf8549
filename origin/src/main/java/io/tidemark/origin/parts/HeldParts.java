package io.tidemark.origin.parts;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.Problem;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Placement;
import io.tidemark.stream.Follower;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the parts that the origins' newest word gives a table server. On the control loop, unless a
 * method says otherwise.
 */
final class HeldParts {
  private static final Logger LOG = LoggerFactory.getLogger(HeldParts.class);
  private static final long NO_EPOCH = 0;

  private final TableServer.Loops loops;
  private final String self;
  private final Follower feed;
  private final Bulk bulk;
  private final KeptChunks kept;
  private final Map<Integer, HeldPart> parts = new ConcurrentSkipListMap<>();
  private volatile Ask.@Nullable Follow followed;
  private volatile Control control = Control.EMPTY;
  private volatile @Nullable String whyNotReady = "no origin has said what it is to hold";

  /** That of the stream's catalog, if no rows have forked from it. */
  private volatile long streamEpoch = NO_EPOCH;

  HeldParts(TableServer.Loops loops, String self, Follower feed, Bulk bulk) {
    this.loops = loops;
    this.self = self;
    this.feed = feed;
    this.bulk = bulk;
    kept = new KeptChunks(loops.control(), bulk);
  }

  Control control() {
    return control;
  }

  /** Takes an origin's control state, unless it has had a later one of that history. */
  void follow(Ask.Follow next) {
    Ask.Follow before = followed;
    if (before != null && next.history().forksFrom(before.history())) {
      // Version numbers may now stand for other rows.
      dropAll();
    } else if (before != null && !isLater(next, before)) {
      return;
    }
    control = Control.fromOrigin(next.control());
    followed = next;
    control.history().inService().stream()
        .mapToLong(version -> Objects.requireNonNull(version.snapshot()).position())
        .min()
        .ifPresent(feed::keepLogAfter);
    tend();
  }

  private static boolean isLater(Ask.Follow one, Ask.Follow other) {
    long ahead = one.history().index() - other.history().index();
    return ahead > 0 || (ahead == 0 && one.commands() > other.commands());
  }

  void tend() {
    if (followed == null) {
      return;
    }
    kept.follow(control);
    List<Integer> wanted =
        control.roster().placement().partsOf(self).stream().map(Placement.Part::index).toList();
    List<Integer> before = List.copyOf(parts.keySet());
    if (!wanted.equals(before)) {
      LOG.info("parts: {} -> {}", before, wanted);
      before.stream().filter(index -> !wanted.contains(index)).forEach(this::drop);
      wanted.forEach(index ->
          parts.computeIfAbsent(index, _ -> new HeldPart(index, loops, feed, bulk, this::control)));
    }
    parts.values().forEach(HeldPart::follow);
  }

  private CompletableFuture<Void> drop(int index) {
    return Objects.requireNonNull(parts.remove(index)).close();
  }

  CompletableFuture<Void> dropAll() {
    return CompletableFuture.allOf(
        List.copyOf(parts.keySet()).stream().map(this::drop).toArray(CompletableFuture<?>[]::new));
  }

  /** Compares the rows' history with the stream's. On the stream's loop. */
  void vouch() {
    Catalog catalog = feed.catalog();
    List<HeldPart> forked =
        parts.values().stream().filter(part -> part.tables.hasForked()).toList();
    streamEpoch =
        catalog == null || !forked.isEmpty() ? NO_EPOCH : catalog.history().head().epoch();
    forked.forEach(part -> loops.control().loop().execute(() -> dropForked(part)));
  }

  private void dropForked(HeldPart part) {
    if (part.equals(parts.get(part.index))) {
      LOG.warn("part {}: held -> dropped, as the origins have another history", part.index);
      drop(part.index);
    }
  }

  /** Whether its rows are known to be of the history that has this epoch. Safe on any thread. */
  boolean isVouchedIn(long epoch) {
    Ask.Follow word = followed;
    return epoch != NO_EPOCH
        && streamEpoch == epoch
        && word != null
        && word.history().head().epoch() == epoch;
  }

  /** A part, if it {@link #isVouchedIn} this epoch. Safe on any thread. */
  Optional<HeldPart> vouched(int index, long epoch) {
    return Optional.ofNullable(parts.get(index)).filter(_ -> isVouchedIn(epoch));
  }

  Reply report(Ask.Report ask, long epoch) {
    boolean vouched = isVouchedIn(epoch);
    List<PartStanding> standings =
        parts.values().stream()
            .map(part -> part.standing(vouched, ask.head(), ask.marks()))
            .toList();
    // Once only, or each snapshot would take the server that copies it last out of service.
    if (whyNotReady != null && vouched) {
      whyNotReady =
          standings.stream()
              .flatMap(part -> Stream.ofNullable(lackOf(part)))
              .findFirst()
              .orElse(null);
    }
    return new Reply.Stands(standings, Objects.requireNonNullElse(problem(), ""));
  }

  /** A part that it is only joining does not count. */
  private @Nullable String lackOf(PartStanding part) {
    if (!control.roster().placement().parts().get(part.part()).servers().contains(self)) {
      return null;
    }
    return !part.stored().containsAll(control.committedManifests())
        ? "it is copying the chunks of its groups"
        : part.level() ? null : "it is loading its groups and replaying the log";
  }

  /** Safe on any thread, as are the methods below. */
  @Nullable String whyNotReady() {
    return whyNotReady;
  }

  @Nullable String problem() {
    return Stream.of(
            Stream.ofNullable(whyNotReady),
            Stream.ofNullable(bulk.problem()),
            feed.problems().stream().map(Problem::text),
            parts.values().stream().flatMap(part -> Stream.ofNullable(part.tables.problem())))
        .flatMap(each -> each)
        .findFirst()
        .orElse(null);
  }

  Collection<HeldPart> all() {
    return parts.values();
  }

  Groups groups() {
    return parts.keySet().stream().map(Placement::groupsOf).reduce(Groups.NONE, Groups::or);
  }
}
