package io.tidemark.experiments.ratis.peers;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.experiments.ratis.raft.Standing;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a member has, as it tells one that is starting. */
public record Offer(String name, @Nullable UUID logId, Standing standing) {
  public void encode(Encoder out) {
    standing.encode(out.string(name).optional(logId, (id, to) -> to.uuid(id)));
  }

  static Offer decode(Decoder in) {
    return new Offer(in.string(), in.optional(Decoder::uuid), Standing.decode(in));
  }
}
