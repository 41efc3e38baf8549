package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Encoder;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServedNoteTest {
  private static final UUID LOG = new UUID(1, 2);

  @ParameterizedTest
  @CsvSource({"1, 8, 7", "2, 5, 5"})
  void aNoteOfAnEarlierFormatIsRead(int format, long third, long oldestSound) {
    byte[] bytes = new Encoder().u8(format).uuid(LOG).varint(7).varint(third).varint(0).toBytes();
    assertThat(ServedNote.fromBytes(bytes))
        .isEqualTo(new ServedNote(LOG, 7, oldestSound, List.of(), List.of()));
  }

  @Test
  void aVetoIsKeptUntilALaterVersionIsServed() {
    ServedNote note = ServedNote.blank(LOG).serving(1).vetoing(2).vetoing(4);
    assertThat(ServedNote.fromBytes(note.toBytes()).vetoes()).containsExactly(2L, 4L);
    assertThat(note.serving(3).vetoes()).containsExactly(4L);
  }
}
