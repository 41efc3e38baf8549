package io.tidemark.origin.parts;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Groups;
import io.tidemark.core.Problem;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.control.Published;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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

  private final TableServer.Loops loops;
  private final String self;
  private final PartFeeds feeds;
  private final PartRoom room;
  private final Bulk bulk;
  private final KeptChunks kept;
  private final Readiness readiness;
  private final Map<Integer, HeldPart> parts = new ConcurrentSkipListMap<>();
  private volatile Ask.@Nullable Follow followed;
  private volatile Control control = Control.EMPTY;
  private volatile boolean empty;

  /** See {@link Overview#spare}. */
  private Set<ChunkId> spare = Set.of();

  HeldParts(TableServer.Loops loops, String self, PartFeeds feeds, PartRoom room, Bulk bulk) {
    this.loops = loops;
    this.self = self;
    this.feeds = feeds;
    this.room = room;
    this.bulk = bulk;
    kept = new KeptChunks(loops.control(), bulk);
    readiness = new Readiness(self);
  }

  Control control() {
    return control;
  }

  /** Takes an origin's control state, unless it has had a later one of that history. */
  void follow(Ask.Follow next) {
    Ask.Follow before = followed;
    if (before != null && next.history().forksFrom(before.history())) {
      kept.fork();
      spare = Set.of();
      // Version numbers may now stand for other rows.
      List.copyOf(parts.keySet()).forEach(this::drop);
    } else if (before != null && !isLater(next, before)) {
      return;
    }
    control = Control.fromOrigin(next.control());
    followed = next;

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
    List<Integer> wanted = wanted();
    kept.follow(control, wanted.isEmpty() && parts.isEmpty(), spare);
    List<Integer> before = List.copyOf(parts.keySet());
    before.stream().filter(index -> !wanted.contains(index)).forEach(this::drop);
    wanted.stream().filter(this::isOwn).forEach(index -> parts.computeIfAbsent(index, this::open));
    room.holds(
        control,
        parts.size(),
        (int) parts.keySet().stream().filter(index -> !isOwn(index)).count());
    // The leader offers one that does not fit to another server.
    wanted.forEach(index ->
        parts.computeIfAbsent(index, _ -> isOwn(index) || !room.claim() ? null : open(index)));
    if (!before.equals(List.copyOf(parts.keySet()))) {
      LOG.info("parts: {} -> {}", before, parts.keySet());
    }
    feeds.keepOnly(wanted);
    parts.values().forEach(HeldPart::follow);
    empty = kept.isEmpty() && feeds.isEmpty();
    if (!wanted.isEmpty()) {
      spare = Set.of();
    }
  }

  private List<Integer> wanted() {
    return control.roster().placement().partsOf(self).stream().map(Placement.Part::index).toList();
  }

  /** Whether it is one of the part's three servers, and not only joining them. */
  private boolean isOwn(int index) {
    return control.roster().placement().parts().get(index).servers().contains(self);
  }

  private @Nullable HeldPart open(int index) {
    return feeds
        .open(index)
        .map(feed -> new HeldPart(index, loops, feed, bulk, this::control))
        .orElse(null);
  }

  private void drop(int index) {
    feeds.await(index, Objects.requireNonNull(parts.remove(index)).close());
  }

  /** Drops the parts whose rows are of another history than their streams. On the stream's loop. */
  void vouch() {
    for (HeldPart part : parts.values()) {
      if (!part.vouch()) {
        loops.control().loop().execute(() -> dropForked(part));
      }
    }
  }

  private void dropForked(HeldPart part) {
    if (part.equals(parts.get(part.index))) {
      LOG.warn("part {}: held -> dropped, as the origins have another history", part.index);
      drop(part.index);
    }
  }

  private boolean follows(long epoch) {
    Ask.Follow word = followed;
    return word != null && word.history().head().epoch() == epoch;
  }

  /** Whether it and each part that has a parent are in this epoch. Safe on any thread. */
  boolean hasHeardOf(long epoch) {
    return follows(epoch)
        && parts.values().stream()
            .allMatch(part -> part.isOfEpoch(epoch) || part.feed.upstream() == null);
  }

  /** A part, if its rows are known to be of the history with this epoch. Safe on any thread. */
  Optional<HeldPart> vouched(int index, long epoch) {
    return Optional.ofNullable(parts.get(index))
        .filter(part -> follows(epoch) && part.isOfEpoch(epoch));
  }

  ServerReply report(Ask.Report ask, long epoch) {
    room.partTakes(ask.partBytes());
    List<PartStatus> standings =
        parts.values().stream()
            .map(part ->
                part.standing(vouched(part.index, epoch).isPresent(), ask.head(), ask.marks()))
            .toList();
    if (follows(epoch)) {
      readiness.review(control, standings, ask.others(), room.isKnownToBeFull());
      Overview others = ask.others();
      // An origin that hears fewer of the servers knows of less that is spare.
      if (others != null
          && others.revision() == control.roster().placement().revision()
          && !others.spare().isEmpty()) {
        spare = others.spare();
      }
    }
    return new ServerReply.Stands(
        standings, Objects.requireNonNullElse(problem(), ""), room.isFull(), empty);
  }

  /** Safe on any thread, as are the methods below. */
  @Nullable String whyNotReady() {
    return readiness.lack();
  }

  @Nullable String problem() {
    return Stream.of(
            Stream.ofNullable(bulk.problem()),
            Stream.ofNullable(whyNotReady()),
            parts.values().stream()
                .flatMap(part -> part.feed.problems().stream())
                .map(Problem::text),
            parts.values().stream().flatMap(part -> Stream.ofNullable(part.tables.problem())),
            Stream.ofNullable(room.problem()))
        .flatMap(each -> each)
        .findFirst()
        .orElse(null);
  }

  /** Whether its folder is known to have no row. */
  boolean isEmpty() {
    return empty;
  }

  /** How far the furthest part has come; empty if none has opened. */
  Optional<HeldState> furthest() {
    long version =
        control.history().inService().stream()
            .filter(each -> !each.status().stopped())
            .mapToLong(Published::number)
            .max()
            .orElse(0);
    return parts.values().stream()
        .flatMap(part ->
            Stream.ofNullable(part.feed.catalog())
                .map(catalog -> stateAt(catalog, version, part.feed.head())))
        .max(Comparator.comparingLong(HeldState::position))
        .filter(state -> state.position() >= 0);
  }

  private static HeldState stateAt(Catalog catalog, long version, long head) {
    EpochHistory made = catalog.history();
    return new HeldState(
        catalog.logId(),
        made.reaching(made.index(), Math.max(made.position(), head)),
        version,
        head);
  }

  Collection<HeldPart> all() {
    return parts.values();
  }

  Groups groups() {
    return parts.keySet().stream().map(Placement::groupsOf).reduce(Groups.NONE, Groups::or);
  }
}
