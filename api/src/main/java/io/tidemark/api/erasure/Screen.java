package io.tidemark.api.erasure;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells the records that were saved before their key's erasure from those that were saved after it.
 *
 * @param through where each source stood at some time after the erasures
 * @param keys for each, the first offset at which a source changed it between its erasure and that
 *     time. A source that is not named did not
 */
public record Screen(Map<String, Long> through, Map<KeyHash, Map<String, Long>> keys) {
  public Screen {
    through = Map.copyOf(through);
    keys = Map.copyOf(keys);
  }

  boolean reaches(String source, long offset) {
    return offset <= through.getOrDefault(source, -1L);
  }

  boolean covers(KeyHash key, String source, long offset) {
    Map<String, Long> later = keys.get(key);
    return later != null
        && reaches(source, offset)
        && offset < later.getOrDefault(source, Long.MAX_VALUE);
  }

  void encode(Encoder out) {
    encode(through, out);
    out.list(
        new TreeMap<>(keys).entrySet(),
        (key, to) -> encode(key.getValue(), to.i64(key.getKey().high()).i64(key.getKey().low())));
  }

  static Screen decode(Decoder in) {
    Map<String, Long> through = offsets(in);
    var keys = new HashMap<KeyHash, Map<String, Long>>();
    for (int left = in.count(); left > 0; left--) {
      keys.put(new KeyHash(in.i64(), in.i64()), offsets(in));
    }
    return new Screen(through, keys);
  }

  static void encode(Map<String, Long> offsets, Encoder out) {
    out.list(
        new TreeMap<>(offsets).entrySet(),
        (source, to) -> to.string(source.getKey()).varint(source.getValue() + 1));
  }

  static Map<String, Long> offsets(Decoder in) {
    var offsets = new HashMap<String, Long>();
    for (int left = in.count(); left > 0; left--) {
      offsets.put(in.string(), in.varint() - 1);
    }
    return Map.copyOf(offsets);
  }
}
