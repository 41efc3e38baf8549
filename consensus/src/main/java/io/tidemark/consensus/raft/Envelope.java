package io.tidemark.consensus.raft;

import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;
import org.jspecify.annotations.Nullable;

/**
 * A message, with what every message says of its sender.
 *
 * @param cluster a digest of its log id
 * @param incarnation changes when it starts, and when it learns that a peer has: see {@link
 *     Self#round}
 */
public record Envelope(long cluster, long incarnation, Message message) {
  public byte[] encode() {
    return FieldWriter.toBytes(
        out -> Messages.write(message, out).fixed(1, cluster).fixed(2, incarnation));
  }

  /** Null for a kind of message that this release does not know. */
  public static @Nullable Envelope decode(byte[] frame) {
    var in = FieldReader.of(frame);
    Message message = in.oneOf(Messages::read);
    return message == null ? null : new Envelope(in.fixed(1), in.fixed(2), message);
  }
}
