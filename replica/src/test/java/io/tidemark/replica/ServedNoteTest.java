package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Point;
import io.tidemark.core.VersionId;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.io.Disk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionState;
import io.tidemark.core.version.VersionStates;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.util.HexFormat;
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
        .isEqualTo(
            new ServedNote(
                LOG,
                7,
                VersionStates.NONE.then(oldestSound, 6, VersionState.RETIRED),
                List.of(),
                List.of()));
  }

  /** A host of release 0.2.0 wrote this file after a delta to version 2, and a veto of 3. */
  @Test
  void aFileOfTheReleaseIsReadWhole() throws IOException {
    String delta = "4e994fb3310369c4c118c823af311913279aa764496d6643f7a0430b203fc929";
    byte[] written =
        HexFormat.of()
            .parseHex(
                "01492861e30b12c064aeb60378733e6f2402030102" + delta + "0101100182cce3f5c77f22");
    Disk disk = new Simulation(1).host("subscriber").disk();
    try (Disk.File file = disk.open("served")) {
      file.write(0, written, 0, written.length);
    }

    ServedNote note = ServedNote.fromBytes(disk.load("served"));
    assertThat(note.logId()).hasToString("492861e3-0b12-c064-aeb6-0378733e6f24");
    assertThat(note.version()).isEqualTo(2);
    assertThat(note.states()).isEqualTo(VersionStates.NONE);
    assertThat(note.vetoes()).as("that release promised to ask again").isEmpty();
    assertThat(note.steps())
        .singleElement()
        .satisfies(step -> {
          assertThat(step.kind()).isEqualTo(Step.Kind.DELTA);
          assertThat(step.version()).isEqualTo(2);
          assertThat(step.transfer().manifest()).hasToString(delta);
          assertThat(step.transfer().base()).isOne();
          assertThat(step.transfer().position()).isOne();
        });
    assertThat(ServedNote.fromBytes(note.toBytes())).isEqualTo(note);
  }

  @Test
  void aVetoIsKeptUntilALaterVersionIsServed() {
    var second = new VersionId(2, new Point(7, 20));
    var fourth = new VersionId(4, new Point(7, 40));
    ServedNote note = ServedNote.blank(LOG).serving(1).vetoing(second).vetoing(fourth);
    assertThat(ServedNote.fromBytes(note.toBytes()).vetoes()).containsExactly(second, fourth);
    assertThat(note.serving(3).vetoes()).containsExactly(fourth);
  }

  @Test
  void aStepToAVersionThatTookALostNumberReplacesTheLostSteps() {
    ServedNote note = ServedNote.blank(LOG);
    for (long version = 2; version <= 4; version++) {
      note = afterDelta(note, version, 1000 + version);
    }
    assertThat(afterDelta(note, 3, 1003)).isEqualTo(note);

    ServedNote read = ServedNote.fromBytes(afterDelta(note, 3, 2003).toBytes());

    assertThat(read.version()).isEqualTo(3);
    assertThat(read.steps())
        .extracting(step -> step.commit().index())
        .containsExactly(1002L, 2003L);
  }

  private static ServedNote afterDelta(ServedNote note, long version, long index) {
    var delta = new Catalog.Transfer(ChunkId.of(new byte[0]), version - 1, 0, 1);
    var to = new Manifest.Table(LOG, version, version - 1, 0, 0, Digest.ZERO, 0, 0);
    return note.after(Step.delta(version, delta).committedIn(WholeLog.at(index)), to, null);
  }
}
