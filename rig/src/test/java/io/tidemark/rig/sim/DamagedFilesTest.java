package io.tidemark.rig.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.simkit.SimDisk;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every kind of file that a node stores meets every kind of damage, and the node restarts. */
class DamagedFilesTest {
  /**
   * What a lone origin must say, unless it heals, when its only copy of saved writes is damaged.
   */
  private static final Pattern NAMES_THE_LOSS =
      Pattern.compile("DamageException|saved writes are missing|are damaged or missing in log/");

  enum Victim {
    ORIGIN,
    LONE_ORIGIN,
    RELAY,
    SUBSCRIBER
  }

  enum Damage {
    READ_ERROR,
    FLIPPED_BYTE,
    CUT,
    DELETION
  }

  static Stream<Arguments> cases() {
    return Stream.of(Victim.values())
        .flatMap(victim ->
            Stream.of(Damage.values())
                .flatMap(damage ->
                    Stream.of(false, true).map(named -> Arguments.of(victim, damage, named))));
  }

  @ParameterizedTest(name = "{0}, {1}, in a named table: {2}")
  @MethodSource("cases")
  void theFleetHealsByItselfOrALoneOriginNamesItsLoss(Victim victim, Damage damage, boolean named)
      throws IOException {
    Set<String> kinds;
    try (var story = new Story(victim, named)) {
      kinds =
          new TreeSet<>(
              story.node.host.disk().paths().stream()
                  .filter(story::isOfItsTable)
                  .map(DamagedFilesTest::kind)
                  .toList());
    }
    assertThat(kinds).contains("chunks/#.chunks").anyMatch(kind -> kind.endsWith(".log"));
    var failures = new TreeMap<String, String>();
    for (String kind : kinds) {
      try (var story = new Story(victim, named)) {
        story.restartWith(damage, kind);
        story.requireHealed();
      } catch (AssertionError e) {
        boolean onlyCopy =
            victim == Victim.LONE_ORIGIN
                && (kind.startsWith("journal/") || kind.startsWith("log/"));
        if (!onlyCopy || !NAMES_THE_LOSS.matcher(e.getMessage()).find()) {
          failures.put(kind, e.getMessage());
        }
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "an origin takes no log from a relay",
      withExceptions = AssertionError.class)
  void aLoneOriginThatLostItsJournalHealsFromARelay() throws IOException {
    try (var story = new Story(Victim.LONE_ORIGIN, false)) {
      story.restartWith(Damage.DELETION, "journal/log#");
      story.requireHealed();
    }
  }

  /** A path without its table's folder, and the hashes and numbers in it. */
  private static String kind(String path) {
    return path.replaceFirst("^tables/(ads[^/]*/)+", "").replaceAll("[0-9a-f-]{12,}|\\d+", "#");
  }

  private static final class Story implements AutoCloseable {
    final Simulation sim = new Simulation(5);
    final Fleet cluster;
    final TableOperator tables;
    final Fleet fleet;
    final SimSubscriber host;
    final Member node;

    /**
     * Leaves a snapshot, a delta, a checkpoint, some log and a list of erased keys on the disks.
     */
    Story(Victim victim, boolean named) {
      cluster = new Fleet(sim, 1, victim == Victim.ORIGIN ? 3 : 1, 1, named ? 2 : 1);
      tables = new TableOperator(cluster, _ -> {});
      node =
          switch (victim) {
            case ORIGIN, LONE_ORIGIN -> cluster.origins().getFirst();
            case RELAY -> cluster.relays().getFirst();
            case SUBSCRIBER -> cluster.subscribers().getFirst();
          };
      if (named) {
        cluster.haveTablesOf(tables);
        cluster.writing(false);
      }
      cluster.start();
      fleet = named ? tables.create(new TableName("ads")) : cluster;
      fleet.erase();
      host = fleet.subscribers().getFirst();
      sim.afterEachEvent(host::check);
      await(fleet::isSettled);
      fleet.refresh(0.05, true);
      await(() -> fleet.isSettled() && fleet.control().erasures().list() != null);
      sim.runFor(ofSeconds(5));
      fleet.writing(false);
      sim.runFor(ofSeconds(15));
      fleet.write(List.of(Change.put("before", Map.of("the", "damage"))));
      sim.runFor(ofSeconds(2));
    }

    boolean isOfItsTable(String path) {
      return fleet.table().isDefault() || path.startsWith("tables/");
    }

    void restartWith(Damage damage, String kind) throws IOException {
      node.host.kill();
      SimDisk disk = node.host.disk();
      for (String path : disk.paths()) {
        long middle = disk.size(path) / 2;
        if (!isOfItsTable(path)
            || !kind(path).equals(kind)
            || (middle == 0 && damage != Damage.DELETION)) {
          continue;
        }
        List<String> steps = List.of(path.split("/"));
        Disk folder = disk;
        for (String step : steps.subList(0, steps.size() - 1)) {
          folder = folder.folder(step);
        }
        switch (damage) {
          case READ_ERROR -> disk.spoil(path, middle);
          case FLIPPED_BYTE -> disk.corrupt(path, middle);
          case DELETION -> folder.delete(steps.getLast());
          case CUT -> {
            try (Disk.File file = folder.open(steps.getLast())) {
              file.truncate(middle);
            }
          }
        }
      }
      node.start();
    }

    /** New writes arrive, and both the host and a new one hold exactly the model's rows. */
    void requireHealed() {
      await(() -> fleet.origins().stream().allMatch(OriginHost::serves));
      fleet.write(List.of(Change.put("after", Map.of("the", "damage"))));
      requireExact();
      host.host.kill();
      host.wipe();
      cluster.subscribers().getFirst().start();
      requireExact();
      ChunkId list = fleet.control().erasures().list().manifest();
      await(() ->
          fleet.origins().stream()
              .map(origin -> origin.life().origin().member())
              .allMatch(member ->
                  isBearable(member.problem()) && member.standing().stored().contains(list)));
      await(() -> fleet.relays().getFirst().health().reason().isEmpty());
    }

    /** Only origins keep a retired version's snapshot. */
    private boolean isBearable(String problem) {
      return problem.isEmpty()
          || (fleet.origins().size() == 1 && problem.endsWith("no rollback can restore it"));
    }

    private void requireExact() {
      await(() ->
          fleet.isIdle()
              && host.health().state() == Health.State.LIVE
              && host.health().reason().isEmpty()
              && host.health().position() == fleet.truth().head()
              && fleet.relays().getFirst().position() == fleet.truth().head());
      host.reader().requireExact();
    }

    private void await(BooleanSupplier condition) {
      for (int second = 0; !condition.getAsBoolean(); second++) {
        assertThat(second)
            .as(() ->
                fleet.describeOrigins()
                    + ", relay: "
                    + fleet.relays().getFirst().health().reason()
                    + ", host: "
                    + host.health().reason())
            .isLessThan(120);
        sim.runFor(ofSeconds(1));
      }
    }

    @Override
    public void close() {
      tables.freeMemory();
      cluster.freeMemory();
    }
  }
}
