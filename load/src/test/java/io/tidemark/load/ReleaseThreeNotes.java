package io.tidemark.load;

import io.tidemark.core.codec.Encoder;
import io.tidemark.load.FileNotes.Reach;
import io.tidemark.load.FileNotes.State;
import java.util.Base64;

/** A note names its files' inodes, so tests cannot keep one that release 0.3.0 wrote. */
public final class ReleaseThreeNotes {
  private ReleaseThreeNotes() {}

  /** The note as release 0.3.0 would have stored it. */
  public static String of(String note) {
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
}
