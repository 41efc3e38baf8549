package io.tidemark.consensus.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * One seed: a few seconds of faults, then healing, then a demand for progress. Each seed draws its
 * own few kinds of fault, since a storm of all kinds at once never gets far.
 */
public final class Storm implements LongFunction<Map<String, Long>> {
  private enum Fault {
    KILL,
    POWER_LOSS,
    POWER_LOSS_EVERYWHERE,
    CRASH_IN_A_WRITE,
    PAUSE,
    ISOLATE,
    PARTITION,
    ONE_WAY_CUT,
    ONE_LINK,
    ENTRIES_STOP,
    ELECTIONS_STOP,
    FORGETTING_IN_MID_COMMIT,
    FULL_DISK,
    BROKEN_DISK,
    LONGEST_LOG_STRANDED,
    ONE_FAILED_WRITE,
    SLOW_DISK,
    HUNG_DISK,
    EMPTY_DISK,
    OLD_DISK,
    ABANDONED_DISK,
    DAMAGED_DISK,
    NO_SNAPSHOTS,
    HAND_OVER
  }

  /** Where a fault is most likely to find a flaw. */
  private static final Set<Event> DELICATE =
      EnumSet.of(
          Event.STOOD,
          Event.WON,
          Event.TOOK_OVER,
          Event.TRUNCATED,
          Event.INSTALLED_SNAPSHOT,
          Event.STARTED_BELOW_FLOOR,
          Event.STARTED_WITHOUT_A_PEER,
          Event.WITHHELD_AN_OLDER_TERM);

  /** Returns how often each rare thing happened, or throws. */
  @Override
  public Map<String, Long> apply(long seed) {
    var run = new Run(seed);
    run.rage();
    run.heal();
    run.loseAMinority();
    run.counts.put("simulated events", run.sim.events());
    run.counts.put("committed entries", run.invariants.commit() + 1);
    return run.counts;
  }

  private static boolean changesMembers(long seed) {
    return seed % 3 == 1;
  }

  private static int founders(long seed) {
    return seed % (changesMembers(seed) ? 5 : 50) == 0 ? 1 : seed % 5 < 3 ? 3 : 5;
  }

  private static final class Run extends Cluster {
    private final RandomGenerator random = sim.random();
    private final List<Fault> faults = new ArrayList<>();
    private final Map<Site, Map<String, byte[]>> backups = new HashMap<>();

    /** Those whose backup is from before a removal. */
    private final Set<Site> outlived = new HashSet<>();

    private final int longestMillis = pick(100, 400, 400, 1500, 4000);
    private final boolean changing;
    private boolean raging = true;

    /** The disks of a history that all have abandoned, and the first proposal since. */
    private List<Map<String, byte[]>> abandoned = List.of();

    private long wentBackAt;

    /** Whether too few had left that history behind to outvote a member that was given its disk. */
    Run(long seed) {
      super(seed, founders(seed), changesMembers(seed) ? 6 : founders(seed));
      changing = changesMembers(seed);
      int snapshotBytes = pick(4, 16, 64, 1024) << 10;
      sizes =
          new Sizes(
              pick(500, 1100, 4000, 20_000),
              pick(1, 4, 32) << 10,
              pick(200, 1100, 8000),
              snapshotBytes,
              (long) snapshotBytes * pick(2, 8));
      batchesInputs = random.nextBoolean();
      wires.delayMicros = pick(200, 1000, 1000, 5000, 30_000);
      wires.loss = pick(0, 0, 1, 10) / 100.0;
      wires.repeats = pick(0, 0, 2, 20) / 100.0;
      wires.strays = pick(0, 0, 2, 10) / 100.0;
      for (int kinds = 2 + random.nextInt(7); kinds > 0; kinds--) {
        faults.add(Fault.values()[random.nextInt(Fault.values().length)]);
      }
      for (Site site : sites) {
        site.syncMicros = pick(300, 300, 3000, 30_000);
        site.host.clock().driftPpm(random.nextInt(-400, 400));
      }
    }

    private int pick(int... values) {
      return values[random.nextInt(values.length)];
    }

    private Site anyone() {
      return sites.get(random.nextInt(sites.size()));
    }

    private void within(int millis, Runnable task) {
      sim.schedule(
          Duration.ofNanos(random.nextLong(millis * 1_000_000L)),
          () -> {
            if (raging) {
              task.run();
            }
          });
    }

    private void often(int millis, Runnable task) {
      within(
          millis,
          () -> {
            task.run();
            often(millis, task);
          });
    }

    private void later(Runnable undo) {
      within(longestMillis, undo);
    }

    void rage() {
      sites.forEach(site -> within(100, site::start));
      onCrash = site -> later(site::start);
      // An old disk must not meet all its peers of that time, removed and running empty.
      onRetired =
          _ -> {
            backups.keySet().removeAll(outlived);
            outlived.addAll(backups.keySet());
          };
      int eagerness = pick(0, 10, 50);
      onEvent =
          (site, event) -> {
            if (DELICATE.contains(event) && random.nextInt(100) < eagerness) {
              within(pick(1, 5, 40), () -> strike(random.nextInt(4) > 0 ? site : anyone()));
            }
          };
      often(pick(15, 60, 300), () -> sites.stream().filter(Site::leads).forEach(this::burst));
      often(1000, () -> anyone().start());
      often(
          1500,
          () -> {
            Site site = anyone();
            if (!site.abandoned && !(changing && mayBeAlone(site))) {
              backups.put(site, site.backUp());
              outlived.remove(site);
            }
          });
      if (changing) {
        often(
            pick(100, 400, 1200),
            () -> sites.stream().filter(Site::leads).forEach(this::changeMembers));
      }
      sim.runFor(Duration.ofMillis(pick(0, 500, 500)));
      often(
          pick(150, 500, 1500),
          () -> strike(leader() != null && random.nextBoolean() ? leader() : anyone()));
      sim.runFor(Duration.ofSeconds(pick(3, 6)));
    }

    private void changeMembers(Site leader) {
      Site site = anyone();
      site.start();
      boolean promotes = random.nextInt(5) > 0;
      boolean began =
          change(
              leader,
              now -> {
                var learner =
                    now.names().stream().filter(name -> !now.voters().contains(name)).findFirst();
                if (learner.isPresent() && promotes) {
                  return now.promoting(learner.get());
                }
                return now.names().contains(site.name) && !now.voters().equals(Set.of(site.name))
                    ? now.without(site.name)
                    : now.with(site.name, site.name);
              });
      if (began) {
        count("a change among %d voters".formatted(invariants.members().voters().size()));
      }
    }

    /** An only voter's disk must not forget, and a copy of it must not return. */
    private boolean mayBeAlone(Site site) {
      return !site.isUp() || invariants.mayBeOnlyVoter(site);
    }

    private void burst(Site site) {
      for (int left = pick(1, 1, 1, 2, 6); left > 0; left--) {
        propose(site);
      }
    }

    private void strike(Site site) {
      Fault fault = faults.get(random.nextInt(faults.size()));
      count(fault.name());
      Site other = anyone();
      int side = random.nextInt(1 << sites.size());
      switch (fault) {
        case KILL -> {
          site.kill();
          later(site::start);
        }
        case POWER_LOSS -> powerLoss(site);
        case POWER_LOSS_EVERYWHERE -> sites.forEach(this::powerLoss);
        case CRASH_IN_A_WRITE -> site.disk.failAfter(random.nextInt(8), true);
        case ONE_FAILED_WRITE -> site.disk.failAfter(random.nextInt(8), false);
        case PAUSE -> {
          site.pause();
          later(site::resume);
        }
        case ISOLATE -> cut((from, to, _) -> from == site || to == site);
        case PARTITION ->
            cut((from, to, _) -> ((side >> from.rank) & 1) != ((side >> to.rank) & 1));
        case ONE_WAY_CUT -> cut((from, to, _) -> (side % 2 == 0 ? from : to) == site);
        case ONE_LINK -> cut((from, to, _) -> from == site && to == other);
        case ENTRIES_STOP ->
            cut((from, to, message) ->
                from == site && to != other && message instanceof Message.InLine);
        case ELECTIONS_STOP -> cut((_, _, message) -> message instanceof Message.PreVote);
        case FORGETTING_IN_MID_COMMIT -> forgetInMidCommit(site, other);
        case FULL_DISK -> {
          site.host.disk().full(true);
          later(() -> site.host.disk().full(false));
        }
        case BROKEN_DISK -> {
          site.host.disk().broken(true);
          later(() -> site.host.disk().broken(false));
        }
        case LONGEST_LOG_STRANDED -> strand(site);
        case SLOW_DISK -> {
          site.syncMicros = 400_000;
          later(() -> site.syncMicros = 1000);
        }
        case HUNG_DISK -> {
          site.hangDisk(true);
          later(() -> site.hangDisk(false));
        }
        case EMPTY_DISK -> spoil(site, () -> site.swapDisk(Map.of()));
        case OLD_DISK -> spoil(site, () -> site.swapDisk(backups.getOrDefault(site, Map.of())));
        case ABANDONED_DISK -> bringBackAnAbandonedDisk(site);
        case DAMAGED_DISK ->
            spoil(
                site,
                () -> {
                  site.forget();
                  site.host.disk().corrupt(_ -> random.nextInt(3) == 0);
                });
        case NO_SNAPSHOTS -> {
          site.refusesSnapshots = true;
          later(() -> site.refusesSnapshots = false);
        }
        case HAND_OVER -> site.input(() -> site.raft.handOver(_ -> true));
      }
    }

    /** Until a write has been confirmed since all went back, either history may win. */
    private void bringBackAnAbandonedDisk(Site site) {
      if (changing) {
        return;
      }
      if (abandoned.isEmpty()
          && invariants.commit() >= 0
          && sites.stream().allMatch(any -> any.forgot.isEmpty())) {
        abandoned = abandon(pick(0, 0, 1, 4), pick(0, 1, 5, 40));
        wentBackAt = proposed;
        sites.forEach(any -> within(100, any::start));
      }
      EntryId confirmed = invariants.committed(invariants.commit());
      if (abandoned.isEmpty() || proposals.getOrDefault(confirmed, -1L) < wentBackAt) {
        within(200, () -> bringBackAnAbandonedDisk(site));
        return;
      }
      spoil(
          site,
          () -> {
            count("a disk of an abandoned history");
            site.swapDisk(abandoned.get(site.rank));
            site.abandoned = true;
            within(
                3000,
                () -> {
                  if (site.abandoned) {
                    emptyAsTold(site);
                  }
                });
          });
    }

    /** One member alone gets an entry, forgets it, and starts without hearing from the leader. */
    private void forgetInMidCommit(Site leader, Site victim) {
      if (!leader.leads() || victim == leader) {
        return;
      }
      within(3000, wires.drop((_, _, message) -> message instanceof Message.PreVote)::lift);
      for (Site peer : sites) {
        Wires.Rule entries =
            (from, to, message) ->
                from == leader && to == peer && message instanceof Message.Append;
        if (peer != victim) {
          within(2000, wires.hold(entries)::lift);
        }
      }
      propose(leader);
      within(
          50,
          () -> {
            within(2000, wires.drop((from, to, _) -> from == victim && to == leader)::lift);
            spoil(victim, () -> victim.swapDisk(Map.of()));
          });
    }

    /** All restart, and the one that has just been given entries can no longer write. */
    private void strand(Site site) {
      cut((from, _, message) -> from == site && message instanceof Message.Append);
      burst(site);
      within(
          50,
          () -> {
            sites.forEach(Site::kill);
            sites.forEach(Site::start);
            site.host.disk().broken(true);
            later(() -> site.host.disk().broken(false));
          });
    }

    private void powerLoss(Site site) {
      site.losePower();
      later(site::start);
    }

    private void cut(Wires.Rule rule) {
      later((random.nextBoolean() ? wires.drop(rule) : wires.hold(rule))::lift);
    }

    /** One disk at a time may forget: the next only once that member has caught up. */
    private void spoil(Site site, Runnable fault) {
      if (!invariants.mayBeOnlyVoter(site)
          && sites.stream().allMatch(any -> any == site || any.forgot.isEmpty())) {
        count("a disk forgot");
        site.joins |=
            invariants.members().version() > 0
                && (founders.size() == 1
                    || !invariants.members().names().containsAll(founders)
                    || random.nextBoolean());
        fault.run();
        within(pick(20, longestMillis), site::start);
      }
    }

    void heal() {
      raging = false;
      wires.heal();
      for (Site site : sites) {
        site.disk.mend();
        site.host.disk().full(false);
        site.host.disk().broken(false);
        site.hangDisk(false);
        site.syncMicros = Math.min(site.syncMicros, 30_000);
        site.refusesSnapshots = false;
        site.resume();
        site.start();
      }
      if (sites.stream().anyMatch(site -> site.abandoned)) {
        sim.runFor(Duration.ofSeconds(2));
        sites.stream().filter(site -> site.abandoned).forEach(this::emptyAsTold);
      }
      if (!changing) {
        awaitProgress(sites);
        return;
      }
      for (Members before = null; !invariants.members().equals(before); ) {
        before = invariants.members();
        // A change can lie behind a long backlog, which must keep moving.
        long deadline = sim.nanos() + Duration.ofMinutes(5).toNanos();
        while (!hasSettledLeader()) {
          if (sim.nanos() > deadline) {
            throw new AssertionError("the members never settled, %s".formatted(sim));
          }
          long commit = invariants.commit();
          // A new leader commits nothing until a majority's disks have worked through the backlog.
          var firstByTerm = new HashMap<Long, Long>();
          await(
              "a leader whose members are settled",
              () -> hasSettledLeader() || invariants.commit() > commit || disksMove(firstByTerm));
        }
        awaitProgress(members());
      }
    }

    /** Whether a majority has synced more than when this leader's term was first seen. */
    private boolean disksMove(Map<Long, Long> firstByTerm) {
      Site leader = elected();
      if (leader == null) {
        return false;
      }
      long synced = syncedByMajority(leader);
      return synced > firstByTerm.computeIfAbsent(leader.raft.term(), _ -> synced);
    }

    /** The leader of the latest term, even if it has committed nothing yet; null if none. */
    private Site elected() {
      return sites.stream()
          .filter(site -> site.raft != null && site.name.equals(site.raft.leader()))
          .max(Comparator.comparingLong(site -> site.raft.term()))
          .orElse(null);
    }

    private long syncedByMajority(Site leader) {
      return leader
          .raft
          .members()
          .reachedByMajority(name ->
              sites.stream()
                  .filter(site -> site.name.equals(name) && site.raft != null)
                  .mapToLong(site -> site.raft.self().storage.synced())
                  .findAny()
                  .orElse(-1));
    }

    private boolean hasSettledLeader() {
      sites.forEach(Site::start);
      return leader() != null && leader().raft.isSettled() && members().contains(leader());
    }

    private void emptyAsTold(Site site) {
      count("an operator emptied a disk");
      site.swapDisk(Map.of());
      site.start();
    }

    /** With five, one of the two that are lost comes back while the other stays dead. */
    void loseAMinority() {
      var alive = new ArrayList<>(members());
      alive.removeIf(site -> !invariants.members().voters().contains(site.name));
      Site[] lost = new Site[(alive.size() - 1) / 2];
      Arrays.setAll(lost, _ -> alive.remove(random.nextInt(alive.size())));
      Arrays.stream(lost).forEach(Site::losePower);
      awaitProgress(alive);
      if (lost.length == 2) {
        lost[0].start();
        alive.add(lost[0]);
        awaitProgress(alive);
      }
    }
  }
}
