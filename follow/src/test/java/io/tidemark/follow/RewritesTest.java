package io.tidemark.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.RowEditor;
import io.tidemark.core.Tags;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RewritesTest {
  private static Change count(long time) {
    return Change.increment("u", "cap", 1).withDeadline(Instant.ofEpochSecond(time + 100)).at(time);
  }

  private static Tags savedAt(long time, Change... logged) {
    var editor = new RowEditor().loadAbsent(logged[0].key());
    Rewrites.folded(List.of(logged)).forEach(change -> editor.apply(change.at(time)));
    return editor.tags();
  }

  @Test
  void incrementsThatAreSentBackKeepTheWindowInWhichTheyWereSaved() {
    Change[] logged = {Change.erase("u"), count(1000), count(1050)};

    assertThat(savedAt(1060, logged)).isEqualTo(Tags.of(Map.of("cap", "2")).withDeadline(1100));
    assertThat(savedAt(1120, logged)).isNull();
  }

  @Test
  void releaseThreeGetsOnlyTheTagsWithNoDeadline() {
    byte[] value = {'1'};
    Tags row =
        new Tags.Builder().put(new byte[] {'a'}, value).put(new byte[] {'b'}, value, 1000).build();
    assertThat(ErasuresBack.lasting(row)).isEqualTo(Tags.of(Map.of("a", "1")));
    assertThat(ErasuresBack.lasting(row.withDeadline(1000))).isNull();
  }
}
