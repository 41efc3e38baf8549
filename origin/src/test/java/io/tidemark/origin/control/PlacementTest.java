package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.version.ChunkId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final ChunkId SNAPSHOT = ChunkId.of(new byte[] {1});
  private static final Placement.Part JOINING =
      new Placement.Part(0, List.of("a", "b", "c"), new Placement.Move("a", "d"));

  private final Placement now = with(Placement.NONE, JOINING);

  private static Placement with(Placement before, Placement.Part part) {
    return before.then(
        List.of(part), name -> new Node(name, Role.TABLE_SERVER, "z", name + ":1", ""));
  }

  private Placement apply(Placement next, ChunkId... stored) {
    var sent = new Command.Place(next, List.of(stored));
    return now.apply((Command.Place) Command.fromBytes(sent.toBytes()), Set.of(SNAPSHOT), false);
  }

  @Test
  void theOriginsHandOverOnlyWhatTheServersHaveAndNotDuringABuild() {
    Placement handedOver = now.in(Placement.Phase.HANDED_OVER);
    var complete = new Command.Place(handedOver, List.of(SNAPSHOT));

    assertThatThrownBy(() -> apply(handedOver)).isInstanceOf(NotAllowedException.class);
    assertThatThrownBy(() -> now.apply(complete, Set.of(SNAPSHOT), true))
        .isInstanceOf(NotAllowedException.class);
    assertThat(apply(handedOver, SNAPSHOT)).isEqualTo(handedOver);
  }

  @Test
  void aMoveEndsOnlyIfTheNewcomerHasAllThatIsRetained() {
    Placement moved = with(now, JOINING.moved());
    assertThatThrownBy(() -> apply(moved)).isInstanceOf(NotAllowedException.class);
    assertThat(apply(moved, SNAPSHOT)).isEqualTo(moved);
  }

  @Test
  void aServerWithNoPartLeftIsRememberedUntilItIsForgottenOrGetsOne() {
    Placement moved = apply(with(now, JOINING.moved()).remembering(now), SNAPSHOT);
    assertThat(moved.former()).containsOnlyKeys("a");
    assertThat(with(moved, JOINING.moved()).former()).containsOnlyKeys("a");
    assertThat(with(moved, JOINING).former()).isEmpty();
    assertThat(moved.forgetting(List.of("a")).former()).isEmpty();
  }

  @Test
  void serversChangeInNoOtherWay() {
    Placement other = with(now, new Placement.Part(0, List.of("d", "e", "c"), null));
    assertThatThrownBy(() -> apply(other, SNAPSHOT)).isInstanceOf(NotAllowedException.class);
  }

  @Test
  void aLateCopyIsRefused() {
    assertThatThrownBy(() -> apply(now, SNAPSHOT)).isInstanceOf(NotAllowedException.class);
  }
}
