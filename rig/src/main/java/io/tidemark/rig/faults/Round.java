package io.tidemark.rig.faults;

import io.tidemark.rig.fleet.Cluster;
import io.tidemark.rig.fleet.Member;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.history.Outage;
import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.Workload;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Up to three faults that overlap, and their healing. At most one origin's disk is harmed, which is
 * what the promises allow for.
 */
final class Round {
  private static final Duration REPAIR_TIME = Duration.ofSeconds(10);

  /** Long enough for a subscriber to record its whole table before another fault can end it. */
  private static final Duration PROOF_TIME = Duration.ofSeconds(3);

  private final Cluster cluster;
  private final List<FaultKind> kinds;
  private final RandomGenerator random;
  private final Consumer<String> log;
  private final List<Member> victims = new ArrayList<>();
  private final List<Closeable> toLift = new ArrayList<>();
  private final List<Member> damagedOrigins = new ArrayList<>();
  private final List<FaultKind> injected = new ArrayList<>();
  private boolean originDiskHarmed;

  Round(Cluster cluster, List<FaultKind> kinds, RandomGenerator random, Consumer<String> log) {
    this.cluster = cluster;
    this.kinds = kinds;
    this.random = random;
    this.log = log;
  }

  /**
   * Injects the faults, lets them last a while, and lifts them. Returns those that were injected.
   */
  List<FaultKind> play() throws IOException {
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      FaultKind kind = any(kinds);
      if (kind == FaultKind.ROT && injected.isEmpty()) {
        rot();
        return List.of(kind);
      }
      Member drawn = victim();
      Member victim =
          kind == FaultKind.FULL || (drawn.isSpared() && kind.mayEndVictim())
              ? cluster.members(drawn.place().kind()).getFirst()
              : drawn;
      var details = new SplittableRandom(random.nextLong());
      if (possible(kind, victim)) {
        injected.add(kind);
        log.accept(kind + " " + victim.name() + inject(kind, victim, details));
      }
      pause(400);
    }
    pause(random.nextInt(8) == 0 ? 8000 : 2500);
    for (Closeable fault : toLift) {
      fault.close();
    }
    Collections.shuffle(victims, new SplittableRandom(random.nextLong()));
    for (Member victim : victims) {
      victim.heal();
      if (damagedOrigins.contains(victim)) {
        victim.excuseExit();
      }
    }
    log.accept("healed");
    return injected;
  }

  private boolean possible(FaultKind kind, Member victim) {
    boolean secondOrigin = victim.place().kind() == Kind.ORIGIN && originDiskHarmed;
    boolean diskSpared = secondOrigin || victims.contains(victim);
    return victim.running() && kind != FaultKind.ROT && !(kind.damagesDisk() && diskSpared);
  }

  /** Wrong answers are excused for as long as a scrub and a repair may take, and no longer. */
  private void rot() throws IOException {
    Member victim = any(cluster.members(Kind.ORIGIN, Kind.SIDECAR, Kind.EMBEDDED));
    Workload workload = cluster.workload();
    victim.note(victim.place().kind() == Kind.ORIGIN ? "origin's rot" : Outage.ROT);
    int key = workload.rows() - 1 - random.nextInt(workload.rows() / 2);
    // The row may have been deleted.
    while (Rot.strike(victim, workload.key(key)) == 0) {
      key--;
    }
    log.accept("ROT " + victim.name() + " key " + key);
    Waits.sleep(REPAIR_TIME);
    victim.heal();
    Waits.sleep(PROOF_TIME);
  }

  /** Origins are struck most, and the leader most of all. */
  private Member victim() {
    Member origin = any(cluster.members(Kind.ORIGIN));
    Member relay = any(cluster.members(Kind.RELAY));
    Member subscriber = any(cluster.subscribers());
    return switch (random.nextInt(8)) {
      case 0, 1 -> cluster.leader().orElse(origin);
      case 2, 3 -> origin;
      case 4, 5 -> relay;
      default -> subscriber;
    };
  }

  /** Returns any details worth logging. */
  private String inject(FaultKind kind, Member victim, RandomGenerator details) throws IOException {
    if (kind.partitions()) {
      return partition(kind, victim, details);
    }
    List<Member> struck =
        kind == FaultKind.KILL_ALL
            ? cluster.members(victim.place().kind()).stream()
                .filter(each -> !each.isSpared())
                .toList()
            : List.of(victim);
    struck.stream().filter(member -> !victims.contains(member)).forEach(victims::add);
    switch (kind) {
      case STOP -> victim.stop();
      case FREEZE -> victim.freeze();
      case FULL -> fill(victim);
      default -> struck.forEach(Member::kill);
    }
    return kind.damagesDisk() ? harmDisk(kind, victim, details) : "";
  }

  /** An origin cannot go on without its log, so it may exit; it then restarts on the same disk. */
  private void fill(Member victim) throws IOException {
    if (victim.place().kind() == Kind.ORIGIN) {
      victim.excuseExit();
    }
    toLift.add(Disks.fill(victim));
  }

  private String harmDisk(FaultKind kind, Member victim, RandomGenerator details)
      throws IOException {
    boolean origin = victim.place().kind() == Kind.ORIGIN;
    originDiskHarmed |= origin;
    switch (kind) {
      case WIPE -> victim.wipe();
      case RESTORE -> Disks.restore(victim);
      default -> {
        if (origin) {
          damagedOrigins.add(victim);
        }
        return " " + Disks.damage(victim, kind == FaultKind.TRUNCATE, details);
      }
    }
    return "";
  }

  private String partition(FaultKind kind, Member victim, RandomGenerator details)
      throws IOException {
    var near = new ArrayList<>(List.of(victim));
    var far =
        new ArrayList<>(
            kind == FaultKind.CUT_LINK
                ? cluster.members(Kind.ORIGIN, Kind.RELAY)
                : cluster.members(Kind.values()));
    far.remove(victim);
    Collections.shuffle(far, details);
    if (kind == FaultKind.CUT_LINK) {
      far.subList(1, far.size()).clear();
    } else if (kind == FaultKind.SPLIT) {
      near.addAll(far.subList(0, far.size() / 2));
      far.removeAll(near);
    }
    toLift.add(cluster.cut(near, far, kind != FaultKind.MUTE)::heal);
    return kind == FaultKind.SPLIT || kind == FaultKind.CUT_LINK
        ? " from " + far.stream().map(Member::name).toList()
        : "";
  }

  private void pause(int mostMillis) {
    Waits.sleep(Duration.ofMillis(random.nextInt(mostMillis)));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
