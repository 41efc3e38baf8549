package io.tidemark.bulk;

import io.tidemark.core.io.Env;
import io.tidemark.simkit.TappedLink;
import java.util.function.BooleanSupplier;

/** A network that flips a byte in the blocks a node sends, below the transport's own checksum. */
final class Tampering {
  private Tampering() {}

  static Env withBlocks(Env env, BooleanSupplier when) {
    return TappedLink.around(
        env,
        (_, _) -> true,
        (frame, link) -> {
          byte[] sent = frame.clone();
          if (Wire.decode(frame) instanceof Message.Block && when.getAsBoolean()) {
            sent[sent.length - 1] ^= 1;
          }
          link.send(sent);
        });
  }
}
