package io.tidemark.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Made;
import io.tidemark.core.row.RowDraft;
import io.tidemark.core.row.RowEditor;
import io.tidemark.core.row.RowEditor.Outcome;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RowEditorTest {
  private static final BigInteger MIN = BigInteger.valueOf(Long.MIN_VALUE);
  private static final BigInteger MAX = BigInteger.valueOf(Long.MAX_VALUE);

  /** A row as a sorted map of Latin-1 text, whose order is that of unsigned bytes. */
  private static final class Model {
    @Nullable NavigableMap<String, String> row;

    Outcome apply(Change change) {
      NavigableMap<String, String> given = toMap(change.tags());
      NavigableMap<String, String> created = row == null ? new TreeMap<>() : row;
      switch (change.op()) {
        case PUT -> row = given;
        case DELETE, ERASE -> row = null;
        case UNERASE, SWEEP -> {}
        case REMOVE_TAGS -> created.keySet().removeAll(given.keySet());
        case SET_TAGS -> {
          row = created;
          row.putAll(given);
        }
        case INCREMENT -> {
          row = created;
          return increment(given.firstKey(), change.by());
        }
      }
      return Outcome.APPLIED;
    }

    private Outcome increment(String name, long by) {
      String old = row.getOrDefault(name, "0");
      boolean number = old.matches("[-+]?[0-9]+") && new BigInteger(old).bitLength() < Long.SIZE;
      BigInteger sum = (number ? new BigInteger(old) : BigInteger.ZERO).add(BigInteger.valueOf(by));
      row.put(name, sum.max(MIN).min(MAX).toString());
      return !number
          ? Outcome.NOT_A_NUMBER
          : sum.bitLength() < Long.SIZE ? Outcome.APPLIED : Outcome.OVERFLOW;
    }
  }

  private static NavigableMap<String, String> toMap(Tags tags) {
    var map = new TreeMap<String, String>();
    for (TagCursor tag = tags.cursor(); tag.next(); ) {
      map.put(new String(tag.name(), ISO_8859_1), new String(tag.value(), ISO_8859_1));
    }
    return map;
  }

  @Test
  void anyChangesGiveTheModelsRowInCanonicalBytes() {
    var samples = new Samples();
    var editor = new RowEditor();
    for (int history = 0; history < 2000; history++) {
      byte[] key = samples.name();
      var model = new Model();
      editor.loadAbsent(key);
      for (int i = 0; i < 30; i++) {
        Change change = samples.change(key);
        assertThat(editor.apply(change)).isEqualTo(model.apply(change));
        assertThat(editor.exists()).isEqualTo(model.row != null);
        var expected = new Encoder().bytes(key);
        if (model.row != null) {
          model.row.forEach((name, value) ->
              expected.bytes(name.getBytes(ISO_8859_1)).bytes(value.getBytes(ISO_8859_1)));
        }
        assertThat(Arrays.copyOf(editor.array(), editor.length())).isEqualTo(expected.toBytes());
        // How changes fall into batches must not matter.
        if (editor.exists() && samples.random.nextBoolean()) {
          editor.load(expected.array(), 0, expected.length());
        }
      }
    }
  }

  @Test
  void changesThatPileUpUnreadGiveTheSameRow() {
    var samples = new Samples();
    var editor = new RowEditor();
    for (int history = 0; history < 2000; history++) {
      byte[] key = samples.name();
      var model = new Model();
      editor.loadAbsent(key);
      for (int i = 0; i < 40; i++) {
        Change change = samples.change(key);
        assertThat(editor.apply(change)).isEqualTo(model.apply(change));
        if (i % 10 == 9) {
          Tags tags = editor.tags();
          assertThat(tags == null ? null : toMap(tags)).isEqualTo(model.row);
        }
      }
    }
  }

  @Test
  void aNarrowedDraftForeseesEachOutcomeAndForgetsWhatIsUndone() {
    var samples = new Samples();
    for (int history = 0; history < 2000; history++) {
      byte[] key = samples.name();
      var editor = new RowEditor().loadAbsent(key);
      Stream.generate(() -> samples.change(key)).limit(5).forEach(editor::apply);
      List<Change> changes = Stream.generate(() -> samples.change(key)).limit(20).toList();
      Tags start = editor.tags();
      RowDraft draft = start == null ? RowDraft.absent() : RowDraft.of(start.encoded());
      draft.narrowTo(changes);
      for (Change change : changes) {
        var undo = new ArrayDeque<Runnable>();
        changes.subList(0, samples.random.nextInt(4)).forEach(one -> draft.apply(one, undo));
        undo.forEach(Runnable::run);

        assertThat(draft.apply(change, null)).isEqualTo(editor.apply(change));
        assertThat(draft.tagsBytes()).isEqualTo(editor.length() - editor.tagsOffset());
      }
    }
  }

  /** It takes minutes if each change costs the row's size. */
  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theLargestWriteToAWideRowCostsTheRowOnce() {
    var tags = new TreeMap<String, String>();
    IntStream.range(0, 100_000).forEach(i -> tags.put("segment-of-user-" + i, "1799000"));
    var editor = new RowEditor().loadAbsent("k".getBytes(UTF_8));
    editor.apply(Change.put("k", tags));

    for (int i = 0; i < Limits.WRITE_CHANGES; i++) {
      String name = "segment-of-user-" + (i + 50_000);
      editor.apply(Change.increment("k", name, 1));
      tags.merge(name, "1", (_, _) -> "1799001");
    }

    assertThat(editor.tags()).isEqualTo(Tags.of(tags));
  }

  @Test
  void aRowPassesItsLimitButSaysSoAndMayShrinkAgain() {
    var editor = new RowEditor().loadAbsent("k".getBytes(UTF_8));
    String half = "x".repeat(Limits.ROW_BYTES / 2);
    assertThat(editor.apply(Change.setTags("k", Map.of("a", half, "small", "1"))))
        .isEqualTo(Outcome.APPLIED);
    assertThat(editor.apply(Change.setTags("k", Map.of("b", half))))
        .isEqualTo(Outcome.ROW_TOO_LARGE);
    assertThat(editor.apply(Change.removeTags("k", "small"))).isEqualTo(Outcome.APPLIED);
    assertThat(editor.tags().toMap()).containsOnlyKeys("a", "b");
  }

  @Test
  void aResentIncrementThatWasMadeAfterItsWindowOpensAnother() {
    var editor = new RowEditor().loadAbsent(new byte[] {'u'});
    for (long made : new long[] {1_000, 1_005, 1_020}) {
      Change one = Change.increment("u", "cap", 1).withDeadline(Instant.ofEpochSecond(made + 10));
      editor.apply(Made.at(one.exactly(), made).at(1_000));
    }

    assertThat(editor.tags().toMap()).containsEntry("cap", "1");
  }
}
