package io.tidemark.bulk;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.BitSet;
import java.util.List;

/**
 * What a disk is known to lack of one manifest.
 *
 * @param chunks by their places in it, and not to be changed; none if it lacks the manifest itself
 */
public record Lack(BitSet chunks) {
  /** Whether one and the same part is missing from all of these disks. */
  public static boolean shared(List<Lack> disks) {
    return disks.stream()
        .map(Lack::chunks)
        .filter(chunks -> !chunks.isEmpty())
        .reduce(ChunkSets::both)
        .map(everywhere -> !everywhere.isEmpty())
        .orElse(true);
  }

  public void encode(Encoder out) {
    out.bytes(chunks.toByteArray());
  }

  public static Lack decode(Decoder in) {
    return new Lack(BitSet.valueOf(in.bytes()));
  }
}
