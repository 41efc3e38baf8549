package io.tidemark.origin.placed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.origin.control.Placement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacerTest {
  private final Map<String, Node> heard = new TreeMap<>();
  private final Set<String> lost = new HashSet<>();
  private final Set<String> full = new HashSet<>();
  private Placement now = Placement.NONE;

  private void start(int count, int zones) {
    for (int i = heard.size() + lost.size(), end = i + count; i < end; i++) {
      heard.put("s" + i, new Node("s" + i, Role.TABLE_SERVER, "z" + i % zones, "s" + i + ":1", ""));
    }
  }

  private boolean step(boolean copied) {
    Optional<Placement> next =
        new Placer(
                now,
                new UUID(1, 2),
                heard,
                lost::contains,
                (name, _) -> full.contains(name),
                (_, _) -> copied)
            .next();
    next.ifPresent(placement -> now = placement);
    return next.isPresent();
  }

  /** Returns how many parts were copied. */
  private long settle() {
    long moves = 0;
    for (int left = 200; step(true); left--) {
      assertThat(left).isPositive();
      moves += now.parts().stream().filter(part -> part.move() != null).count();
    }
    return moves;
  }

  private List<Integer> loads() {
    return heard.keySet().stream().map(name -> now.partsOf(name).size()).toList();
  }

  @Test
  void twoServersAreGivenNothing() {
    start(2, 2);
    assertThat(step(true)).isFalse();
  }

  @Test
  void eachPartIsInThreeZonesAndAllServersHaveAsMany() {
    start(12, 3);
    assertThat(settle()).isZero();
    assertThat(loads()).containsOnly(4);
    assertThat(now.parts())
        .allMatch(part ->
            part.servers().stream().map(name -> heard.get(name).zone()).distinct().count() == 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void newServersTakeTheirShareWithFewCopies(int zones) {
    start(3, zones);
    settle();
    start(9, zones);
    assertThat(settle()).isEqualTo(36);
    assertThat(loads()).containsOnly(4);
  }

  @Test
  void aLostServerStaysUntilItsSuccessorHasAll() {
    start(4, 1);
    settle();
    heard.remove("s0");
    assertThat(step(true)).as("it is only silent").isFalse();
    lost.add("s0");
    step(false);
    assertThat(step(false)).isFalse();
    assertThat(now.partsOf("s0")).hasSize(12).allMatch(part -> part.move() != null);
    settle();
    assertThat(now.nodes()).doesNotContainKey("s0");
    assertThat(loads()).containsOnly(16);
  }

  @Test
  void aLostServersPartsLeaveItsZoneWhenItsFellowHasNoRoom() {
    start(6, 3);
    settle();
    Node gone = heard.remove("s0");
    lost.add("s0");
    step(false);
    assertThat(now.partsOf("s3")).hasSize(16);

    full.add("s3");
    settle();

    assertThat(loads()).containsExactly(10, 10, 8, 10, 10);

    lost.clear();
    full.clear();
    heard.put("s0", gone);
    settle();

    assertThat(loads()).containsOnly(8);
  }

  @Test
  void aRemovedServerIsGivenNoPartUntilItHasBeenStopped() {
    start(4, 1);
    settle();
    now = now.without(List.of("s0"));
    settle();
    assertThat(loads()).containsExactly(0, 16, 16, 16);
    Node removed = heard.remove("s0");
    lost.add("s0");
    settle();
    lost.clear();
    heard.put("s0", removed);
    settle();
    assertThat(loads()).containsOnly(12);
  }

  @Test
  void aRemovedServerKeepsItsPartsUntilThoseOfASilentOneHaveThreeCopies() {
    start(5, 1);
    settle();
    heard.remove("s1");
    now = now.without(List.of("s0"));
    List<Integer> shared =
        now.partsOf("s0").stream()
            .filter(part -> part.servers().contains("s1"))
            .map(Placement.Part::index)
            .toList();

    settle();

    assertThat(now.partsOf("s0")).map(Placement.Part::index).isNotEmpty().isEqualTo(shared);

    lost.add("s1");
    settle();

    assertThat(loads()).containsExactly(0, 16, 16, 16);
  }

  @ParameterizedTest(name = "its moves have begun: {0}")
  @ValueSource(booleans = {false, true})
  void aDeadServerThatIsRemovedIsTheLastOfAPartsSilentOnesToLeave(boolean begun) {
    start(5, 1);
    settle();
    List<Integer> held = now.partsOf("s0").stream().map(Placement.Part::index).toList();
    heard.remove("s0");
    now = now.without(List.of("s0"));
    if (begun) {
      step(false);
    }
    heard.remove("s1");

    while (!now.partsOf("s0").isEmpty()) {
      assertThat(step(true)).isTrue();
    }

    assertThat(held).allMatch(part -> heard.keySet().containsAll(now.parts().get(part).servers()));
    assertThat(now.partsOf("s1")).as("its other parts wait for it").isNotEmpty();
  }

  @Test
  void twoDeadServersCanBeRemovedTogether() {
    start(5, 1);
    settle();
    heard.keySet().removeAll(List.of("s0", "s1"));
    now = now.without(List.of("s0", "s1"));
    settle();
    assertThat(loads()).containsOnly(16);
  }

  @Test
  void itComesToRestWhateverServersComeAndGo() {
    for (int seed = 0; seed < 30; seed++) {
      var random = new Random(seed);
      heard.clear();
      lost.clear();
      now = Placement.NONE;
      int zones = 1 + random.nextInt(4);
      for (int round = 0; round < 5; round++) {
        start(3 + random.nextInt(3), zones);
        step(random.nextBoolean());
        String victim = List.copyOf(heard.keySet()).get(random.nextInt(heard.size()));
        heard.remove(victim);
        lost.add(victim);
        step(random.nextBoolean());
      }
      settle();
      assertThat(now.parts())
          .as("seed %d", seed)
          .allMatch(part ->
              Set.copyOf(part.servers()).size() == 3 && heard.keySet().containsAll(part.servers()));
    }
  }
}
