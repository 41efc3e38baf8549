package io.tidemark.server.origin.consensus.ledger;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;

/**
 * Where a feed with offsets of its own stands.
 *
 * @param offset the last offset that the log reflects
 * @param position the head just after its latest write
 * @param contactMillis the ledger's time at its latest write, even an empty one
 * @param setAside how many of its records the feed could not use
 */
public record Source(String name, long offset, long position, long contactMillis, long setAside) {
  void encode(Encoder out) {
    out.string(name).varint(offset).varint(position).varint(contactMillis).varint(setAside);
  }

  static Source decode(Decoder in) {
    return new Source(in.string(), in.varint(), in.varint(), in.varint(), in.varint());
  }
}
