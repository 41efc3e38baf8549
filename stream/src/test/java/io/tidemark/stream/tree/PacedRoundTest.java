package io.tidemark.stream.tree;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.Slice;
import io.tidemark.core.io.Env;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedRoundTest {
  @Test
  void onAScarceLinkSomeGoEveryTenMillisecondsAndShareAFrame() {
    var sim = new Simulation(1);
    Env env = sim.host("origin").env();
    var live = new Live(new Window(env.clock(), () -> 1));
    var self = new Node("origin", Role.ORIGIN, "z", "", "");
    var owner = new Children(env, self, live, () -> true, _ -> {}, StreamSettings.defaults());
    var lane = new Lane(env, live, 100, () -> 0, _ -> {});
    var members = new ArrayList<Child>();
    for (int i = 0; i < 50; i++) {
      var child = new Child(env.clock(), null, owner);
      child.selection = new Selection(new Slice(i % 10, 10).groups(), false);
      child.lane = lane;
      members.add(child);
    }
    List<Collection<Child>> groups = new ArrayList<>();

    env.loop().execute(() -> new PacedRound(env.loop(), () -> true, groups::add).serve(members));

    sim.runFor(ofMillis(45));
    assertThat(groups).hasSize(5);
    sim.runFor(ofMillis(50));
    assertThat(groups)
        .hasSize(10)
        .allMatch(group -> group.stream().map(child -> child.selection).distinct().count() == 1);
  }
}
