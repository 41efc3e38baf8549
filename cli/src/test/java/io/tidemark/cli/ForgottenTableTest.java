package io.tidemark.cli;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import org.junit.jupiter.api.Test;

class ForgottenTableTest extends TableStory {
  @Test
  void aCommandThatFindsNothingSaysWhichTableItAsked() {
    create("users");
    assertSoftly(softly -> {
      softly.assertThat(run("sources").out()).contains("table default");
      softly.assertThat(run("set-aside").out()).contains("table default");
      softly.assertThat(origin.run("get", "k").err()).contains("table default");
      softly.assertThat(origin.run("history", "k").err()).contains("table default");
      softly.assertThat(origin.run("rollback").err()).contains("table default");
      softly.assertThat(run("versions").out()).contains("table default");
    });
  }
}
