package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
  @ParameterizedTest
  @ValueSource(ints = {5000, (128 << 10) - 1, 128 << 10, 3 << 20})
  void theBytesAreZstdsOwnOnOrOffTheHeapAndACutFrameIsRefused(int length) {
    var raw = new byte[length + 9];
    new Samples().random.nextBytes(raw);
    for (int i = 0; i < raw.length; i++) {
      raw[i] &= 7;
    }
    var packed = new Encoder();
    Compression.pack(raw, length, packed);

    byte[] frame = Zstd.compress(Arrays.copyOf(raw, length), 1);
    assertThat(packed.toBytes()).isEqualTo(new Encoder().varint(length).bytes(frame).toBytes());
    assertThat(Compression.unpack(new Decoder(packed.toBytes()), length))
        .isEqualTo(Arrays.copyOf(raw, length));
    byte[] cut = new Encoder().varint(length).bytes(frame, 0, frame.length - 5).toBytes();
    assertThatThrownBy(() -> Compression.unpack(new Decoder(cut), length))
        .isInstanceOf(MalformedException.class);
  }
}
