package io.tidemark.core.source;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The changes of leader by which a source's partition may have lost records. A job can have read
 * those before any connector did, and other records then took their offsets.
 *
 * @param leaderEpoch every election up to this epoch was clean or is listed; -1 if none is known
 * @param doubts by rising offset and time
 * @param uncheckedAfterMillis if a stamp created the source, the Unix time after which an election
 *     puts that stamp in doubt, which is 1 if it has no {@code read_at}; otherwise 0
 */
public record Elections(int leaderEpoch, List<Doubt> doubts, long uncheckedAfterMillis) {
  public static final Elections NONE = new Elections(-1, List.of(), 0);

  private static final int KEPT = 8;

  /**
   * @param offset the first that may have named another record
   * @param timeMs a Unix time by which the election was over
   */
  public record Doubt(long offset, long timeMs) {
    private void write(FieldWriter out) {
      out.uint(1, offset).uint(2, timeMs);
    }

    private static Doubt read(FieldReader in) {
      return new Doubt(in.uint(1), in.uint(2));
    }
  }

  public Elections {
    doubts = List.copyOf(doubts);
  }

  /** Past the limit the two oldest become one, which errs on the side of doubt. */
  public Elections plus(Elections other) {
    if (other.equals(NONE)) {
      return this;
    }
    var all = new ArrayList<>(doubts);
    all.addAll(other.doubts);
    all.sort(Comparator.comparingLong(Doubt::offset).thenComparingLong(doubt -> -doubt.timeMs));
    var kept = new ArrayList<Doubt>();
    for (Doubt doubt : all) {
      if (kept.isEmpty() || doubt.timeMs > kept.getLast().timeMs) {
        kept.add(doubt);
      }
    }
    while (kept.size() > KEPT) {
      kept.addFirst(new Doubt(kept.removeFirst().offset, kept.removeFirst().timeMs));
    }
    return new Elections(
        Math.max(leaderEpoch, other.leaderEpoch),
        kept,
        Math.max(uncheckedAfterMillis, other.uncheckedAfterMillis));
  }

  /** With no election dated before this time. */
  public Elections noEarlierThan(long millis) {
    List<Doubt> later =
        doubts.stream().map(each -> new Doubt(each.offset, Math.max(each.timeMs, millis))).toList();
    return new Elections(leaderEpoch, later, uncheckedAfterMillis);
  }

  /** The latest that came after a time, and can have changed the records up to an offset. */
  public Optional<Doubt> after(long millis, long offset) {
    return doubts.reversed().stream()
        .filter(doubt -> doubt.timeMs > millis && doubt.offset <= offset)
        .findFirst();
  }

  /** Writes it as a field. With nothing to tell, the record stays as release 0.4.1 wrote it. */
  public void write(FieldWriter out, int field) {
    if (!equals(NONE)) {
      out.message(
          field,
          to ->
              to.uint(1, leaderEpoch, -1)
                  .messages(2, doubts, Doubt::write)
                  .uint(3, uncheckedAfterMillis));
    }
  }

  public static Elections read(FieldReader in, int field) {
    Elections read =
        in.optionalMessage(
            field,
            own -> new Elections((int) own.uint(1, -1), own.messages(2, Doubt::read), own.uint(3)));
    return read == null ? NONE : read;
  }
}
