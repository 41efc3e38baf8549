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
 * @param dated false if nothing is known of that, so that a record which it covers may be newer
 */
public record Screen(
    Map<String, Long> through, Map<KeyHash, Map<String, Long>> keys, boolean dated) {
  private static final String WRITER = "\0writer ";

  /** Stands for every sender, where it is not known how far they had come. */
  private static final String ANY = "\0any";

  public Screen {
    through = Map.copyOf(through);
    keys = Map.copyOf(keys);
  }

  public Screen(Map<String, Long> through, Map<KeyHash, Map<String, Long>> keys) {
    this(through, keys, true);
  }

  /** For keys that any record may be older than. */
  public static Screen open(Map<KeyHash, Map<String, Long>> keys) {
    return new Screen(Map.of(ANY, 0L), keys, /* dated= */ false);
  }

  boolean isOpen() {
    return through.containsKey(ANY);
  }

  /** The name under which a named writer counts as a source, with its numbers as offsets. */
  public static String ofWriter(String name) {
    return WRITER + name;
  }

  public static boolean isWriter(String source) {
    return source.startsWith(WRITER);
  }

  boolean reaches(String source, long offset) {
    return isOpen() || offset <= through.getOrDefault(source, -1L);
  }

  boolean covers(KeyHash key, String source, long offset) {
    Map<String, Long> later = keys.get(key);
    return later != null
        && reaches(source, offset)
        && offset < later.getOrDefault(source, Long.MAX_VALUE);
  }

  void encode(Encoder out) {
    encode(through, out.bool(dated));
    out.list(
        new TreeMap<>(keys).entrySet(),
        (key, to) -> encode(key.getValue(), to.i64(key.getKey().high()).i64(key.getKey().low())));
  }

  static Screen decode(Decoder in) {
    boolean dated = in.bool();
    Map<String, Long> through = offsets(in);
    var keys = new HashMap<KeyHash, Map<String, Long>>();
    for (int left = in.count(); left > 0; left--) {
      keys.put(new KeyHash(in.i64(), in.i64()), offsets(in));
    }
    return new Screen(through, keys, dated);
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
