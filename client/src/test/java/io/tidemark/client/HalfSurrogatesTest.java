package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.core.Change;
import io.tidemark.store.TagName;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class HalfSurrogatesTest {
  private static final String WHOLE = "a" + Character.toString(0x1f600);
  private static final String HALF = WHOLE.substring(0, 2);

  @Test
  void noFactoryTurnsOneIntoAQuestionMark() {
    List<ThrowingCallable> factories =
        List.of(
            () -> Change.put(HALF, Map.of()),
            () -> Change.put("k", Map.of(HALF, "v")),
            () -> Change.setTags("k", Map.of("n", HALF)),
            () -> Change.delete(HALF),
            () -> Change.erase(HALF),
            () -> Change.unerase(HALF),
            () -> Change.removeTags("k", HALF),
            () -> Change.increment("k", HALF, 1),
            () -> TagName.of(HALF));
    for (ThrowingCallable factory : factories) {
      assertThatIllegalArgumentException().isThrownBy(factory).withMessageContaining("surrogate");
    }
  }

  @Test
  void aReadFindsNoOtherRowOrTagAndWholePairsWork() {
    try (var fake = new FakeSubscriber()) {
      fake.publish(Map.of());
      fake.apply(Change.put("a?", Map.of("a?", "other")), Change.put(WHOLE, Map.of(WHOLE, WHOLE)));
      try (View view = fake.view()) {
        assertThat(view.get(HALF)).isNull();
        assertThat(view.get("a?").tag(HALF)).isNull();
        assertThat(view.get(WHOLE).tag(WHOLE)).isEqualTo(WHOLE);
      }
    }
  }
}
