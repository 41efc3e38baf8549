package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.server.status.StatusAssembler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twenty hosts for each quarter of a table. */
class SlicedFleetTest {
  private static final Slice THIRD = new Slice(2, 4);
  private static final Duration SILENCE = Duration.ofSeconds(8);

  private final Story story = new Story(0);

  @BeforeEach
  void serveQuarters() {
    for (int i = 0; i < 80; i++) {
      add("sub-" + i, new Slice(i % 4, 4));
    }
    story.run(SILENCE);
    story.refresh();
    story.run(SILENCE);
  }

  private void add(String name, Slice slice) {
    story.actors.put(
        name, new Story.Actor(new Node(name, Role.SUBSCRIBER, "z", "", "").holding(slice)));
  }

  private List<Story.Actor> third() {
    return story.actors.values().stream().filter(host -> host.node.slice().equals(THIRD)).toList();
  }

  private List<FleetStatus.Problem> problems() {
    return story.observer().status(StatusAssembler.Query.TOTALS).orElseThrow().problems();
  }

  @Test
  void eachSliceHasACanarySoAVetoOfOneSlicesRowsHaltsTheBuild() {
    third().forEach(host -> host.vetoes = 2);
    story.publish();
    story.run(Duration.ofMinutes(5));

    assertThat(story.version(2).status()).isEqualTo(Published.Status.HALTED);
    assertThat(story.everServed(2)).hasSize(3);
  }

  @Test
  void aBuildThatKillsTheHostsOfOneSliceStartsNoWave() {
    story.publish();
    for (int second = 0; second < 600; second++) {
      story.run(Duration.ofSeconds(1));
      third().forEach(host -> host.silent = host.served.contains(2L));
    }

    assertThat(story.catalog().rollout().share()).isZero();
    assertThat(third()).filteredOn(host -> host.silent).hasSize(4);
  }

  @Test
  void aSliceThatIsSilentIsCriticalAndHoldsUpNoLaterBuild() {
    assertThat(problems()).isEmpty();
    third().forEach(host -> host.silent = true);
    story.run(SILENCE);

    assertThat(problems().getFirst())
        .isEqualTo(
            new FleetStatus.Problem(
                FleetStatus.Level.CRITICAL, "slice 2/4 has no host that serves"));
    story.refresh();
    assertThat(story.catalog().live()).isEqualTo(2);
  }

  @Test
  void theStatusSumsUpEachSliceEvenOneWhoseHostsHaveLeft() {
    third().forEach(host -> host.leaving = true);
    story.run(SILENCE);
    List<FleetStatus.Group> slices =
        story.observer().status(StatusAssembler.Query.TOTALS).orElseThrow().slices();
    assertThat(slices).map(FleetStatus.Group::name).containsExactly("0/4", "1/4", "2/4", "3/4");
    assertThat(slices)
        .map(slice -> slice.totals().live() > 0)
        .containsExactly(true, true, false, true);
  }

  @Test
  void oneWhoseHostsAllLeftIsNamedUntilOthersHoldItsKeys() {
    third().forEach(host -> host.leaving = true);
    story.run(SILENCE);
    story.newLeader();
    story.run(SILENCE);
    assertThat(problems()).singleElement().asString().contains("slice 2/4 has no host");

    add("half", new Slice(1, 2));
    story.run(SILENCE);
    assertThat(problems()).isEmpty();
  }

  @Test
  void orUntilItIsForgotten() {
    third().forEach(host -> host.leaving = true);
    story.run(SILENCE);
    Roster roster = story.control().roster();

    assertThat(roster.slices()).contains(THIRD);
    assertThat(roster.apply(new Command.Enrol(List.of(), List.of("2/4"), List.of())).slices())
        .hasSize(3)
        .doesNotContain(THIRD);
  }
}
