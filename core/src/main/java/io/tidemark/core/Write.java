package io.tidemark.core;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Made;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Changes that are saved and shown all or nothing, as the log holds them.
 *
 * @param source the feed that they came from, or empty
 * @param offsets each change's offset in its source; empty when there is no source
 * @param gap how many offsets just before its first held no change of its source; with no source,
 *     how many positions just before it held only erasures and changes that have one. The origins
 *     set it, and it shows that a log whose start is gone lost nothing there. It is negative for a
 *     replay, and where a source has gone back
 * @param writer the name in its sender's own certificate, or else that of its source, load or named
 *     writer. The origins set it. It is empty if there is none, and before {@link
 *     Features#RELEASE_5}. A write's own encoding leaves it out
 */
public record Write(
    List<Change> changes, String source, List<Long> offsets, long gap, String writer) {
  public Write {
    if (offsets.size() != (source.isEmpty() ? 0 : changes.size())) {
      throw new IllegalArgumentException("each change from a source needs an offset");
    }
  }

  public Write(List<Change> changes, String source, List<Long> offsets, long gap) {
    this(changes, source, offsets, gap, "");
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

  public boolean hasDeadlines() {
    for (Change change : changes) {
      if (change.tags().hasDeadlines()) {
        return true;
      }
    }
    return false;
  }

  /** Whether it is a sweep, which is always a write of its own. */
  public boolean isSweep() {
    return changes.size() == 1 && changes.getFirst().op() == Change.Op.SWEEP;
  }

  /** Whether it has changes that a build can lack. Erasures and sweeps reach every build. */
  public boolean hasData() {
    return !onlyErasures() && !isSweep();
  }

  /**
   * The Unix second at which it was saved; 0 until then, and if a release before 0.4.0 saved it.
   */
  public long time() {
    return changes.isEmpty() ? 0 : changes.getFirst().time();
  }

  /** The same write, from this writer. */
  public Write by(String name) {
    return new Write(changes, source, offsets, gap, name);
  }

  /** The same write with other changes, at the same offsets. */
  public Write withChanges(List<Change> others) {
    return new Write(others, source, offsets, gap, writer);
  }

  /** The same write with this time. */
  public Write at(long time) {
    return time == time() ? this : savedAt(1000 * time);
  }

  /** The same write as the log holds it, if it is saved at this time. */
  public Write savedAt(long unixMillis) {
    return savedAt(unixMillis, unixMillis);
  }

  /** The same where lifetimes count from a later time. */
  public Write savedAt(long unixMillis, long lifetimesFromMillis) {
    var saved = new ArrayList<Change>(changes.size());
    for (Change change : changes) {
      saved.add(change.countedFrom(lifetimesFromMillis).at(unixMillis / 1000));
    }
    return withChanges(saved);
  }

  /**
   * Their times, which are encoded beside them: each as the step from the one before, up to the
   * last step that is not 0.
   */
  public static List<Long> timeSteps(List<Write> writes) {
    var steps = new ArrayList<Long>();
    long time = 0;
    for (int i = 0; i < writes.size(); i++) {
      if (writes.get(i).time() != time) {
        steps.addAll(Collections.nCopies(i - steps.size(), 0L));
        steps.add(writes.get(i).time() - time);
        time = writes.get(i).time();
      }
    }
    return steps;
  }

  /** Gives decoded writes their {@link #timeSteps}. */
  public static List<Write> timed(List<Write> writes, List<Long> steps) {
    var timed = new ArrayList<Write>(writes.size());
    long time = 0;
    for (int i = 0; i < writes.size(); i++) {
      time += i < steps.size() ? steps.get(i) : 0;
      Decoder.require(time >= 0 && time <= Long.MAX_VALUE / 1000, "a write's time is out of range");
      timed.add(writes.get(i).at(time));
    }
    return timed;
  }

  /** Their writers, which are encoded beside them; none if they have none. */
  public static List<String> writers(List<Write> writes) {
    return writes.stream().allMatch(write -> write.writer.isEmpty())
        ? List.of()
        : writes.stream().map(Write::writer).toList();
  }

  /** Gives decoded writes their {@link #writers}. */
  public static List<Write> by(List<Write> writes, List<String> writers) {
    Decoder.require(
        writers.isEmpty() || writers.size() == writes.size(), "each write needs a writer");
    return writers.isEmpty()
        ? writes
        : IntStream.range(0, writes.size())
            .mapToObj(i -> writes.get(i).by(writers.get(i)))
            .toList();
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
    var canonical = new Encoder().list(parts, Write::encodeUndated);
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

  /** The same write, with its increments {@linkplain Change#exactly exact}. */
  public Write exactly() {
    return map(Change::exactly);
  }

  /** The same write with each change mapped. */
  public Write map(UnaryOperator<Change> edit) {
    var mapped = new ArrayList<>(changes);
    mapped.replaceAll(edit);
    return withChanges(mapped);
  }

  /** The log seldom keeps when an increment was {@link Made}. */
  private void encodeUndated(Encoder out) {
    encodePlace(out.list(changes, (change, to) -> Made.at(change, 0).encode(to)));
  }

  /** As a writer sends it. */
  public void encode(Encoder out) {
    encodePlace(out.list(changes, Change::encode));
  }

  /** As a {@link PlainLayout} holds it. */
  void encodeSaved(Encoder out) {
    encodePlace(out.list(changes, Change::encodeSaved));
  }

  private void encodePlace(Encoder out) {
    out.string(source);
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
