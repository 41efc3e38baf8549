package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.client.RefusedException;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A try that was held up comes after its retry was refused, and after the row was mended. */
class SourceAttemptsTest {
  private static final String ADD = "{'op':'increment','key':'u','name':'n','by':1,'offset':0}";

  private static String write(long through, String fields, String changes) {
    return "{'source':'s','after':-1,'through':%d,%s'changes':[%s]}"
        .formatted(through, fields, changes)
        .replace('\'', '"');
  }

  private static RefusedException refusal(OneOrigin origin, String write) {
    var refusal = catchThrowableOfType(RefusedException.class, () -> origin.write(write));
    assertThat(refusal).as(write).isNotNull();
    return refusal;
  }

  @Test
  void aRefusedRecordIsSavedOnlyByAHigherAttempt(@TempDir Path dir) throws IOException {
    try (var origin = new OneOrigin(dir, "{\"key\":\"u\",\"tags\":{\"n\":\"text\"}}")) {
      assertThat(refusal(origin, write(0, "", ADD)).code()).isEqualTo("not_a_number");
      origin.write(
          "{'writer':'w','seq':1,'changes':[{'op':'put','key':'u','tags':{'n':5}}]}"
              .replace('\'', '"'));

      RefusedException late =
          refusal(origin, write(1, "", ADD + ",{'op':'delete','key':'k','offset':1}"));
      assertThat(late.code()).isEqualTo("not_a_number");
      assertThat(late).hasMessageContaining("\"attempt\": 1");
      assertThat(Replies.tree(late.body()).at("/faults/0/change").asInt(-1)).isZero();
      assertThat(refusal(origin, write(0, "'attempt':-1,", ADD)).code()).isEqualTo("bad_request");

      origin.write(write(0, "'attempt':1,", ADD));
      assertThat(origin.rows()).containsExactly("{\"key\":\"u\",\"tags\":{\"n\":\"6\"}}");
    }
  }

  @Test
  void everyRecordThatWasNamedStaysRefusedWhateverComesBeforeIt(@TempDir Path dir)
      throws IOException {
    String second = ADD.replace("'offset':0", "'offset':1");
    try (var origin = new OneOrigin(dir, "{\"key\":\"u\",\"tags\":{\"n\":\"text\"}}")) {
      assertThat(faults(refusal(origin, write(1, "", ADD + "," + second)))).containsExactly(0, 1);
      origin.write(
          "{'writer':'w','seq':1,'changes':[{'op':'delete','key':'u'}]}".replace('\'', '"'));

      assertThat(faults(refusal(origin, write(1, "", second)))).containsExactly(0);
      assertThat(
              faults(
                  refusal(origin, write(1, "", "{'op':'delete','key':'k','offset':0}," + second))))
          .containsExactly(1);
      assertThat(faults(refusal(origin, write(1, "", ADD + "," + second)))).containsExactly(0, 1);

      origin.write(write(1, "", "{'op':'put','key':'u','tags':{'n':5},'offset':1}," + second));
      assertThat(origin.rows())
          .as("the mended record")
          .containsExactly("{\"key\":\"u\",\"tags\":{\"n\":\"6\"}}");
    }
  }

  /** Saves a record, rewinds its source, and returns how many changes a late try then saves. */
  private static long savedAfterARewind(Path dir, String fields) throws IOException {
    try (var origin = new OneOrigin(dir, "{\"key\":\"u\",\"tags\":{\"n\":\"0\"}}")) {
      origin.write(write(-1, "", ""));
      String delayed = write(0, fields, ADD);
      origin.write(delayed);
      origin.write(
          "{'source':'s','after':0,'through':-1,'generation':0,'rewind':true,'changes':[]}"
              .replace('\'', '"'));
      long before = origin.head();
      try {
        origin.write(delayed);
      } catch (RefusedException refusal) {
        assertThat(refusal.code()).isEqualTo("wrong_offset");
      }
      long saved = origin.head() - before;
      if (saved == 0) {
        origin.write(write(0, "'generation':1,", ADD));
        assertThat(origin.head()).as("after the new record").isEqualTo(before + 1);
      }
      return saved;
    }
  }

  @Test
  void aLateTryThatNamesItsGenerationIsRefusedAfterARewind(@TempDir Path dir) throws IOException {
    assertThat(savedAfterARewind(dir, "'generation':0,")).isZero();
  }

  @Test
  void soIsOneThatNamesNone(@TempDir Path dir) throws IOException {
    assertThat(savedAfterARewind(dir, "")).isZero();
  }

  private static List<Integer> faults(RefusedException refusal) {
    return Replies.tree(refusal.body())
        .path("faults")
        .valueStream()
        .map(fault -> fault.path("change").asInt())
        .toList();
  }
}
