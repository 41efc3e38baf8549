package io.tidemark.origin.placed;

import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.io.Clock;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The leader's chore of keeping each part on three servers. One call at a time, on any thread. */
public final class PlacementKeeper {
  /** Servers that start together get their parts at once, and not by moves. */
  private static final Duration GATHERING = Duration.ofSeconds(2);

  private final PlacedRows rows;
  private final Servers servers;
  private final ControlState state;
  private final Clock clock;
  private final Duration lostAfter;
  private Set<String> lastHeard = Set.of();
  private long sameSinceNanos;

  /** A server's parts move once it has been silent for {@code lostAfter}. */
  public PlacementKeeper(PlacedRows rows, ControlState state, Clock clock, Duration lostAfter) {
    this.rows = rows;
    this.servers = rows.servers();
    this.state = state;
    this.clock = clock;
    this.lostAfter = lostAfter;
  }

  public Optional<Command> decide() {
    ControlState.Applied applied = state.applied();
    Control control = applied.control();
    Placement now = control.roster().placement();
    var heard = new TreeMap<String, Node>();
    servers.all().stream()
        .filter(ServerLink::isHeard)
        .forEach(server -> heard.put(server.node.name(), server.node));
    if (!heard.keySet().equals(lastHeard)) {
      lastHeard = heard.keySet();
      sameSinceNanos = clock.nanos();
    }
    if (applied.catalog() == null
        || (now.parts().isEmpty() && clock.nanos() - sameSinceNanos < GATHERING.toNanos())) {
      return Optional.empty();
    }
    Set<ChunkId> retained = control.finishedManifests();
    Set<ChunkId> gone = rows.gone(control);
    var placer =
        new Placer(
            now,
            applied.catalog().logId(),
            heard,
            name -> servers.silence(name).compareTo(lostAfter) > 0,
            (name, part) ->
                servers
                    .heard(name)
                    .filter(server -> server.isFull() && server.standing(part).isEmpty())
                    .isPresent(),
            (name, part) -> hasAll(name, part, retained, gone) && !mayBeBuilding(control, part));
    return placer
        .next()
        .map(next -> state.features().contains(Features.RELEASE_5_1) ? next.remembering(now) : next)
        .or(() -> forgetEmptied(now))
        .<Command>map(next -> new Command.Place(next, List.copyOf(retained)))
        .or(() ->
            now.phase() == Placement.Phase.COPYING ? handOver(control) : releaseLost(control));
  }

  private Optional<Placement> forgetEmptied(Placement now) {
    List<String> emptied =
        now.former().keySet().stream()
            .filter(name -> servers.heard(name).filter(ServerLink::isEmpty).isPresent())
            .toList();
    return emptied.isEmpty() ? Optional.empty() : Optional.of(now.forgetting(emptied));
  }

  /** Once every server could answer for all that the origins do. */
  private Optional<Command> handOver(Control control) {
    Placement now = control.roster().placement();
    Set<ChunkId> retained = control.finishedManifests();
    boolean able =
        !now.parts().isEmpty()
            && now.parts().stream()
                .allMatch(part ->
                    part.servers().stream()
                        .allMatch(name -> hasAll(name, part.index(), retained, Set.of())));
    return able && !control.isBuilding()
        ? Optional.of(new Command.Place(now.in(Placement.Phase.HANDED_OVER), List.copyOf(retained)))
        : Optional.empty();
  }

  /** Whether the server that is to leave a part may have a share of a build, which would fail. */
  private boolean mayBeBuilding(Control control, int part) {
    Placement.Move move = control.roster().placement().parts().get(part).move();
    return move != null && servers.heard(move.from()).isPresent() && control.isBuilding();
  }

  private boolean hasAll(String server, int part, Set<ChunkId> retained, Set<ChunkId> gone) {
    return servers
        .standing(server, part)
        .filter(standing -> standing.level() && standing.hasAll(retained, gone))
        .isPresent();
  }

  /** Chunks that died with their writer would keep every newcomer from having all. */
  private Optional<Command> releaseLost(Control control) {
    return control.holds().all().stream()
        .filter(hold -> hold.kind() == Hold.Kind.REPLICATION || hold.kind() == Hold.Kind.DOWNLOAD)
        .filter(hold -> hold.manifests().stream().anyMatch(rows::isLostElsewhere))
        .<Command>map(hold -> new Command.Release(hold.name()))
        .findFirst();
  }
}
