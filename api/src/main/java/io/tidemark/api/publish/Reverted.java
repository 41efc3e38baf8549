package io.tidemark.api.publish;

import io.tidemark.core.WriteHead;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a revert leaves out. Its version records them, so that later reverts do too.
 *
 * @param sources of a feed of that name, whose changes count whoever sent them
 * @param after the position before the first, as {@code through} is that of the last
 * @param overBuilds whether it also takes back the tags that a later build has changed
 * @param firstOffsets of each source, the offset of the first such change; null if it was made
 *     before the feature {@code release-5-1}
 */
public record Reverted(
    String writer,
    Set<String> sources,
    long after,
    long through,
    boolean overBuilds,
    @Nullable Map<String, Long> firstOffsets) {
  public Reverted(
      String writer, Set<String> sources, long after, long through, boolean overBuilds) {
    this(writer, sources, after, through, overBuilds, null);
  }

  public Reverted {
    if (writer == null || after < 0 || through < after) {
      throw new IllegalArgumentException("a revert needs a writer and a range of the log");
    }
    sources = Set.copyOf(sources);
    firstOffsets = firstOffsets == null ? null : Map.copyOf(firstOffsets);
  }

  public boolean covers(WriteHead write) {
    return write.writer().equals(writer) || sources.contains(write.source());
  }

  public void write(FieldWriter out) {
    out.string(1, writer)
        .strings(2, new TreeSet<>(sources))
        .uint(3, after)
        .uint(4, through)
        .bool(5, overBuilds)
        .message(
            6,
            firstOffsets,
            (all, to) -> to.map(1, new TreeMap<>(all), (offset, each) -> each.uint(2, offset)));
  }

  public static Reverted read(FieldReader in) {
    return new Reverted(
        in.string(1),
        Set.copyOf(in.strings(2)),
        in.uint(3),
        in.uint(4),
        in.bool(5),
        in.optionalMessage(6, all -> all.map(1, each -> each.uint(2))));
  }
}
