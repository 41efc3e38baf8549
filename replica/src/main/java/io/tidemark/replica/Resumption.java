package io.tidemark.replica;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.source.Cursors;
import io.tidemark.store.file.LeftState;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The note in a shared table's {@link io.tidemark.store.ResumePoint}: which history its state is
 * of.
 *
 * @param commit the history of its version's commit
 * @param cursors at some position of that history, from which the log can carry them on
 */
record Resumption(UUID logId, EpochHistory commit, @Nullable Cursors cursors) {
  byte[] encode() {
    var out = new Encoder();
    FieldWriter fields = new FieldWriter(out).uuid(1, logId).message(2, commit::write);
    if (cursors != null) {
      fields.message(3, cursors::write);
    }
    return out.toBytes();
  }

  /** Null if the file has no note that this release can read. */
  static @Nullable Resumption of(@Nullable LeftState left) {
    try {
      return left == null || !left.note().hasRemaining() ? null : decode(left.note().array());
    } catch (MalformedException _) {
      return null;
    }
  }

  /** That of its version or of its last change, whichever came later. */
  EpochHistory history() {
    return cursors == null ? commit : commit.orLater(cursors.history());
  }

  static Resumption decode(byte[] bytes) {
    FieldReader in = new Decoder(bytes).fields();
    return new Resumption(
        in.uuid(1), in.message(2, EpochHistory::read), in.optionalMessage(3, Cursors::read));
  }
}
