package io.tidemark.api.erasure;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.HashMap;
import java.util.Map;

/**
 * What the log showed of the keys that were erased after one position and through another.
 *
 * @param read how far the log was read, which holds all that {@link Screen#through} counts
 * @param seen names only the keys that a source changed after their erasure, and only the named
 *     writers that have written since the watch before
 * @param backlogs by source, for those whose feeds had not passed these erasures by {@code read}
 */
public record ErasureWatch(
    long after, long through, long read, Screen seen, Map<String, Backlog> backlogs) {
  /** Backlogs are stored as offsets under these names, which earlier releases keep and ignore. */
  private static final String PASSED = "\0passed ";

  private static final String END = "\0end ";

  /**
   * A source's records that may be older than the erasures after a position.
   *
   * @param end the offset of the last; {@link Screen#UNTIL_CAUGHT_UP} while its feed is behind
   */
  public record Backlog(long passed, long end) {
    public boolean isOpen() {
      return end == Screen.UNTIL_CAUGHT_UP;
    }
  }

  public ErasureWatch {
    backlogs = Map.copyOf(backlogs);
  }

  public ErasureWatch(long after, long through, long read, Screen seen) {
    this(after, through, read, seen, Map.of());
  }

  /** False if a source's record is known to be newer than the erasure of its key. */
  public boolean mayPrecede(KeyHash key, String source, long offset) {
    return new Screen(seen.through(), Map.of(key, seen.keys().getOrDefault(key, Map.of())))
        .covers(key, source, offset);
  }

  /**
   * With a backlog for each source that is behind its erasures, and an end to the other backlogs.
   *
   * @param behind the position that each has passed, for the sources that have missed an erasure
   * @param offsets where the sources stood once that was known
   */
  public ErasureWatch withBacklogs(Map<String, Long> behind, Map<String, Long> offsets) {
    var all = new HashMap<String, Backlog>();
    backlogs.forEach((source, old) -> {
      long end = old.isOpen() ? offsets.getOrDefault(source, -1L) : old.end();
      if (end > seen.through().getOrDefault(source, -1L)) {
        all.put(source, new Backlog(old.passed(), end));
      }
    });
    behind.forEach((source, passed) -> {
      if (passed < through) {
        Backlog old = backlogs.get(source);
        long least = old == null ? passed : Math.min(passed, old.passed());
        all.put(source, new Backlog(least, Screen.UNTIL_CAUGHT_UP));
      }
    });
    return new ErasureWatch(after, through, read, seen, all);
  }

  void encode(Encoder out) {
    var offsets = new HashMap<>(seen.through());
    backlogs.forEach((source, backlog) -> {
      offsets.put(PASSED + source, backlog.passed());
      offsets.put(END + source, backlog.end());
    });
    new Screen(offsets, seen.keys()).encode(out.varint(after).varint(through).varint(read));
  }

  static ErasureWatch decode(Decoder in) {
    long after = in.varint();
    long through = in.varint();
    long read = in.varint();
    Screen stored = Screen.decode(in);
    var offsets = new HashMap<String, Long>();
    var backlogs = new HashMap<String, Backlog>();
    stored
        .through()
        .forEach((name, value) -> {
          if (name.startsWith(END)) {
            String source = name.substring(END.length());
            backlogs.put(
                source, new Backlog(stored.through().getOrDefault(PASSED + source, 0L), value));
          } else if (!name.startsWith(PASSED)) {
            offsets.put(name, value);
          }
        });
    return new ErasureWatch(after, through, read, new Screen(offsets, stored.keys()), backlogs);
  }
}
