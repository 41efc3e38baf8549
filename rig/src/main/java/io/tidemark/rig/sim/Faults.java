package io.tidemark.rig.sim;

import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Wave;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws faults and does them to the fleet. Each undoes itself after a seeded while. */
final class Faults {
  /** What can be drawn. */
  enum Kind {
    KILL,
    POWER_LOSS,
    WIPE,
    PAUSE,
    ISOLATE,
    ONE_WAY_LOSS,
    CUT_LINKS,
    SLOW_LINK,
    CORRUPT_DISK,
    FULL_DISK,
    BROKEN_DISK,
    CLOCK_SKEW,
    UNLIST_RELAY,
    ALL_RELAYS,
    CUT_OFF_ZONE,
    ROT,
    REFRESH,
    SNAPSHOT,
    DROP_LOG,
    IDLE,
    RECREATE_LOG,
    ROLL_BACK,
    COPY_ORIGINS,
    GO_BACK,
    OLD_COPY,
    HALT,
    PAUSE_ROLLOUT,
    REFRESH_ALL
  }

  /**
   * Those that hit one node, or every relay. Done to relays alone, they must cause no snapshot
   * load.
   */
  static final List<Kind> TO_ONE_NODE =
      List.of(Kind.values()).subList(0, Kind.CUT_OFF_ZONE.ordinal());

  /** All but those of old copies and of rollouts. */
  static final List<Kind> USUAL = List.of(Kind.values()).subList(0, Kind.ROLL_BACK.ordinal());

  /** What it takes for histories to differ, and for hosts to meet that at any moment. */
  static final List<Kind> OF_OLD_COPIES =
      List.of(
          Kind.COPY_ORIGINS,
          Kind.COPY_ORIGINS,
          Kind.GO_BACK,
          Kind.OLD_COPY,
          Kind.REFRESH,
          Kind.REFRESH,
          Kind.ROLL_BACK,
          Kind.KILL);

  /** What it takes for hosts to restart on versions that are undone. */
  static final List<Kind> OF_ROLLOUTS =
      List.of(
          Kind.REFRESH,
          Kind.REFRESH,
          Kind.REFRESH_ALL,
          Kind.HALT,
          Kind.PAUSE_ROLLOUT,
          Kind.ROLL_BACK);

  private static final List<Kind> ABSENCES =
      List.of(Kind.KILL, Kind.KILL, Kind.POWER_LOSS, Kind.PAUSE, Kind.ISOLATE);

  private static final List<Kind> OUTAGES =
      List.of(Kind.KILL, Kind.POWER_LOSS, Kind.WIPE, Kind.PAUSE, Kind.ISOLATE);

  private final Fleet fleet;
  private final Simulation sim;
  private final RandomGenerator random;
  private final Consumer<String> story;
  private final List<DiskCopies> copies = new ArrayList<>();
  private @Nullable Member harmedOrigin;
  private @Nullable Member harmedServer;
  private long healedAtNanos;

  Faults(Fleet fleet, Consumer<String> story) {
    this.fleet = fleet;
    this.sim = fleet.sim();
    this.random = sim.random();
    this.story = story;
  }

  /** When the last of the faults so far is undone. */
  long healedAtNanos() {
    return healedAtNanos;
  }

  private void after(Duration time, Runnable task) {
    healedAtNanos = Math.max(healedAtNanos, sim.nanos() + time.toNanos());
    sim.schedule(time, task);
  }

  void inject(Kind kind, Member member) {
    var time = Duration.ofMillis((long) (50 * Math.pow(400, random.nextDouble())));
    story.accept("%s on %s for %d ms".formatted(kind, member.host, time.toMillis()));
    after(time, kind.ordinal() < TO_ONE_NODE.size() ? hit(kind, member) : disturb(kind, member));
  }

  /** Now and then does to a named table what concerns that table alone. */
  void disturbTable(Fleet table) {
    if (random.nextInt(3) == 0) {
      var own = new Faults(table, line -> story.accept(table.label() + ": " + line));
      own.inject(
          anyOf(
              List.of(
                  Kind.ROT, Kind.REFRESH, Kind.SNAPSHOT, Kind.DROP_LOG, Kind.IDLE, Kind.ROLL_BACK)),
          anyOf(table.members()));
      healedAtNanos = Math.max(healedAtNanos, own.healedAtNanos);
    }
  }

  /** Returns what undoes the fault. */
  private Runnable hit(Kind kind, Member member) {
    var host = member.host;
    boolean mayLose = mayLose(member);
    switch (kind) {
      case KILL -> host.kill();
      case POWER_LOSS -> host.powerLoss();
      case WIPE -> {
        host.kill();
        if (mayLose) {
          harm(member).wipe();
        }
      }
      case PAUSE -> {
        host.pause();
        return host::resume;
      }
      case ISOLATE -> {
        fleet.isolate(List.of(member));
        return fleet::healNetwork;
      }
      case ONE_WAY_LOSS -> {
        var others =
            sim.hosts().stream()
                .filter(other -> !other.equals(host) && random.nextBoolean())
                .toList();
        boolean outward = random.nextBoolean();
        sim.network().block(outward ? List.of(host) : others, outward ? others : List.of(host));
        return fleet::healNetwork;
      }
      case CUT_LINKS -> host.cutLinks();
      case SLOW_LINK -> {
        host.linkRate(random.nextLong(20_000, 500_000));
        return () -> host.linkRate(0);
      }
      case CORRUPT_DISK -> {
        if (mayLose) {
          harm(member).host.disk().corrupt(_ -> random.nextInt(3) == 0);
        }
      }
      case FULL_DISK -> {
        host.disk().full(true);
        return () -> host.disk().full(false);
      }
      case BROKEN_DISK -> {
        host.disk().broken(true);
        return () -> host.disk().broken(false);
      }
      case CLOCK_SKEW -> {
        host.clock().wallOffset(Duration.ofSeconds(random.nextLong(-3600, 3600)));
        host.clock().driftPpm(random.nextDouble(-200, 200));
      }
      case ALL_RELAYS -> {
        Kind each = OUTAGES.get(random.nextInt(OUTAGES.size()));
        story.accept("every relay suffers " + each);
        var undo = new ArrayList<Runnable>();
        fleet.relays().forEach(relay -> undo.add(hit(each, relay)));
        return () -> undo.forEach(Runnable::run);
      }
      case UNLIST_RELAY -> {
        if (member instanceof SimRelay) {
          fleet.command(new Command.Enrol(List.of(), List.of(), List.of(member.node.name())));
        }
      }
      default -> throw new IllegalArgumentException(kind + " does not hit one node");
    }
    return () -> {
      if (!host.isUp()) {
        member.start();
      }
    };
  }

  /**
   * The origins are promised to survive the loss of one disk, or damage to it. So are the table
   * servers.
   */
  private boolean mayLose(Member member) {
    if (member instanceof SimServer) {
      return harmedServer == null || harmedServer.equals(member);
    }
    return !(member instanceof OriginHost)
        || (fleet.origins().size() > 1 && (harmedOrigin == null || harmedOrigin.equals(member)));
  }

  private Member harm(Member member) {
    harmedServer = member instanceof SimServer ? member : harmedServer;
    harmedOrigin = member instanceof OriginHost ? member : harmedOrigin;
    return member;
  }

  /** It may be lost. */
  void resumeRollout() {
    Wave wave = fleet.control().releases().wave();
    if (wave != null && wave.paused()) {
      fleet.command(new Command.Steer(wave.version(), false));
    }
  }

  private Runnable disturb(Kind kind, Member member) {
    switch (kind) {
      case CUT_OFF_ZONE -> {
        fleet.isolate(
            fleet.members().stream()
                .filter(other -> other.node.zone().equals(member.node.zone()))
                .toList());
        return fleet::healNetwork;
      }
      case ROT -> {
        if (member instanceof SimSubscriber subscriber && subscriber.reader() != null) {
          subscriber.reader().rot(fleet.traffic().hotKey());
        } else if (member instanceof SimServer server) {
          server.rot(fleet.traffic().hotKey());
        }
      }
      case REFRESH -> fleet.refresh(random.nextBoolean() ? 0.1 : random.nextDouble());
      case SNAPSHOT -> fleet.cutSnapshot();
      case DROP_LOG -> {
        fleet.cutSnapshot();
        return fleet::dropLog;
      }
      case IDLE -> {
        fleet.writing(false);
        return () -> fleet.writing(true);
      }
      case RECREATE_LOG -> {
        if (random.nextInt(4) == 0) {
          fleet.recreateLog();
          return fleet::adopt;
        }
      }
      case ROLL_BACK -> fleet.rollBack(random.nextBoolean());
      case REFRESH_ALL -> fleet.refresh(random.nextBoolean() ? 0.1 : 1, true);
      case HALT -> {
        inject(Kind.KILL, fleet.subscribers().get(random.nextInt(fleet.subscribers().size())));
        fleet.command(new Command.Halt(fleet.control().rollingVersion(), "a host vetoed it"));
      }
      case PAUSE_ROLLOUT -> {
        fleet.command(new Command.Steer(fleet.control().rollingVersion(), true));
        return this::resumeRollout;
      }
      case COPY_ORIGINS -> {
        if (!fleet.control().history().all().isEmpty()) {
          story.accept("copy %d is of position %d".formatted(copies.size(), fleet.truth().head()));
          copies.add(fleet.copyOrigins());
        }
      }
      case GO_BACK -> {
        if (!copies.isEmpty()) {
          goBackAmidAbsences();
        }
      }
      case OLD_COPY -> giveOneOriginACopy();
      default -> throw new IllegalArgumentException(kind + " hits one node");
    }
    return () -> {};
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private DiskCopies anyCopies(String who) {
    int number = random.nextInt(copies.size());
    story.accept("%s from position %d to copy %d".formatted(who, fleet.truth().head(), number));
    return copies.get(number);
  }

  /**
   * Hosts leave and return at any moment, from before the origins go back until after the adopt.
   */
  private void goBackAmidAbsences() {
    Duration back = Duration.ofMillis(random.nextLong(1000));
    Duration adopt = back.plusMillis(1 + random.nextLong(random.nextBoolean() ? 2000 : 15_000));
    after(back, () -> fleet.goBackTo(anyCopies("all origins go")));
    after(
        adopt,
        () -> {
          story.accept("adopt");
          fleet.adopt();
        });
    for (Member host : fleet.members()) {
      while (!(host instanceof OriginHost) && random.nextBoolean()) {
        after(
            Duration.ofMillis(random.nextLong(adopt.toMillis() + 3000)),
            () -> inject(anyOf(ABSENCES), host));
      }
    }
  }

  /** Until a write is confirmed, one disk of an abandoned history may bring that back. */
  private void giveOneOriginACopy() {
    OriginHost origin = harmedOrigin instanceof OriginHost same ? same : fleet.anyOrigin();
    if (copies.isEmpty() || !mayLose(origin) || !fleet.hasConfirmed()) {
      return;
    }
    DiskCopies copy = anyCopies(origin.host + " goes");
    if (fleet.truth().isNamed(copy.era().truth.logId())) {
      harm(origin).host.kill();
      fleet.giveCopy(origin, copy);
      origin.start();
      after(Duration.ofSeconds(2), this::emptyOriginOfAnotherHistory);
    }
  }

  /** Does as an origin asks that was given a disk of another history. */
  void emptyOriginOfAnotherHistory() {
    if (harmedOrigin instanceof OriginHost origin
        && origin.life() != null
        && Objects.requireNonNull(origin.life())
            .origin()
            .member()
            .problem()
            .contains("of another history")) {
      story.accept("the operator empties " + origin.host);
      origin.host.kill();
      origin.wipe();
      origin.start();
    }
  }
}
