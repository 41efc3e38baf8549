package io.tidemark.origin.control;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which version a job has read at a position, for when its cut has ended.
 *
 * @param reach for each of the latest versions, the last position at which a job can have read it:
 *     that of its last cut, or the one before it was replaced. Version 0 stands for no table
 * @param ended the latest cuts that have ended, oldest first. They need {@code release-5-1}
 */
public record Tenures(NavigableMap<Long, Long> reach, List<EndedCut> ended) {
  public static final Tenures NONE = new Tenures(Collections.emptyNavigableMap(), List.of());

  /** A cut, and the version that its job was given. */
  public record EndedCut(String name, long position, long version) {}

  private static final int KEPT = 1_000;

  /** The oldest version that a job can have read there; empty if only the live one can be. */
  public OptionalLong oldestAt(long position) {
    return reach.entrySet().stream()
        .filter(each -> each.getValue() >= position)
        .mapToLong(Map.Entry::getKey)
        .findFirst();
  }

  /** The hold on the version that a cut's job was given: its mark, if that names one. */
  public static Hold asRead(Hold cut, List<Hold> holds) {
    return holds.stream()
        .filter(mark -> mark.marksAsRead(cut) && mark.version() != Hold.NO_VERSION)
        .findAny()
        .orElse(cut);
  }

  /** The version that the job of a cut was given, if that cut is held or is still known. */
  public OptionalLong versionRead(@Nullable String cut, long position, List<Hold> holds) {
    return LongStream.concat(
            holds.stream()
                .filter(hold -> hold.kind() == Hold.Kind.CUT && hold.position() == position)
                .filter(hold -> hold.name().equals(cut))
                .mapToLong(hold -> asRead(hold, holds).version()),
            ended.reversed().stream()
                .filter(old -> old.position == position && old.name.equals(cut))
                .mapToLong(EndedCut::version))
        .findFirst();
  }

  /** After a command at this head. */
  Tenures apply(Control before, Control after, long head, boolean notesCuts) {
    Tenures next = this;
    for (Hold hold : before.holds().all()) {
      if (hold.kind() == Hold.Kind.CUT) {
        next = next.with(hold.version(), hold.position());
        if (notesCuts
            && !after.holds().equals(before.holds())
            && after.holds().get(hold.name()).isEmpty()) {
          long read = asRead(hold, before.holds().all()).version();
          next = next.with(new EndedCut(hold.name(), hold.position(), read));
        }
      }
    }
    return live(before) == live(after) ? next : next.with(live(before), head - 1);
  }

  private static long live(Control control) {
    return control.history().live().map(Published::number).orElse(Hold.NO_VERSION);
  }

  private Tenures with(long version, long position) {
    if (position <= reach.getOrDefault(version, -1L)) {
      return this;
    }
    var next = new TreeMap<>(reach);
    next.put(version, position);
    if (next.size() > KEPT) {
      next.pollFirstEntry();
    }
    return new Tenures(next, ended);
  }

  private Tenures with(EndedCut cut) {
    Stream<EndedCut> kept = ended.stream().skip(ended.size() < KEPT ? 0 : 1);
    return new Tenures(reach, Stream.concat(kept, Stream.of(cut)).toList());
  }

  void write(FieldWriter out) {
    reach.forEach(
        (version, position) -> out.message(1, to -> to.uint(1, version).uint(2, position)));
    out.messages(
        2, ended, (cut, to) -> to.string(1, cut.name).uint(2, cut.position).uint(3, cut.version));
  }

  static Tenures read(FieldReader in) {
    var reach = new TreeMap<Long, Long>();
    in.forEach(1, each -> reach.put(each.uint(1), each.uint(2)));
    return new Tenures(
        reach, in.messages(2, cut -> new EndedCut(cut.string(1), cut.uint(2), cut.uint(3))));
  }

  /** As releases up to 0.3.0 stored it. */
  static Tenures decode(Decoder in) {
    var reach = new TreeMap<Long, Long>();
    for (int left = in.count(); left > 0; left--) {
      reach.put(in.varint(), in.varint());
    }
    return new Tenures(reach, List.of());
  }
}
