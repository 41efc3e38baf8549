package io.tidemark.experiments.ratis.raft;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;

/** How far a member has come: its current term and the last entry of its log. */
public record Standing(long term, EntryId last) {
  public void encode(Encoder out) {
    last.encode(out.varint(term));
  }

  public static Standing decode(Decoder in) {
    return new Standing(in.varint(), EntryId.decode(in));
  }
}
