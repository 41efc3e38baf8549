package io.tidemark.origin.tables;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MovableRowsTest {
  /** One that it inherited would give the default answer, wherever the rows are. */
  @Test
  void itPassesOnEveryMethod() {
    assertThat(MovableRows.class.getMethods())
        .noneMatch(method -> method.getDeclaringClass().isInterface());
  }
}
