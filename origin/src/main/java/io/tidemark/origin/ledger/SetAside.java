package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Unusable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps what feeds could not use until an operator replays or dismisses it. The records lie with
 * their sources; this numbers them and bounds them all together. Past the bound a source gets one
 * more entry, which counts the rest and names their range: a flood of junk must neither fill the
 * origins' memory nor stop the good records behind it.
 */
public final class SetAside {
  public static final int MAX_RECORDS = 10_000;
  public static final long MAX_BYTES = 16 << 20;
  public static final Outcome.Refused GONE =
      new Outcome.Refused(
          Outcome.Reason.NOT_SET_ASIDE,
          "nothing is set aside under that id: it may have been replayed or dismissed already");

  /** No id is used twice, so that an operator never drops what was not listed. */
  public record Kept(long id, Unusable record) {
    void write(FieldWriter out) {
      out.uint(1, id).message(2, record, Unusable::write);
    }

    static Kept read(FieldReader in) {
      return new Kept(in.uint(1), in.message(2, Unusable::read));
    }

    /** As releases up to 0.3.0 stored it. */
    static Kept decode(Decoder in) {
      return new Kept(in.varint(), Unusable.decode(in));
    }
  }

  private long lastId;
  private int count;
  private long bytes;
  private long mostBytes = MAX_BYTES;

  SetAside() {}

  long bytes() {
    return bytes;
  }

  void limitTo(LedgerRoom room) {
    mostBytes = room.setAsideBytes();
  }

  long lastId() {
    return lastId;
  }

  /** The records themselves were stored with their sources. */
  void restore(long storedLastId, Collection<Source> sources) {
    lastId = storedLastId;
    sources.forEach(source -> source.kept().forEach(kept -> weigh(kept, 1)));
  }

  /**
   * A log that takes over from another cannot know the last id that was listed there. Its ids go on
   * from the time, which is above them all.
   */
  void goOnFrom(long nowMillis) {
    lastId = Math.max(lastId, nowMillis);
  }

  /** A source's records, with these added. */
  List<Kept> with(List<Kept> before, List<Unusable> added) {
    if (added.isEmpty()) {
      return before;
    }
    var after = new ArrayList<>(before);
    var uncopied = new ArrayList<Unusable>();
    var gaps = new ArrayList<Unusable>();
    for (Unusable record : added) {
      boolean fits = count < MAX_RECORDS && bytes + record.weight() <= mostBytes;
      if (record.compacted()) {
        gaps.add(record);
      } else if (fits && !record.error().equals(Unusable.NOT_KEPT)) {
        after.add(keep(record));
      } else {
        uncopied.add(record);
      }
    }
    if (!gaps.isEmpty()) {
      // A compacted topic has a gap between most records, which would leave no room for a copy.
      gaps.addAll(takeOut(after, Unusable::compacted));
      Unusable all = sum(gaps);
      after.add(
          keep(
              new Unusable(
                  all.offset(),
                  all.last(),
                  all.records(),
                  Unusable.EXPIRED,
                  Unusable.COMPACTED,
                  null,
                  null)));
    }
    if (!uncopied.isEmpty()) {
      uncopied.addAll(takeOut(after, record -> record.error().equals(Unusable.NOT_KEPT)));
      after.add(keep(sum(uncopied)));
    }
    return List.copyOf(after);
  }

  private List<Unusable> takeOut(List<Kept> from, Predicate<Unusable> test) {
    List<Kept> taken = from.stream().filter(kept -> test.test(kept.record)).toList();
    from.removeAll(taken);
    taken.forEach(kept -> weigh(kept, -1));
    return taken.stream().map(Kept::record).toList();
  }

  /** A source's records for its cursor: whole, or as one entry that counts them. */
  static List<Unusable> waiting(List<Kept> kept, boolean whole) {
    List<Unusable> records = kept.stream().map(Kept::record).toList();
    return whole || records.isEmpty() ? records : List.of(sum(records));
  }

  /** A source's records, with those of a former log in their place. */
  List<Kept> seeded(List<Kept> before, List<Unusable> waiting) {
    before.forEach(kept -> weigh(kept, -1));
    return with(List.of(), waiting);
  }

  private static Unusable sum(List<Unusable> records) {
    return Unusable.notKept(
        records.stream().mapToLong(Unusable::offset).min().orElseThrow(),
        records.stream().mapToLong(Unusable::last).max().orElseThrow(),
        records.stream().mapToLong(Unusable::records).sum());
  }

  /** A source's records, without these. */
  List<Kept> without(List<Kept> before, Set<Long> ids) {
    before.stream().filter(kept -> ids.contains(kept.id)).forEach(kept -> weigh(kept, -1));
    return before.stream().filter(kept -> !ids.contains(kept.id)).toList();
  }

  /** A source's records, with no copy of these. */
  List<Kept> redacted(List<Kept> before, Set<Long> ids) {
    var after = new ArrayList<Kept>();
    for (Kept kept : before) {
      after.add(ids.contains(kept.id) ? new Kept(kept.id, kept.record.redacted()) : kept);
      weigh(kept, -1);
      weigh(after.getLast(), 1);
    }
    return List.copyOf(after);
  }

  private Kept keep(Unusable record) {
    var kept = new Kept(++lastId, record);
    weigh(kept, 1);
    return kept;
  }

  private void weigh(Kept kept, int sign) {
    count += sign;
    bytes += (long) sign * kept.record.weight();
  }
}
