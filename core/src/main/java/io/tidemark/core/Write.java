package io.tidemark.core;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;

/**
 * Changes that are saved and shown all or nothing, as the log holds them.
 *
 * @param source the feed that they came from, or empty
 * @param offsets each change's offset in its source; empty when there is no source
 * @param gap how many offsets just before its first held no change of its source; with no source,
 *     how many positions just before it held only erasures and changes that have one. The origins
 *     set it, and it shows that a log whose start is gone lost nothing there. It is negative for a
 *     replay, and where a source has gone back
 */
public record Write(List<Change> changes, String source, List<Long> offsets, long gap) {
  public Write {
    if (offsets.size() != (source.isEmpty() ? 0 : changes.size())) {
      throw new IllegalArgumentException("each change from a source needs an offset");
    }
  }

  public Write(List<Change> changes, String source, List<Long> offsets) {
    this(changes, source, offsets, 0);
  }

  /** Its first change's offset, or with no source its position, if it is saved after this one. */
  public long firstPlace(long after) {
    return source.isEmpty() ? after + 1 : offsets.getFirst();
  }

  public static Write of(List<Change> changes) {
    return new Write(changes, "", List.of());
  }

  /** Whether the list of erased keys says all that it does. */
  public boolean onlyErasures() {
    for (Change change : changes) {
      if (!change.op().isListed()) {
        return false;
      }
    }
    return true;
  }

  /** How many changes they have between them. */
  public static int count(List<Write> writes) {
    int count = 0;
    for (Write write : writes) {
      count += write.changes.size();
    }
    return count;
  }

  /**
   * The hash by which a writer's numbered write is known again, from its parts as they were sent.
   */
  public static long fingerprint(List<Write> parts) {
    var canonical = new Encoder().list(parts, Write::encode);
    return Hashing.xxh3_64().hashBytesToLong(canonical.array(), 0, canonical.length());
  }

  /** Whether any of their changes is an erase or an unerase. */
  public static boolean anyErasure(List<Write> writes) {
    for (Write write : writes) {
      for (Change change : write.changes) {
        if (change.op().isListed()) {
          return true;
        }
      }
    }
    return false;
  }

  public void encode(Encoder out) {
    out.list(changes, Change::encode).string(source);
    offsets.forEach(out::varint);
    out.varint(gap);
  }

  public static Write decode(Decoder in) {
    List<Change> changes = in.list(Change::decode);
    String source = in.string();
    var offsets = new ArrayList<Long>();
    while (!source.isEmpty() && offsets.size() < changes.size()) {
      offsets.add(in.varint());
    }
    return new Write(changes, source, offsets, in.varint());
  }
}
