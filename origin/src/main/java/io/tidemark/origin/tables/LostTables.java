package io.tidemark.origin.tables;

import static java.util.stream.Collectors.toSet;

import io.tidemark.bulk.Lack;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.fleet.Sighting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The manifests of which every origin that answers lacks the same part, so that waiting mends
 * nothing. One that is put back on any disk, or returns with a silent origin, stops counting. So
 * nothing that cannot be made again may be given up on this word. Safe on any thread.
 */
public final class LostTables {
  /** Longer than an origin's last word is believed, so that none is out of date. */
  private static final Duration STEADY = Sighting.SILENCE.plusSeconds(1);

  private final Map<ChunkId, Long> sinceNanos = new HashMap<>();
  private volatile Set<ChunkId> lost = Set.of();
  private volatile boolean allAnswer = true;

  /**
   * Takes what each member that answers says that it lacks. Only a majority counts, since any
   * majority has one that stored a committed table.
   */
  public synchronized void hear(
      List<Map<ChunkId, Lack>> answers, int members, boolean areMajority, long nowNanos) {
    allAnswer = answers.size() == members;
    Set<ChunkId> missing = areMajority ? lackedByAll(answers) : Set.of();
    sinceNanos.keySet().retainAll(missing);
    missing.forEach(id -> sinceNanos.putIfAbsent(id, nowNanos));
    lost =
        sinceNanos.entrySet().stream()
            .filter(since -> nowNanos - since.getValue() > STEADY.toNanos())
            .map(Map.Entry::getKey)
            .collect(toSet());
  }

  private static Set<ChunkId> lackedByAll(List<Map<ChunkId, Lack>> answers) {
    return answers.getFirst().keySet().stream()
        .filter(id -> answers.stream().allMatch(lacks -> lacks.containsKey(id)))
        .filter(id ->
            Lack.shared(
                answers.stream().map(lacks -> Objects.requireNonNull(lacks.get(id))).toList()))
        .collect(toSet());
  }

  public boolean contains(ChunkId manifest) {
    return lost.contains(manifest);
  }

  private boolean contains(@Nullable Transfer transfer) {
    return transfer != null && contains(transfer.manifest());
  }

  /** Drops a lost delta, if there is one. Those who wait for it then load the snapshot. */
  public Optional<Command> dropDelta(Control control) {
    return lost.isEmpty()
        ? Optional.empty()
        : control.history().all().stream()
            .flatMap(version -> version.deltas().stream())
            .filter(this::contains)
            .findFirst()
            .map(delta -> new Command.DropDelta(delta.manifest()));
  }

  /** The worst loss, and what follows from it; null if there is none. */
  public @Nullable String problem(Control control) {
    if (lost.isEmpty()) {
      return null;
    }
    String damaged =
        " is damaged or missing in chunks/ on every origin"
            + (allAnswer ? "" : " that answers (a silent one may have it: keep its disk)");
    if (contains(control.erasures().list())) {
      return "the list of erased keys"
          + damaged
          + ", so no table can be built: rebuild it from a backup with `tidemark restore --only-erasures`";
    }
    List<Published> versions =
        control.history().all().reversed().stream()
            .filter(version -> version.manifests().stream().anyMatch(this::contains))
            .toList();
    return versions.stream()
        .filter(version -> version.status().inService())
        .findFirst()
        .map(version ->
            "the snapshot of version %d%s, so only an origin that holds it in memory can serve or replace it: restart none%s"
                .formatted(
                    version.number(),
                    damaged,
                    version.status() == Published.Status.ROLLING
                        ? ". Its rollout waits, so roll back if this lasts"
                        : ""))
        .or(() ->
            versions.stream()
                .findFirst()
                .map(version ->
                    "the snapshot of version %d%s, so no rollback can restore it"
                        .formatted(version.number(), damaged)))
        .or(() ->
            control.holds().all().stream()
                .filter(hold ->
                    hold.kind() == Hold.Kind.CUT
                        && hold.versionManifests().stream().anyMatch(this::contains))
                .findFirst()
                .map(hold ->
                    "the snapshot of cut %s%s: release it, and take a new cut"
                        .formatted(hold.name(), damaged)))
        .orElse(null);
  }
}
