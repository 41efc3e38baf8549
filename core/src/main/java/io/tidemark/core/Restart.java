package io.tidemark.core;

import java.util.List;
import java.util.stream.Stream;

/**
 * A place in the log at which an origin had started anew. Histories part only at one, and each has
 * its own, so they tell two apart long after the log there is gone.
 *
 * @param after where the first batch since begins
 * @param process a number that the origin drew as it started
 */
public record Restart(long after, long process) {
  private static final int MAX = 256;

  /** The latest of these and those. */
  public static List<Restart> append(List<Restart> all, List<Restart> more) {
    return more.isEmpty()
        ? all
        : Stream.concat(all.stream(), more.stream())
            .skip(Math.max(0, all.size() + more.size() - MAX))
            .toList();
  }

  /**
   * The process of the last one before this position, which names the history that the change there
   * is of. It is 0 if none is left.
   */
  public static long before(List<Restart> all, long position) {
    for (Restart restart : all.reversed()) {
      if (restart.after < position) {
        return restart.process;
      }
    }
    return 0;
  }

  /** Whether the last one before this position may have made way for later ones. */
  public static boolean isForgotten(List<Restart> all, long position) {
    return all.size() >= MAX && all.getFirst().after >= position;
  }

  public void write(FieldWriter out) {
    out.uint(1, after).fixed(2, process);
  }

  public static Restart read(FieldReader in) {
    return new Restart(in.uint(1), in.fixed(2));
  }

  /** As releases up to 0.3.0 stored it. */
  public void encode(Encoder out) {
    out.varint(after).i64(process);
  }

  public static Restart decode(Decoder in) {
    return new Restart(in.varint(), in.i64());
  }
}
