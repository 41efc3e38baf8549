package io.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryTest {
  @Test
  void aValueIsTheSameEscapedOrNot() {
    for (String sent :
        List.of(
            "m%C3%BC%3B1",
            new String("mü;1".getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1))) {
      assertThat(Request.queryOf("/v1/watch?prefix=" + sent).parameters().get("prefix"))
          .containsExactly("mü;1");
    }
  }
}
