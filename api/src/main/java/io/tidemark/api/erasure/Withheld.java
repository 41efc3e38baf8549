package io.tidemark.api.erasure;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The records that must change nothing when sources send them again after a restore, as they may be
 * older than their key's erasure.
 *
 * @param through for each source, the last offset that may be so old
 * @param keys those that were erased after the backup, each with where its erasure came from
 */
public record Withheld(Map<String, Long> through, Map<KeyHash, Origin> keys) {
  public static final Withheld NONE = new Withheld(Map.of(), Map.of());

  /** A place in a source, which is empty for an erasure that had none or is not known. */
  public record Origin(String source, long offset) {
    public static final Origin UNKNOWN = new Origin("", 0);
  }

  public Withheld {
    through = Map.copyOf(through);
    keys = Map.copyOf(keys);
  }

  /** Whether a source has any such record at this offset or later. */
  public boolean reaches(String source, long offset) {
    return !keys.isEmpty() && offset <= through.getOrDefault(source, -1L);
  }

  /** Only the erasure's own source says exactly which records came before it. */
  public boolean covers(KeyHash key, String source, long offset) {
    Origin origin = keys.get(key);
    return origin != null
        && reaches(source, offset)
        && (!origin.source.equals(source) || offset < origin.offset);
  }

  void encode(Encoder out) {
    encode(through, out);
    out.list(
        new TreeMap<>(keys).entrySet(),
        (key, to) -> {
          to.i64(key.getKey().high()).i64(key.getKey().low());
          to.string(key.getValue().source).varint(key.getValue().offset);
        });
  }

  static Withheld decode(Decoder in) {
    Map<String, Long> through = offsets(in);
    var keys = new HashMap<KeyHash, Origin>();
    for (int left = in.count(); left > 0; left--) {
      keys.put(new KeyHash(in.i64(), in.i64()), new Origin(in.string(), in.varint()));
    }
    return new Withheld(through, keys);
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
    return offsets;
  }
}
