package io.tidemark.rig.sim;

import io.tidemark.consensus.raft.Members;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.member.MemberChanges;
import io.tidemark.origin.member.Origin;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes origins, one at a time. It repeats a command until it is done, refused or not.
 */
final class MemberOperator {
  private static final int MIN_ORIGINS = 2;

  private record Order(OriginHost origin, boolean adds) {}

  private final Fleet fleet;
  private final Consumer<String> story;
  private @Nullable Order order;

  MemberOperator(Fleet fleet, Consumer<String> story) {
    this.fleet = fleet;
    this.story = story;
  }

  boolean isIdle() {
    return order == null;
  }

  /** Does nothing while another change is under way. */
  void beginAny() {
    if (order != null || fleet.control().history().all().isEmpty()) {
      return;
    }
    int count = fleet.origins().size();
    boolean adds =
        count <= MIN_ORIGINS
            || (count < Members.MAX && fleet.sim().random().nextInt(count + 3) < 3);
    var next = new Order(adds ? fleet.addOrigin() : fleet.anyOrigin(), adds);
    order = next;
    next.origin.leaving = !adds;
    story.accept("origins %s %s".formatted(adds ? "add" : "remove", next.origin.host));
    pursue(next);
  }

  private void pursue(Order mine) {
    if (mine.equals(order)) {
      fleet.anyOrigin().ask(origin -> origin.proposer().sync().thenRun(() -> step(mine, origin)));
      fleet.sim().schedule(Duration.ofMillis(100), () -> pursue(mine));
    }
  }

  private void step(Order mine, Origin at) {
    if (!mine.equals(order)) {
      return;
    }
    MemberChanges changes = at.memberChanges();
    String name = mine.origin.node.name();
    try {
      // Forced, so that clusters of one grow and shrink too.
      (mine.adds ? changes.add(name, mine.origin.node.address(), true) : changes.remove(name, true))
          .thenAccept(awaited -> {
            if (awaited.isEmpty() && mine.equals(order)) {
              finish(mine);
            }
          });
    } catch (NotAllowedException _) {
      // Too many are down or sick for now.
    }
  }

  private void finish(Order mine) {
    story.accept(mine.origin.host + (mine.adds ? " votes" : " is removed"));
    order = null;
    if (!mine.adds) {
      fleet.origins().remove(mine.origin);
    }
    fleet.origins().forEach(origin -> origin.joins = true);
  }
}
