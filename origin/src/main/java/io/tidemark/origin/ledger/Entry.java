package io.tidemark.origin.ledger;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One Raft entry.
 *
 * @param logId the leader's offer of a log id; the first entry's is taken
 * @param namedWriters the leader's cap, so that members set up differently still decide alike
 * @param format the one that it was written in. Applied again, an entry of an earlier release must
 *     make the very batch that it made then
 */
public record Entry(
    @Nullable UUID logId, long wallMillis, int namedWriters, List<Proposal> proposals, int format) {
  static final int OLD_FORMAT = 2;

  /** That of release 0.2.0. */
  static final int FORMAT_3 = 3;

  private static final int FORMAT = 4;

  public Entry(@Nullable UUID logId, long wallMillis, int namedWriters, List<Proposal> proposals) {
    this(logId, wallMillis, namedWriters, proposals, FORMAT);
  }

  public void encode(Encoder out) {
    out.u8(format).optional(logId, (id, to) -> to.uuid(id)).varint(wallMillis).varint(namedWriters);
    out.list(proposals, Proposal::encode);
  }

  public static Entry decode(Decoder in) {
    int format = in.format("Raft entry", OLD_FORMAT, FORMAT);
    return new Entry(
        in.optional(Decoder::uuid),
        in.varint(),
        in.upTo(Integer.MAX_VALUE),
        in.list(Proposal::decode),
        format);
  }
}
