package io.tidemark.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RowBuilderTest {
  private static final byte[] BYTES = {0, 0, 1, 'a', (byte) 0x80, (byte) 0xFF};

  private final SplittableRandom random = new SplittableRandom(1);

  /** Names that share long starts, end in zeros, or are the start of one another. */
  private byte[] near(byte[] other) {
    int kept = random.nextBoolean() ? other.length : random.nextInt(other.length + 1);
    int added = random.nextInt(20) == 0 ? random.nextInt(200) : random.nextInt(4);
    byte[] name = Arrays.copyOf(other, Math.min(1024, kept + added));
    for (int i = kept; i < name.length; i++) {
      name[i] = BYTES[random.nextInt(BYTES.length)];
    }
    return name;
  }

  @Test
  void anyNamesAreSortedAsUnsignedBytesAndARepeatedOneIsRefused() {
    var builder = new RowBuilder();
    for (int round = 0; round < 1_000; round++) {
      var tags = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
      builder.clear();
      byte[] name = {};
      for (int left = 1 + random.nextInt(1 << random.nextInt(11)); left > 0; left--) {
        name = near(name);
        byte[] value = near(name);
        if (tags.putIfAbsent(name, value) == null) {
          builder.add(Arrays.copyOf(name, name.length + random.nextInt(20)), 0, name.length);
          builder.add(value, 0, value.length);
        }
      }
      var expected = new Encoder();
      tags.forEach((key, value) -> expected.bytes(key).bytes(value));
      assertThat(builder.tags().encoded()).isEqualTo(expected.toBytes());

      builder.put(name, name);
      assertThatThrownBy(builder::tags).hasMessageContaining("is given twice");
    }
  }

  @Test
  void anIdMayRepeatUnlessOneOfThemHasAValueOrIsARemoval() {
    var builder = new RowBuilder();
    byte[] none = {};
    for (int round = 0; round < 300; round++) {
      var expected = new Tags.Builder();
      builder.clear().allowRepeatedIds();
      byte[] name = {};
      for (int left = 1 + random.nextInt(1 << random.nextInt(9)); left > 0; left--) {
        name = random.nextBoolean() ? name : near(name);
        builder.put(name, none);
        expected.put(name, none);
      }
      assertThat(builder.tags()).isEqualTo(expected.build());

      if (random.nextBoolean()) {
        builder.put(name, new byte[] {1});
      } else {
        builder.remove(name);
      }
      assertThatThrownBy(builder::tags).hasMessageContaining("is given twice");
    }
  }
}
