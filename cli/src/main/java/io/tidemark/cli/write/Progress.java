package io.tidemark.cli.write;

import io.tidemark.core.Change;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * The note of a run that has not finished.
 *
 * @param line the last that is saved
 * @param hash of the changes up to there; empty in a note of release 0.2.0
 */
record Progress(long line, OptionalLong hash) {
  /** Hashes an input's changes as they pass. */
  static final class Tally implements Spool.Visitor {
    private final Encoder encoded = new Encoder();
    private long line;
    private long hash;

    @Override
    public void change(long number, Change change) {
      change.encode(encoded.length(0).i64(hash).varint(number));
      hash = ChunkId.of(encoded.toBytes()).a();
      line = number;
    }

    Progress progress() {
      return new Progress(line, OptionalLong.of(hash));
    }
  }

  /** Whether the input starts with the lines that are saved. */
  boolean isStartOf(Spool input) throws IOException {
    var tally = new Tally();
    input.replay((number, change) -> {
      if (number <= line) {
        tally.change(number, change);
      }
    });
    return equals(tally.progress());
  }

  String toNote() {
    return line + " " + hash.orElseThrow();
  }

  static Progress fromNote(String note) {
    String[] field = note.split(" ", -1);
    return new Progress(
        Long.parseLong(field[0]),
        field.length == 1 ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(field[1])));
  }
}
