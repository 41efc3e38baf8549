package io.tidemark.server.status;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.api.status.FleetStatus.Level;
import io.tidemark.api.status.FleetStatus.Member;
import io.tidemark.api.status.FleetStatus.Problem;
import io.tidemark.api.status.Words;
import io.tidemark.core.Groups;
import io.tidemark.core.Restriction;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Roster;
import io.tidemark.origin.placed.PlacementStatus;
import io.tidemark.origin.tables.TableSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects what is wrong with a fleet, in words. */
final class FleetFindings {
  private static final int NAMED = 3;

  /** A table that has gained less is not what fills a host. */
  private static final long GROWTH_BYTES = 1_000_000;

  /** It is critical when over one in so many subscribers are stale, and at least so many. */
  private static final int MANY_STALE = 10;

  private final List<Problem> problems = new ArrayList<>();

  /** The worst first. */
  List<Problem> problems() {
    return problems.stream().sorted(Comparator.comparing(Problem::level).reversed()).toList();
  }

  Level level() {
    return problems.isEmpty() ? Level.OK : problems().getFirst().level();
  }

  void origins(String self, boolean current, List<FleetStatus.Origin> origins) {
    if (!current) {
      add(
          Level.CRITICAL,
          self + " cannot reach a majority of the origins, so it can save no write");
    }
    for (FleetStatus.Origin origin : origins) {
      if (origin.state().equals(FleetStatus.SILENT)) {
        add(Level.WARNING, "the origin %s is silent".formatted(origin.name()));
      } else if (!origin.reason().isEmpty()) {
        add(Level.WARNING, "the origin %s: %s".formatted(origin.name(), origin.reason()));
      }
    }
  }

  void tableServers(PlacementStatus table) {
    if (table.copying()) {
      add(
          Level.WARNING,
          "the table is being placed, and the origins hold it until three table servers have each group and no build is under way");
    } else {
      groups(table);
    }
    table.servers().stream()
        .filter(server -> !server.problem().isEmpty())
        .filter(server -> !server.hasLeft() || table.erases())
        .limit(NAMED)
        .forEach(server ->
            add(
                Level.WARNING,
                (server.hasLeft()
                        ? "the table server %1$s is silent, and its disk may keep erased rows: start it, or destroy that and run `tidemark forget %1$s`"
                        : "the table server %s: %s")
                    .formatted(server.node().name(), server.problem())));
  }

  void formerFolders(List<String> servers) {
    if (!servers.isEmpty()) {
      add(
          Level.WARNING,
          "the table servers %s keep the rows of a former log, which no erasure reaches: `tidemark adopt` deletes them"
              .formatted(String.join(", ", servers)));
    }
  }

  private void groups(PlacementStatus table) {
    if (!table.placed()) {
      add(
          Level.CRITICAL,
          "the table takes no writes until three table servers answer, and %d do"
              .formatted(table.servers().size()));
    } else if (table.unanswered().size() > 0) {
      add(
          Level.CRITICAL,
          "no table server answers for groups %s, so their increments, set_tags and reads at an origin wait"
              .formatted(table.unanswered()));
    }
    if (table.unagreed().size() > 0) {
      add(
          Level.WARNING,
          "groups %s have no majority of table servers, so hosts are not verified, no snapshot is cut, and erased rows stay in the last one"
              .formatted(table.unagreed()));
    }
    if (table.lost()) {
      add(
          Level.CRITICAL,
          "part of the snapshot is on no table server that answers: restart none, and keep the disks of those that are silent");
    } else if (table.lostEarlier()) {
      add(
          Level.WARNING,
          "part of an earlier version is on no table server that answers, so a rollback to it would fail");
    }
  }

  void closed(@Nullable String awaited) {
    if (awaited != null) {
      add(Level.CRITICAL, "the cluster takes no writes, and waits for " + awaited);
    }
  }

  /** Frozen builds and a limit of size are meant to last. */
  void restrictions(List<Restriction> all) {
    all.stream()
        .filter(each -> each.kind() == Restriction.Kind.WRITER)
        .limit(NAMED)
        .forEach(each -> add(Level.WARNING, each.describe() + ", and that stops its erasures too"));
    Restriction frozen = Restriction.find(all, Restriction.Kind.WRITES);
    if (frozen != null) {
      add(Level.WARNING, frozen.describe());
    }
  }

  /** Each table of a full host tells of it, and those that grow say so. */
  void room(
      TableName table,
      TableSize.@Nullable Trend size,
      @Nullable Restriction limit,
      List<Member> subscribers,
      List<String> shortOfMemory) {
    if (size == null) {
      return;
    }
    Set<String> names = Set.copyOf(shortOfMemory);
    some(
        "subscriber",
        subscribers,
        host -> names.contains(host.name()),
        "with under a fifth of their memory cap left");
    boolean nearLimit = limit != null && size.bytes() > limit.maxBytes() - limit.maxBytes() / 5;
    if (limit != null && nearLimit) {
      add(
          Level.WARNING,
          "the table takes %s of its limit of %s"
              .formatted(Words.bytes(size.bytes()), Words.bytes(limit.maxBytes())));
    }
    if ((nearLimit || !names.isEmpty())
        && size.grownBytes() > Math.max(GROWTH_BYTES, size.bytes() / 1000)) {
      add(
          Level.WARNING,
          "the table %s is growing, by %s in ten minutes to %s: `tidemark writers` shows who writes to it"
              .formatted(table, Words.bytes(size.grownBytes()), Words.bytes(size.bytes())));
    }
  }

  void missedTables(Map<String, String> wantedBy, Predicate<TableName> visible) {
    wantedBy.keySet().stream()
        .filter(table -> visible.test(new TableName(table)))
        .limit(NAMED)
        .forEach(table ->
            add(
                Level.WARNING,
                "the origins have no table %s, which nodes such as %s hold or wait for: restore or create it, or take it off those nodes"
                    .formatted(table, wantedBy.get(table))));
  }

  void members(String role, List<Member> members, Predicate<Member> starting) {
    for (String state : Census.STATES.subList(0, Census.STATES.size() - 1)) {
      some(
          role,
          members,
          starting.negate().and(member -> member.state().equals(state)),
          state.replace('_', ' '));
    }
    some(
        role,
        members,
        member -> member.state().equals("live") && !member.problems().isEmpty(),
        "live, but reporting a problem");
  }

  void lateFromDrain(List<Member> subscribers, List<String> late) {
    some(
        "subscriber",
        subscribers,
        host -> late.contains(host.name()),
        "late back from a drain, which keeps others from their refresh (mend or forget them)");
  }

  /** Names each slice for some of whose keys no host is known to answer. */
  void slices(Roster roster, List<Member> subscribers) {
    Groups served =
        Roster.heldBy(
            subscribers.stream()
                .filter(host -> !Set.of(FleetStatus.SILENT, "loading").contains(host.state()))
                .map(host -> roster.nodes().get(host.name()))
                .filter(Objects::nonNull));
    for (Slice slice : roster.slices()) {
      if (served.hasAll(slice.groups())) {
        continue;
      }
      if (roster.nodes().values().stream().anyMatch(node -> node.slice().equals(slice))) {
        add(Level.CRITICAL, "slice %s has no host that serves".formatted(slice));
      } else {
        add(
            Level.WARNING,
            "slice %s has no host: all have left. If that is meant, run `tidemark forget %s`"
                .formatted(slice, slice));
      }
    }
  }

  /** One that is merely taking its refresh is not left behind. */
  void leftBehind(List<Member> subscribers, LongFunction<Optional<Long>> versionAgeMillis) {
    List<Member> left = subscribers.stream().filter(Member::leftBehind).toList();
    left.stream()
        .map(Member::version)
        .filter(Objects::nonNull)
        .min(Long::compare)
        .ifPresent(oldest -> {
          String age =
              versionAgeMillis
                  .apply(oldest)
                  .map(millis -> ", built " + Words.time(millis) + " ago")
                  .orElse("");
          some(
              "subscriber",
              subscribers,
              Member::leftBehind,
              "left on an outdated version (%d%s)".formatted(oldest, age));
        });
  }

  /** One alarm for each late feed, however many subscribers it makes stale. */
  void feeds(List<FleetStatus.Feed> feeds) {
    for (FleetStatus.Feed feed : feeds) {
      Long lag = feed.lagMs();
      if (lag == null) {
        add(
            Level.WARNING,
            "the feed %s has not proved how far it is caught up, so every read's staleness is unknown"
                .formatted(feed.name()));
      } else if (lag > Census.LIMIT.toMillis()) {
        add(
            Level.WARNING,
            "the feed %s is up to %s behind, and so is every read"
                .formatted(feed.name(), Words.time(lag)));
      }
    }
  }

  private void some(String role, List<Member> members, Predicate<Member> test, String what) {
    List<String> names = members.stream().filter(test).map(Member::name).toList();
    if (!names.isEmpty()) {
      String named = String.join(", ", names.subList(0, Math.min(NAMED, names.size())));
      add(
          Level.WARNING,
          "%d of %d %ss %s: %s%s"
              .formatted(
                  names.size(),
                  members.size(),
                  role,
                  what,
                  named,
                  names.size() > NAMED ? ", ..." : ""));
    }
  }

  void table(
      @Nullable Long ageMillis,
      @Nullable Duration maxAge,
      FleetStatus.Totals totals,
      long starting) {
    if (ageMillis == null) {
      add(Level.WARNING, "no table has been published yet");
      return;
    }
    if (maxAge != null && ageMillis > maxAge.toMillis()) {
      add(Level.WARNING, "the live table was built %s ago".formatted(Words.time(ageMillis)));
    }
    int loaded = totals.subscribers() - totals.count("loading");
    int stale = loaded - totals.live();
    // A few hosts that start are a deploy, even in a small fleet. Most of a large one is an outage.
    long expected = totals.subscribers() - (starting < MANY_STALE ? starting : 0);
    if (totals.live() * 2L < expected) {
      add(
          Level.CRITICAL,
          "%d of %d subscribers are live".formatted(totals.live(), totals.subscribers()));
    } else if (stale >= MANY_STALE && stale * MANY_STALE > loaded) {
      add(
          Level.CRITICAL,
          "%d of %d subscribers are not known to be current".formatted(stale, loaded));
    }
  }

  /** The soonest comes first. A node may be live past the end of its authority. */
  void certificates(List<FleetStatus.Expiry> expiring, long wallMillis) {
    if (!expiring.isEmpty()) {
      FleetStatus.Expiry first = expiring.getFirst();
      add(
          Level.WARNING,
          "%s a new certificate: that of %s %s at %s"
              .formatted(
                  expiring.size() == 1 ? "1 node needs" : expiring.size() + " nodes need",
                  first.node(),
                  first.at().getEpochSecond() < wallMillis / 1000 ? "expired" : "expires",
                  first.at()));
    }
  }

  void versions(List<Published> inService) {
    for (Published version : inService) {
      if (version.status() == Published.Status.HALTED) {
        add(Level.WARNING, "version %d was halted: %s".formatted(version.number(), version.note()));
      } else if (version.status() == Published.Status.ROLLING && !version.note().isEmpty()) {
        add(Level.WARNING, "version %d is paused: %s".formatted(version.number(), version.note()));
      }
    }
  }

  void sources(List<FleetStatus.Source> sources, Duration maxSilence) {
    List<FleetStatus.Source> silent =
        sources.stream().filter(source -> source.silentMs() > maxSilence.toMillis()).toList();
    silent.stream()
        .max(Comparator.comparingLong(FleetStatus.Source::silentMs))
        .ifPresent(worst ->
            add(
                Level.WARNING,
                "%d of %d sources silent: %s for %s"
                    .formatted(
                        silent.size(),
                        sources.size(),
                        worst.name(),
                        Words.time(worst.silentMs()))));
  }

  void nextBuild(@Nullable String obstacle) {
    if (obstacle != null) {
      add(Level.WARNING, obstacle);
    }
  }

  void awaitsFollower(boolean waits) {
    if (waits) {
      add(
          Level.WARNING,
          "this table is a standby, and takes no writes until `tidemark follow` has caught up. To take over, run `tidemark sources retire tidemark.followed`");
    }
  }

  void followsDropped(boolean dropped) {
    if (dropped) {
      add(
          Level.WARNING,
          "the followed cluster has dropped this table, and it is kept here: remove it with `tidemark table drop`, or keep it with `tidemark sources retire tidemark.followed`");
    }
  }

  void erasures(ErasureDelays delays) {
    delays.all().stream().limit(NAMED).forEach(delay -> add(Level.WARNING, delay));
  }

  void setAside(List<FleetStatus.Source> sources) {
    long records = sources.stream().mapToLong(FleetStatus.Source::unresolved).sum();
    if (records > 0) {
      add(
          Level.WARNING,
          "%d %s set aside, most from %s: `tidemark set-aside` lists, replays and dismisses them"
              .formatted(
                  records,
                  records == 1 ? "record is" : "records are",
                  Collections.max(sources, Comparator.comparingLong(FleetStatus.Source::unresolved))
                      .name()));
    }
  }

  private void add(Level level, String text) {
    problems.add(new Problem(level, text));
  }
}
