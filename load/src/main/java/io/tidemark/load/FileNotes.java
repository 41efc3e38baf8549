package io.tidemark.load;

import io.tidemark.core.codec.Decoder;
import java.util.ArrayList;
import java.util.List;

/** A followed file's note as earlier releases stored it. */
final class FileNotes {
  // Release 0.3.0 stores both by their ordinals.
  enum Reach {
    ALL,
    LATEST,
    CURRENT
  }

  enum State {
    OPEN,
    SEALED,
    EARLIER
  }

  private FileNotes() {}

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
