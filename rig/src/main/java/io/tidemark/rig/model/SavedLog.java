package io.tidemark.rig.model;

import io.tidemark.rig.history.Event.Logged;
import io.tidemark.rig.history.Event.Saved;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The log as the acknowledgements describe it, up to the first position that none of them covers.
 * Where two claim one position the earlier stands; the checker reports the clash.
 */
public final class SavedLog {
  private static final Logged UNREAD = new Logged(0, 0, 0, 0, 0);

  private final NavigableMap<Long, Saved> writes = new TreeMap<>();
  private final long[] savedByMicros;
  private final Map<Long, Logged> logged = new HashMap<>();
  private long head;

  /** Takes acknowledgements in any order, repeats included. */
  public SavedLog(Collection<Saved> acknowledgements, Collection<Logged> read) {
    read.forEach(change -> logged.put(change.position(), change));
    var ordered = new ArrayList<>(acknowledgements);
    ordered.sort(Comparator.comparingLong(Saved::first).thenComparingLong(Saved::micros));
    for (Saved write : ordered) {
      passSweeps();
      if (write.first() == head + 1) {
        writes.put(write.first(), write);
        head += write.count();
      }
    }
    passSweeps();
    savedByMicros = new long[Math.toIntExact(head + 2)];
    Arrays.fill(savedByMicros, Long.MAX_VALUE);
    for (Saved write : writes.reversed().values()) {
      int end = (int) (write.first() + write.count());
      Arrays.fill(
          savedByMicros, (int) write.first(), end, Math.min(write.micros(), savedByMicros[end]));
    }
  }

  private void passSweeps() {
    while (isSweep(head + 1)) {
      head++;
    }
  }

  public boolean isSweep(long position) {
    return logged(position).sweep() == 1;
  }

  /** All zeros unless tags expire in this run. */
  public Logged logged(long position) {
    return logged.getOrDefault(position, UNREAD);
  }

  /** Whether the model lacks this position's time, and any sweep there, as a run was given up. */
  public boolean isUnread(long position) {
    return !logged.isEmpty() && position > logged.size();
  }

  public long head() {
    return head;
  }

  public Collection<Saved> writes() {
    return writes.values();
  }

  /** Whether a write ends here, so that a subscriber may show this position. */
  public boolean endsWrite(long position) {
    return position == head || writes.containsKey(position + 1) || isSweep(position + 1);
  }

  /** A time by which this position was surely saved; {@link Long#MAX_VALUE} past the head. */
  public long savedByMicros(long position) {
    return savedByMicros[Math.clamp(position, 0, (int) head + 1)];
  }

  /** When each position's change was due to be sent. Index 0 is unused. */
  public long[] dueMicros() {
    var due = new long[(int) head + 1];
    for (Saved write : writes()) {
      long span = write.lastDueMicros() - write.firstDueMicros();
      for (int i = 0; i < write.count(); i++) {
        due[(int) write.first() + i] =
            write.firstDueMicros() + span * i / Math.max(1, write.count() - 1);
      }
    }
    return due;
  }

  /** The number of each position's operation in the workload. Index 0 is unused. */
  long[] operations() {
    var operations = new long[(int) head + 1];
    for (Saved write : writes()) {
      for (int i = 0; i < write.count(); i++) {
        operations[(int) write.first() + i] = write.operation() + i;
      }
    }
    return operations;
  }
}
