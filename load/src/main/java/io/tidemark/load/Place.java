package io.tidemark.load;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * How far a followed feed is saved. It is a bookmark's note, and so outlives this release.
 *
 * @param marks the last files, the oldest first. The last is the current one, the others finished
 * @param horizonMillis the latest time of any older file
 */
record Place(List<Mark> marks, long horizonMillis, Reach reach) {
  private static final int FINISHED_KEPT = 4;

  /** What the marks cover. Stored by its ordinal. */
  enum Reach {
    /** Every file that was ever read. */
    ALL,
    LATEST,
    /** Only the current file, as release 0.2.0 noted it. */
    CURRENT
  }

  Mark current() {
    return marks.getLast();
  }

  List<Mark> finished() {
    return marks.subList(0, marks.size() - 1);
  }

  Place with(int index, Mark mark) {
    var changed = new ArrayList<>(marks);
    changed.set(index, mark);
    return new Place(changed, horizonMillis, reach);
  }

  /** Finishes the current file. */
  Place then(Mark next) {
    var longer = new ArrayList<>(marks);
    longer.add(next);
    return new Place(longer, horizonMillis, reach).trimmed();
  }

  /** Lets go of the idlest files, so that one which a producer has never closed stays. */
  Place trimmed() {
    var kept = new ArrayList<>(marks);
    long horizon = horizonMillis;
    Reach left = reach;
    while (kept.size() > FINISHED_KEPT + 1) {
      // A sealed one may have the time of its packing, and is idle all the same.
      Mark idlest =
          kept.getFirst().state() == Mark.State.SEALED
              ? kept.getFirst()
              : Collections.min(
                  kept.subList(0, kept.size() - 2), Comparator.comparingLong(Mark::modifiedMillis));
      kept.remove(idlest);
      horizon = Math.max(horizon, idlest.modifiedMillis());
      left = idlest.state() == Mark.State.EARLIER ? left : Reach.LATEST;
    }
    return new Place(kept, horizon, left);
  }

  /** Where the following began, if the marks reach that far. */
  Place atStart() {
    int first = (int) marks.stream().takeWhile(mark -> mark.state() == Mark.State.EARLIER).count();
    return new Place(marks.subList(0, first + 1), horizonMillis, reach)
        .with(first, marks.get(first).atStart());
  }

  String toNote() {
    var out = new Encoder().constant(reach).varint(horizonMillis);
    out.list(
        marks,
        (mark, to) -> {
          to.constant(mark.state()).varint(mark.file().inode()).varint(mark.file().bornMicros());
          to.varint(mark.modifiedMillis()).varint(mark.offset()).varint(mark.line());
          to.i64(mark.print()).i64(mark.firstLine()).bool(mark.telling());
        });
    return "2 " + Base64.getEncoder().encodeToString(out.toBytes());
  }

  static Place fromNote(String note) {
    if (note.startsWith("1 ")) {
      long[] field = Arrays.stream(note.split(" ", -1)).mapToLong(Long::parseLong).toArray();
      var file = new FileId(field[1], 0);
      var mark = new Mark(Mark.State.OPEN, file, field[2], field[3], field[4], field[5], 0, false);
      return new Place(List.of(mark), field[2] - 1, Reach.CURRENT);
    } else if (!note.startsWith("2 ")) {
      throw new IllegalArgumentException("a newer release has followed this file; use that one");
    }
    return Decoder.whole(
        Base64.getDecoder().decode(note.substring(2)),
        in -> {
          Reach reach = in.constant(Reach.values());
          long horizon = in.varint();
          return new Place(in.list(Place::decodeMark), horizon, reach);
        });
  }

  private static Mark decodeMark(Decoder in) {
    return new Mark(
        in.constant(Mark.State.values()),
        new FileId(in.varint(), in.varint()),
        in.varint(),
        in.varint(),
        in.varint(),
        in.i64(),
        in.i64(),
        in.bool());
  }
}
