package io.tidemark.origin.placed;

import io.tidemark.core.Groups;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.PartStatus;
import io.tidemark.origin.tables.TableFigures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * What the table servers' last reports add up to.
 *
 * @param digests of the states on which a majority of every part's servers agrees, with all groups
 * @param partBytes the most memory that any server has for one part
 * @param position see {@link RemoteRows#position}
 */
record ReportTotals(List<StateDigest> digests, long position, long partBytes) {
  static final ReportTotals NONE = new ReportTotals(List.of(), 0, 0);

  private record State(long version, long position) {}

  static ReportTotals of(Servers servers) {
    List<Placement.Part> parts = servers.placement().parts();
    var groups = new LinkedHashMap<State, List<Digest>>();
    long position = Long.MAX_VALUE;
    for (Placement.Part part : parts) {
      servers
          .standings(part)
          .flatMap(standing -> standing.votes().stream())
          .distinct()
          .filter(vote -> servers.isMajority(part, standing -> standing.votes().contains(vote)))
          .forEach(vote ->
              groups
                  .computeIfAbsent(
                      new State(vote.version(), vote.position()), _ -> new ArrayList<>())
                  .addAll(vote.groups()));
      position =
          Math.min(
              position,
              servers
                  .standings(part)
                  .filter(PartStatus::level)
                  .mapToLong(PartStatus::position)
                  .max()
                  .orElse(Long.MAX_VALUE));
    }
    var digests = new ArrayList<StateDigest>();
    groups.forEach((state, all) -> {
      if (all.size() == Groups.COUNT) {
        digests.add(
            new StateDigest(
                state.version(),
                state.position(),
                all.stream().reduce(Digest.ZERO, Digest::plus),
                new GroupDigests(GroupDigests.ZERO.ends(), all)));
      }
    });
    long partBytes =
        parts.stream()
            .flatMap(servers::standings)
            .mapToLong(
                standing -> standing.figures().stream().mapToLong(TableFigures::memoryBytes).sum())
            .max()
            .orElse(0);
    return new ReportTotals(digests, position, partBytes);
  }
}
