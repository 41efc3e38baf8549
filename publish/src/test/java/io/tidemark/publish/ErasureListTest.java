package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.core.codec.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ErasureListTest {
  private static final UUID LOG = new UUID(1, 2);

  private static byte[] bytes(ErasureList list) throws IOException {
    var out = new ByteArrayOutputStream();
    list.writeTo(out);
    return out.toByteArray();
  }

  private static ErasureList read(byte[] bytes) throws IOException {
    return ErasureList.read(new ByteArrayInputStream(bytes));
  }

  @Test
  void itAgreesWithAMapAtEverySize() throws IOException {
    var random = new SplittableRandom(1);
    var model = new HashMap<Integer, Long>();
    ErasureList list = ErasureList.empty(LOG);
    var latest = new HashMap<Integer, Long>();
    long position = 0;
    for (int keys = 1; keys < 20_000; keys *= 3) {
      KeyHash.Hasher hasher = list.hasher();
      var updates = new ArrayList<ErasureList.Entry>();
      for (int i = 0; i < keys; i++) {
        int key = random.nextInt(keys);
        long at = random.nextInt(4) == 0 ? ErasureList.NOT_ERASED : ++position;
        model.put(key, at);
        if (at != ErasureList.NOT_ERASED) {
          latest.put(key, at);
        }
        updates.add(new ErasureList.Entry(hasher.of(("u" + key).getBytes(UTF_8)), at));
      }
      list = read(bytes(list.with(updates, position)));
      assertThat(list.size()).isEqualTo(model.values().stream().filter(at -> at >= 0).count());
      for (int key = 0; key <= keys; key++) {
        assertThat(list.erasedAt(hasher.of(("u" + key).getBytes(UTF_8))))
            .isEqualTo(model.getOrDefault(key, ErasureList.NOT_ERASED));
        ErasureList.Entry entry = list.find(hasher.of(("u" + key).getBytes(UTF_8)));
        assertThat(entry == null ? null : entry.position()).isEqualTo(latest.get(key));
      }
    }
  }

  @Test
  void eachClusterHashesAKeyItsOwnWay() {
    assertThat(ErasureList.empty(LOG).hasher().of(new byte[1]))
        .isNotEqualTo(ErasureList.empty(LOG).hasher().of(new byte[1]));
  }

  @Test
  void anyDamageIsNoticed() throws IOException {
    byte[] whole =
        bytes(ErasureList.empty(LOG).with(List.of(new ErasureList.Entry(new KeyHash(1, 2), 3)), 3));
    for (int i = 0; i < whole.length; i++) {
      byte[] cut = Arrays.copyOf(whole, i);
      byte[] changed = whole.clone();
      changed[i] ^= 1;
      assertThatThrownBy(() -> read(cut)).isInstanceOf(MalformedException.class);
      assertThatThrownBy(() -> read(changed)).isInstanceOf(MalformedException.class);
    }
  }
}
