package io.tidemark.load;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A followed file's note as it passes between clusters, and as earlier releases have it. */
public final class FileNotes {
  // Release 0.3.0 stores both by their ordinals.
  private enum Reach {
    ALL,
    LATEST,
    CURRENT
  }

  private enum State {
    OPEN,
    SEALED,
    EARLIER
  }

  private FileNotes() {}

  /** Whether the first was noted after its files had changed again, or further on in one file. */
  public static boolean isPast(String note, String other) {
    return TailState.fromNote(note).isPast(TailState.fromNote(other));
  }

  /** The note as release 0.3.0 reads it. */
  public static String forRelease3(String note) {
    if (note.startsWith("1 ") || note.startsWith("2 ")) {
      return note;
    }
    TailState state = TailState.fromNote(note);
    var out = new Encoder().constant(Reach.LATEST).varint(state.horizonMillis());
    out.list(
        state.files(),
        (each, to) -> {
          boolean sealed = each.copy() && !each.hasUnsaved() && !each.equals(state.current());
          to.constant(sealed ? State.SEALED : State.OPEN);
          to.varint(each.file().inode()).varint(each.file().bornMicros());
          to.varint(each.modifiedMillis()).varint(each.offset()).varint(each.line());
          to.i64(each.fingerprint()).i64(each.firstLine()).bool(false);
        });
    return "2 " + Base64.getEncoder().encodeToString(out.toBytes());
  }

  /** Of release 0.3.0, which kept no sizes, and also listed files from before its start. */
  static TailState fromRelease3(Decoder in) {
    boolean complete = in.constant(Reach.values()) == Reach.ALL;
    long horizon = in.varint();
    var files = new ArrayList<FileOffset>();
    for (int left = in.count(); left > 0; left--) {
      State state = in.constant(State.values());
      var id = new FileId(in.varint(), in.varint());
      long modified = in.varint();
      long offset = in.varint();
      var file =
          new FileOffset(
              id, state == State.SEALED, modified, offset, offset, in.varint(), in.i64(), in.i64());
      in.bool();
      if (state == State.EARLIER) {
        horizon = TailState.raise(horizon, modified);
      } else {
        files.add(file);
      }
    }
    return new TailState(files, horizon, complete);
  }

  /** Of release 0.2.0, which knew only the current file. */
  static TailState fromRelease2(long[] field) {
    var id = new FileId(field[1], 0);
    var file = new FileOffset(id, false, field[2], field[3], field[3], field[4], field[5], 0);
    return new TailState(List.of(file), field[2] - 1, false);
  }
}
