package io.tidemark.replica;

import io.tidemark.core.Cursors;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The note in a shared table's {@link io.tidemark.store.Bookmark}: which history its state is of.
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

  static Resumption decode(byte[] bytes) {
    FieldReader in = new Decoder(bytes).fields();
    return new Resumption(
        in.uuid(1), in.message(2, EpochHistory::read), in.optionalMessage(3, Cursors::read));
  }
}
