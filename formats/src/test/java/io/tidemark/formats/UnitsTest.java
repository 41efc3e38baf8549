package io.tidemark.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class UnitsTest {
  @Test
  void monthsAreNotTakenForMinutes() {
    assertThatThrownBy(() -> Units.duration("6M")).hasMessageContaining("months");
    assertThat(Units.duration("6m")).hasMinutes(6);
    assertThat(Units.duration("6H")).hasHours(6);
  }
}
