package io.tidemark.rig.sim;

import io.tidemark.core.Catalog;
import io.tidemark.core.io.Env;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.Directory;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The simulated nodes, and the writers and pipeline that keep their origins busy. */
final class Fleet {
  private static final int ORIGINS = 3;

  private final Simulation sim;
  private final Traffic traffic;
  private final StreamSettings streamSettings;
  private final List<SimOrigin> origins = new ArrayList<>();
  private final List<SimRelay> relays = new ArrayList<>();
  private final List<SimSubscriber> subscribers = new ArrayList<>();
  private final Map<UUID, Council> logs = new LinkedHashMap<>();
  private final List<Member> isolated = new ArrayList<>();
  private Council council;
  private boolean writing = true;

  Fleet(Simulation sim, int zones, int relayCount, int subscriberCount) {
    this.sim = sim;
    this.traffic = new Traffic(sim.random());
    this.streamSettings =
        StreamSettings.defaults()
            .withSizes(sim.random().nextBoolean() ? 32 << 10 : 1 << 20, 8 << 10, 256);
    for (int i = 1; i <= ORIGINS; i++) {
      origins.add(new SimOrigin(this, i, "z" + i % zones));
    }
    for (int i = 1; i <= relayCount; i++) {
      relays.add(new SimRelay(this, i, "z" + i % zones));
    }
    for (int i = 1; i <= subscriberCount; i++) {
      subscribers.add(new SimSubscriber(this, i, "z" + i % zones));
    }
    council = newCouncil(newLogId());
  }

  UUID newLogId() {
    return new UUID(sim.random().nextLong(), sim.random().nextLong());
  }

  private Council newCouncil(UUID logId) {
    var made =
        new Council(
            logId,
            Stream.concat(origins.stream(), relays.stream()).map(member -> member.node).toList());
    logs.put(logId, made);
    return made;
  }

  void start() {
    members().forEach(Member::start);
    whileQuorum(Duration.ofMillis(30), this::write);
    whileQuorum(Duration.ofMillis(250), () -> council.mark());
    whileQuorum(Duration.ofSeconds(2), () -> council.nextWave());
    whileQuorum(Duration.ofSeconds(1), this::publishFirst);
  }

  private void whileQuorum(Duration pause, Runnable task) {
    sim.every(
        pause,
        () -> {
          if (hasQuorum()) {
            task.run();
          }
        });
  }

  private void write() {
    if (writing) {
      council.truth().save(traffic.changes(), sim.nanos());
    }
  }

  void writing(boolean on) {
    writing = on;
  }

  private void publishFirst() {
    if (council.catalog().live() == 0) {
      publish(traffic.rebuild(Map.of(), 1));
    }
  }

  void refresh(double churn) {
    long live = council.catalog().live();
    if (hasQuorum() && live > 0) {
      publish(traffic.rebuild(council.truth().rows(live), churn));
    }
  }

  void publish(Map<String, Map<String, String>> rows) {
    council.publish(rows, this::store);
  }

  void cutSnapshot() {
    if (hasQuorum()) {
      council.cutSnapshot(this::store);
    }
  }

  /** A build is durable on a bare majority; the third origin has to fetch it. */
  private Catalog.Transfer store(Build build) {
    origins.stream().filter(SimOrigin::inQuorum).limit(2).forEach(origin -> origin.store(build));
    return build.transfer();
  }

  /** Loses all three origins with their disks, and forms a new cluster in their place. */
  void recreateLog(UUID logId) {
    council.truth().supersede(sim.nanos());
    council = newCouncil(logId);
    for (SimOrigin origin : origins) {
      origin.host.kill();
      origin.wipe();
      origin.start();
    }
  }

  /** Look-ups go over HTTP, which is not simulated: any origin that can be reached answers. */
  Directory directory(Member asker, Env env) {
    return () -> {
      var answer = new CompletableFuture<Catalog>();
      boolean reachable = !isolated(asker) && origins.stream().anyMatch(SimOrigin::inQuorum);
      Catalog catalog = council.catalog();
      Runnable reply =
          reachable
              ? () -> answer.complete(catalog)
              : () -> answer.completeExceptionally(new IOException("no origin answers"));
      env.loop().schedule(Duration.ofMillis(reachable ? 5 : 1000), reply);
      return answer;
    };
  }

  boolean hasQuorum() {
    return origins.stream().filter(SimOrigin::inQuorum).count() > ORIGINS / 2;
  }

  void isolate(List<? extends Member> side) {
    isolated.addAll(side);
    var others = members().stream().filter(member -> !side.contains(member));
    sim.network()
        .partition(
            side.stream().map(member -> member.host).toList(),
            others.map(member -> member.host).toList());
  }

  void healNetwork() {
    isolated.clear();
    sim.network().heal();
  }

  boolean isolated(Member member) {
    return isolated.contains(member);
  }

  List<Member> members() {
    return Stream.of(origins, relays, subscribers).<Member>flatMap(List::stream).toList();
  }

  List<SimRelay> relays() {
    return relays;
  }

  List<SimSubscriber> subscribers() {
    return subscribers;
  }

  /** How many logs were made before this one. */
  int generationOf(UUID logId) {
    return List.copyOf(logs.keySet()).indexOf(logId);
  }

  Council councilOf(UUID logId) {
    return Objects.requireNonNull(logs.get(logId));
  }

  Council council() {
    return council;
  }

  Simulation sim() {
    return sim;
  }

  Traffic traffic() {
    return traffic;
  }

  StreamSettings streamSettings() {
    return streamSettings;
  }
}
