package io.tidemark.api.erasure;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells the records that were saved before their key's erasure from those that were saved after it.
 *
 * @param through where each source stood at some time after the erasures
 * @param keys for each, the first offset at which a source changed it between its erasure and that
 *     time. A source that is not named did not. See also {@link #doubtOf}
 * @param dated false if nothing is known of that, so that a record which it covers may be newer
 */
public record Screen(
    Map<String, Long> through, Map<KeyHash, Map<String, Long>> keys, boolean dated) {
  private static final String WRITER = "\0writer ";

  /** Stands for every sender, where it is not known how far they had come. */
  private static final String ANY = "\0any";

  /** The same for named writers alone. */
  private static final String ANY_WRITER = "\0any writer";

  private static final String DOUBT = "\0doubt ";
  private static final String LEFT_OUT = "\0left out ";

  /** Marks a screen as one of {@link #ofBacklog}. */
  private static final String BACKLOG = "\0backlog";

  /** The end of a backlog that lasts until its feed has caught up. */
  static final long UNTIL_CAUGHT_UP = Long.MAX_VALUE - 1;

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

  /** For keys that one source's records up to an offset may be older than. */
  static Screen ofBacklog(String source, long end, Map<KeyHash, Map<String, Long>> keys) {
    return new Screen(Map.of(BACKLOG, 0L, source, end), keys, /* dated= */ false);
  }

  /** With an end to its backlog, if that has none and its source is one of these. */
  Screen withBacklogEnded(Map<String, Long> ends) {
    if (!isOfBacklog()) {
      return this;
    }
    var ended = new HashMap<>(through);
    ended.replaceAll(
        (source, end) -> end == UNTIL_CAUGHT_UP ? ends.getOrDefault(source, end) : end);
    return new Screen(ended, keys, dated);
  }

  /** If so, its keys need not have been erased after the backup. */
  public boolean isOfBacklog() {
    return through.containsKey(BACKLOG);
  }

  /** Whether it has no bearing on any change. */
  boolean isIdle() {
    return keys.isEmpty() || through.keySet().equals(Set.of(BACKLOG));
  }

  /** The name under which a key has the first offset at which a source's change was left out. */
  public static String leftOutOf(String source) {
    return LEFT_OUT + source;
  }

  /** The sources that one key's offsets name in that way. */
  static Stream<String> leftOutBy(Map<String, Long> later) {
    return later.keySet().stream()
        .filter(name -> name.startsWith(LEFT_OUT))
        .map(name -> name.substring(LEFT_OUT.length()));
  }

  /** For keys that any named writer's write may be older than. */
  public static Screen openToWriters(Set<KeyHash> keys) {
    Map<KeyHash, Map<String, Long>> bare =
        keys.stream().collect(Collectors.toMap(key -> key, _ -> Map.of()));
    return new Screen(Map.of(ANY_WRITER, 0L), bare, /* dated= */ false);
  }

  /** Itself, or screens for the same keys that go by no named writer's numbers. */
  Stream<Screen> withoutNumbers() {
    var sources = new HashMap<>(through);
    return sources.keySet().removeIf(Screen::isWriter)
        ? Stream.of(new Screen(sources, keys, dated), openToWriters(keys.keySet()))
        : Stream.of(this);
  }

  boolean isOpen() {
    return through.containsKey(ANY) || (isOfBacklog() && through.containsValue(UNTIL_CAUGHT_UP));
  }

  /** The name under which a named writer counts as a source, with its numbers as offsets. */
  public static String ofWriter(String name) {
    return WRITER + name;
  }

  /**
   * The name under which a key has the first offset up to which this sender may have changed it
   * since its erasure, where the log does not show whether it did.
   */
  public static String doubtOf(String sender) {
    return DOUBT + sender;
  }

  /** Whether it is named as a followed file's feed is, with the end of the file's bookmark. */
  public static boolean isFile(String source) {
    return source.matches("(?s).*@[0-9a-f]{8}");
  }

  public static boolean isWriter(String source) {
    return source.startsWith(WRITER);
  }

  boolean reaches(String source, long offset) {
    return through.containsKey(ANY)
        || (isWriter(source) && through.containsKey(ANY_WRITER))
        || offset <= through.getOrDefault(source, -1L);
  }

  boolean covers(KeyHash key, String source, long offset) {
    Map<String, Long> later = keys.get(key);
    return later != null
        && reaches(source, offset)
        && offset < later.getOrDefault(source, Long.MAX_VALUE);
  }

  /** Whether it shows a record to have been saved before its key's erasure. */
  boolean proves(KeyHash key, String source, long offset) {
    Map<String, Long> later = keys.getOrDefault(key, Map.of());
    Long doubt = later.get(doubtOf(source));
    return dated
        && covers(key, source, offset)
        && offset < later.getOrDefault(leftOutOf(source), Long.MAX_VALUE)
        && (doubt == null || later.getOrDefault(source, Long.MAX_VALUE) < doubt);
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
