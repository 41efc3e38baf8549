package io.tidemark.load;

import io.tidemark.core.Change;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.version.ChunkId;
import java.io.IOException;

/**
 * The start of an input.
 *
 * @param line the last of it
 * @param hash of the changes up to there, with the numbers of their lines
 */
record Prefix(long line, long hash) {
  static final Prefix EMPTY = new Prefix(0, 0);

  /** Hashes an input's changes as they pass. */
  static final class Hasher implements Spool.Visitor {
    private final Encoder encoded = new Encoder();
    private Prefix prefix = EMPTY;

    @Override
    public void change(long line, Change change) {
      change.encode(encoded.length(0).i64(prefix.hash).varint(line));
      prefix = new Prefix(line, ChunkId.of(encoded.toBytes()).a());
    }

    Prefix prefix() {
      return prefix;
    }
  }

  static Prefix of(Spool input, long lastLine) throws IOException {
    var hasher = new Hasher();
    input.replay((line, change) -> {
      if (line <= lastLine) {
        hasher.change(line, change);
      }
    });
    return hasher.prefix();
  }

  boolean isStartOf(Spool input) throws IOException {
    return equals(of(input, line));
  }
}
