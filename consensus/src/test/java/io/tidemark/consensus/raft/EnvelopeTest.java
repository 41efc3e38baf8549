package io.tidemark.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.simkit.Seed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EnvelopeTest {
  /** What members say as they start, elect, replicate, hand over and send a snapshot. */
  private static List<byte[]> frames() {
    var s = new Script(3, 4 << 10);
    var frames = new ArrayList<byte[]>();
    s.wires.drop((_, _, message) -> !frames.add(new Envelope(-5, 6, 7, message).encode()));
    for (int i = 0; i < 12; i++) {
      s.save();
    }
    s.c.swapDisk(Map.of());
    s.c.start();
    s.a.input(() -> s.a.raft.handOver("b"::equals));
    s.saveEverywhere();
    assertThat(s.counts).containsKey(Event.INSTALLED_SNAPSHOT.name());
    return frames;
  }

  @Test
  void aMessageIsReadAsItWasWrittenWhateverFieldsFollowIt() {
    for (byte[] frame : frames()) {
      var longer = new Encoder().raw(frame);
      new FieldWriter(longer).string(900, "of a later release");
      assertThat(Envelope.decode(longer.toBytes()).encode()).isEqualTo(frame);
    }
  }

  @Test
  void anUnknownKindIsPassedOver() {
    assertThat(Envelope.decode(FieldWriter.toBytes(out -> out.message(900, to -> to.uint(1, 2)))))
        .isNull();
  }

  @Test
  void badBytesAreAMessageOrMalformed() {
    var random = new SplittableRandom(Seed.fresh());
    int malformed = 0;
    for (byte[] frame : frames()) {
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      try {
        Envelope.decode(frame);
      } catch (MalformedException _) {
        malformed++;
      }
    }
    assertThat(malformed).isPositive();
  }
}
