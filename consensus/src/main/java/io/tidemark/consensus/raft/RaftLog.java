package io.tidemark.consensus.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** The entries in memory: all since the snapshot before the newest. */
final class RaftLog {
  private static final int MAX_SAMPLES = 100;

  /** An entry, and the weight of it and all before it. */
  private record Slot(LogEntry entry, long through) {}

  private final List<Slot> slots = new ArrayList<>();
  private EntryId base;
  private long baseWeight;

  private TermHistory ancestry = TermHistory.NONE;

  /** By the index from which they hold. */
  private final TreeMap<Long, Members> members = new TreeMap<>();

  private final Members founders;

  RaftLog(Stored stored, Members founders) {
    this.founders = founders;
    base = stored.base();
    int covered = (int) (stored.snapshot().last().index() - base.index());
    stored.entries().subList(0, covered).forEach(this::append);
    recall(stored.snapshot().header());
    stored.entries().stream().skip(covered).forEach(this::append);
  }

  /** The entry before the first that is held. */
  EntryId base() {
    return base;
  }

  long lastIndex() {
    return base.index() + slots.size();
  }

  EntryId last() {
    return id(lastIndex());
  }

  /** For an index from the base's to the last. */
  EntryId id(long index) {
    return index == base.index() ? base : entry(index).idAt(index);
  }

  boolean has(EntryId id) {
    return id.index() >= base.index() && id.index() <= lastIndex() && id(id.index()).equals(id);
  }

  /** Whether it has that entry, or had it before a snapshot took its place. */
  boolean holds(EntryId id) {
    return id.index() < base.index() ? ancestry.includes(id) : has(id);
  }

  /** See {@link Outline#anchor}. */
  EntryId anchor() {
    return ancestry.anchor(lastIndex());
  }

  /**
   * The last entry with bytes of each recent term that has no epoch. Of two logs that have entries
   * of one term, one then has the other's sample.
   */
  List<Outline.Sample> samples() {
    var lasts = new TreeMap<Long, Long>();
    for (long index = base.index() + 1;
        index <= lastIndex() && entry(index).epoch() == 0;
        index++) {
      if (entry(index).bytes().length > 0) {
        lasts.put(entry(index).term(), index);
      }
    }
    return lasts.reversed().values().stream()
        .limit(MAX_SAMPLES)
        .map(index -> new Outline.Sample(id(index), entry(index).sum()))
        .toList();
  }

  /** Whether it has another entry under that id. */
  boolean contradicts(Outline.Sample sample) {
    long index = sample.id().index();
    return index > base.index() && has(sample.id()) && entry(index).sum() != sample.sum();
  }

  Snapshot.Header headerAt(long index) {
    Members then = Objects.requireNonNull(members.floorEntry(index)).getValue();
    return new Snapshot.Header(
        id(index), ancestry.through(index), then.version() == 0 ? null : then);
  }

  /** The last that the log has, committed or not. */
  Members members() {
    return members.lastEntry().getValue();
  }

  /** They have held since this index, or an earlier one that a snapshot covers. */
  long membersSince() {
    return members.lastKey();
  }

  LogEntry entry(long index) {
    return slot(index).entry;
  }

  /**
   * The last index at which this log can agree with one that holds {@code other}. It is below the
   * base's if there is none here.
   */
  long lastNotAfter(EntryId other) {
    long index = Math.min(other.index(), lastIndex());
    while (index >= base.index()
        && id(index).term() >= other.term()
        && !id(index).hasLeaderOf(other)) {
      index--;
    }
    return index;
  }

  /** The weight of the entries after one index and through another. */
  long bytes(long after, long through) {
    return weight(through) - weight(after);
  }

  /** The entries that follow an index: as many as fit, and at least one if there are any. */
  List<LogEntry> after(long index, long maxBytes) {
    var entries = new ArrayList<LogEntry>();
    for (long next = index + 1;
        next <= lastIndex() && (entries.isEmpty() || bytes(index, next) <= maxBytes);
        next++) {
      entries.add(entry(next));
    }
    return entries;
  }

  void append(LogEntry entry) {
    long weight = weight(lastIndex()) + entry.bytes().length + Sizes.ENTRY_OVERHEAD_BYTES;
    slots.add(new Slot(entry, weight));
    ancestry = ancestry.with(last());
    if (entry.members() != null) {
      members.put(lastIndex(), entry.members());
    }
  }

  void dropAfter(long index) {
    slots.subList((int) (index - base.index()), slots.size()).clear();
    ancestry = ancestry.through(index);
    members.tailMap(index, false).clear();
  }

  void dropThrough(long index) {
    int count = (int) (index - base.index());
    baseWeight = weight(index);
    base = id(index);
    slots.subList(0, count).clear();
    members.headMap(Objects.requireNonNullElse(members.floorKey(index), index)).clear();
  }

  void restartAfter(Snapshot.Header snapshot) {
    slots.clear();
    base = snapshot.last();
    recall(snapshot);
  }

  private void recall(Snapshot.Header snapshot) {
    ancestry = snapshot.ancestry();
    members.clear();
    members.put(snapshot.last().index(), Objects.requireNonNullElse(snapshot.members(), founders));
  }

  private long weight(long index) {
    return index == base.index() ? baseWeight : slot(index).through;
  }

  private Slot slot(long index) {
    return slots.get(Math.toIntExact(index - base.index() - 1));
  }
}
