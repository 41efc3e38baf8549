package io.tidemark.origin.parts;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import java.util.List;
import java.util.Set;

/**
 * What an origin tells one table server of the others.
 *
 * @param revision that of the placement which it speaks of
 * @param silent the servers that hold a part, and have not answered since this one called
 * @param gone see {@link PartStatus#hasAll}
 * @param spare for a server with no part, those of which all the others have their chunks
 */
public record Overview(long revision, List<String> silent, Set<ChunkId> gone, Set<ChunkId> spare) {
  void write(FieldWriter out) {
    out.uint(1, revision)
        .strings(2, silent)
        .values(3, gone, ChunkId::encode)
        .values(4, spare, ChunkId::encode);
  }

  static Overview read(FieldReader in) {
    return new Overview(
        in.uint(1),
        in.strings(2),
        Set.copyOf(in.values(3, ChunkId::decode)),
        Set.copyOf(in.values(4, ChunkId::decode)));
  }
}
