package io.tidemark.origin.parts;

import io.tidemark.core.Groups;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Placement;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says when a server that has started has done all that it can for a table, so that another may be
 * stopped. Once ready it stays so, or each snapshot would take the server that copies it last out
 * of service. On the control loop.
 */
final class Readiness {
  private final String self;
  private volatile @Nullable String lack = "no origin has said what it is to hold";

  Readiness(String self) {
    this.self = self;
  }

  /** Null once it is ready. Safe on any thread. */
  @Nullable String lack() {
    return lack;
  }

  /**
   * @param held how each part stands that it holds or is joining
   * @param others null from an origin of an earlier release
   * @param full whether it is known to have no room for another part
   */
  void review(Control control, List<PartStatus> held, @Nullable Overview others, boolean full) {
    Placement placement = control.roster().placement();
    if (lack == null || (others != null && others.revision() != placement.revision())) {
      return;
    }
    Set<Integer> own =
        placement.parts().stream()
            .filter(part -> part.servers().contains(self))
            .map(Placement.Part::index)
            .collect(Collectors.toSet());
    List<PartStatus> mine = held.stream().filter(part -> own.contains(part.part())).toList();
    Set<ChunkId> retained = control.finishedManifests();
    Set<ChunkId> gone = others == null ? Set.of() : others.gone();
    if (mine.size() < own.size() || !mine.stream().allMatch(part -> part.hasAll(retained, gone))) {
      lack = "it is copying the chunks of its groups";
    } else if (!mine.stream().allMatch(PartStatus::level)) {
      lack = "it is loading its groups and replaying the log";
    } else if (others == null || placement.removed().contains(self)) {
      lack = null;
    } else {
      lack = shortage(placement, others.silent(), full);
    }
  }

  /** Lack of room is no excuse, or a small server would pass for the replacement of a larger. */
  private @Nullable String shortage(Placement placement, List<String> silent, boolean full) {
    Groups awaited =
        placement.parts().stream()
            .filter(part -> !part.servers().contains(self))
            .filter(part -> !Collections.disjoint(part.servers(), silent))
            .map(Placement.Part::groups)
            .reduce(Groups.NONE, Groups::or);
    return awaited.size() == 0
        ? null
        : "groups %s have fewer than three copies without %s, and %s"
            .formatted(
                awaited,
                String.join(", ", silent),
                full ? "it has no room for more" : "are copied after a minute's silence");
  }
}
