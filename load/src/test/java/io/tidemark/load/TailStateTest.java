package io.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Bookmark;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TailStateTest {
  @Test
  void anyStateFitsInANoteAndComesBack() {
    long seed = Long.getLong("seed", 1);
    var random = new Random(seed);
    for (int shift = 1; shift < Long.SIZE; shift++) {
      var numbers = random.longs(0, (-1L >>> shift) | 1).iterator();
      var files = new ArrayList<FileOffset>();
      while (files.size() < TailState.MAX_FILES) {
        files.add(
            new FileOffset(
                new FileId(numbers.next(), numbers.next() >> 8),
                random.nextBoolean(),
                numbers.next() >> 15,
                numbers.next() >> 15,
                numbers.next() >> 15,
                numbers.next() >> 15,
                random.nextLong(),
                random.nextLong()));
      }
      var state = new TailState(files, numbers.next(), random.nextBoolean());
      assertThat(state.toNote()).as("seed " + seed).hasSizeLessThanOrEqualTo(Bookmark.NOTE_BYTES);
      assertThat(TailState.fromNote(state.toNote())).as("seed " + seed).isEqualTo(state);
    }
  }

  @Test
  void soDoThePrintsOfReleasedFiles() {
    var file = new FileOffset(new FileId(1, 2), false, 3, 4, 4, 1, 5, 6);
    var state = new TailState(List.of(file), 7, false, List.of(-1, 0, Integer.MIN_VALUE));
    assertThat(TailState.fromNote(state.toNote())).isEqualTo(state);
  }

  @Test
  void aNewerReleasesNoteIsRefused() {
    assertThatThrownBy(() -> TailState.fromNote("4 AAAA")).hasMessageContaining("newer release");
  }

  /** That release left it after six rotations of files of nine lines, and two more lines. */
  @Test
  void aNoteOfRelease3IsRead() {
    TailState state =
        TailState.fromNote(
            "2 Ab6L16OvNAUAxpODAdvz5eGukZkDhZnXo680rAUJ1uyAFLrZ4qcwkNN8WXAKMAEAu4KDAcvozuKukZkDvqbXo680rAUJad0Klr/ixJlp05dZabxmLgEAx4aDAa+JrOOukZkD9rPXo680rAUJizf7Y/ZOqLtVOf8YbXr3bgEAmoGDAcavleSukZkD77/Xo680rAUJW1JEam2LFExyyL2sYoZaoQEAvpaDAdzkjNmukZkDqs3Xo680mAECkgKWd8FL86+6Eq/c0cRQ1QE=");
    assertThat(state.files()).extracting(FileOffset::line).containsExactly(9L, 9L, 9L, 9L, 2L);
    assertThat(state.current().offset()).isEqualTo(152);
    assertThat(TailState.fromNote(ReleaseThreeNotes.of(state.toNote()))).isEqualTo(state);
  }
}
