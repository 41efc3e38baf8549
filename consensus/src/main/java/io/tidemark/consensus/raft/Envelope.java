package io.tidemark.consensus.raft;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import org.jspecify.annotations.Nullable;

/**
 * A message, with what every message says of its sender.
 *
 * @param cluster a digest of its log id
 * @param incarnation changes when it starts, and when it learns that a peer has: see {@link
 *     Self#round}
 * @param epoch of its last entry. It tells two leaders of one name and term apart, if they are of
 *     two histories
 */
public record Envelope(long cluster, long incarnation, long epoch, Message message) {
  /** The kinds of message have the numbers from 3 up to this. */
  private static final int EPOCH = 100;

  public byte[] encode() {
    return FieldWriter.toBytes(out ->
        Messages.write(message, out).fixed(1, cluster).fixed(2, incarnation).fixed(EPOCH, epoch));
  }

  /** Null for a kind of message that this release does not know. */
  public static @Nullable Envelope decode(byte[] frame) {
    var in = FieldReader.of(frame);
    Message message = in.oneOf(Messages::read);
    return message == null
        ? null
        : new Envelope(in.fixed(1), in.fixed(2), in.fixed(EPOCH), message);
  }
}
