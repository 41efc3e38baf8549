package io.tidemark.consensus.raft;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** A cluster in which only the member that a script names may stand. It begins with a leading. */
final class Script extends Cluster {
  final Site a;
  final Site b;
  final Site c;

  /** Null with three members. */
  final Site d;

  final Site e;
  private Site favourite;

  Script(int size) {
    this(size, 1 << 20);
  }

  Script(int size, int snapshotBytes) {
    this(size, size, snapshotBytes);
  }

  /** Of five machines, those that are no founders have yet to be started. */
  static Script withSpares(int size) {
    return new Script(size, 5, 1 << 20);
  }

  private Script(int founders, int size, int snapshotBytes) {
    super(1, founders, size);
    sizes = new Sizes(1100, 8 << 10, 512, snapshotBytes, 4 << 20);
    a = sites.get(0);
    b = sites.get(1);
    c = sites.get(2);
    d = size > 3 ? sites.get(3) : null;
    e = size > 3 ? sites.get(4) : null;
    wires.drop((from, _, message) ->
        message instanceof Message.PreVote && favourite != null && from != favourite);
    members().forEach(Site::start);
    elect(a);
    saveEverywhere();
    sites.forEach(site -> site.events.clear());
  }

  /** Null lets anyone stand. */
  void favour(Site site) {
    favourite = site;
  }

  void elect(Site site) {
    favour(site);
    await(site.name + " is elected", () -> leader() == site);
  }

  /** Has the leader commit one entry. */
  EntryId save() {
    return awaitProgress(List.of(leader()));
  }

  EntryId saveEverywhere() {
    return awaitProgress(sites.stream().filter(Site::isUp).toList());
  }

  Wires.Cut isolate(Site... group) {
    List<Site> inside = Arrays.asList(group);
    return wires.drop((from, to, _) -> inside.contains(from) != inside.contains(to));
  }

  Wires.Cut starve(Site... group) {
    List<Site> inside = Arrays.asList(group);
    return wires.drop((_, to, message) -> inside.contains(to) && message instanceof Message.Append);
  }

  void pass(int millis) {
    sim.runFor(Duration.ofMillis(millis));
  }

  void restart(Site... group) {
    for (Site site : group) {
      site.losePower();
      site.start();
    }
  }

  static RaftLog log(Site site) {
    return site.raft.self().log;
  }
}
