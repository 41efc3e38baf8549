package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One table's entry in the Raft log.
 *
 * @param logId the leader's offer of a log id; the first entry's is taken
 * @param namedWriters the leader's cap, so that members set up differently still decide alike
 * @param level that of the release that wrote it
 * @param downMillis by how much Unix time leads {@code wallMillis}, which leaves out a lone
 *     origin's downtime
 * @param room what the table's ledger may take, under the strict rules
 * @param inDoubt whether the leader's time may lack part of an outage
 */
public record Entry(
    @Nullable UUID logId,
    long wallMillis,
    int namedWriters,
    List<Proposal> proposals,
    FeatureLevel level,
    long downMillis,
    LedgerRoom room,
    boolean inDoubt) {
  public Entry(
      @Nullable UUID logId,
      long wallMillis,
      int namedWriters,
      List<Proposal> proposals,
      FeatureLevel level,
      long downMillis,
      LedgerRoom room) {
    this(logId, wallMillis, namedWriters, proposals, level, downMillis, room, false);
  }

  public Entry(
      @Nullable UUID logId,
      long wallMillis,
      int namedWriters,
      List<Proposal> proposals,
      FeatureLevel level,
      long downMillis) {
    this(logId, wallMillis, namedWriters, proposals, level, downMillis, LedgerRoom.MOST);
  }

  public Entry(
      @Nullable UUID logId,
      long wallMillis,
      int namedWriters,
      List<Proposal> proposals,
      FeatureLevel level) {
    this(logId, wallMillis, namedWriters, proposals, level, 0);
  }

  public Entry(@Nullable UUID logId, long wallMillis, int namedWriters, List<Proposal> proposals) {
    this(logId, wallMillis, namedWriters, proposals, FeatureLevel.CURRENT);
  }

  public void encode(Encoder bytes) {
    encode(bytes, proposals.stream().map(Proposal::toBytes).toList());
  }

  /**
   * The same with these proposals, each already a {@link Proposal#toBytes}, in place of its own.
   */
  public void encode(Encoder bytes, List<byte[]> encoded) {
    if (level != FeatureLevel.CURRENT) {
      throw new IllegalStateException("an earlier release's entry is only ever read");
    }
    var out = new FieldWriter(bytes.u8(level.format()));
    out.uuid(1, logId).uint(2, wallMillis).uint(3, namedWriters);
    encoded.forEach(proposal -> out.bytes(4, proposal));
    out.uint(6, downMillis);
    if (!room.equals(LedgerRoom.MOST)) {
      out.message(7, room::write);
    }
    out.bool(8, inDoubt);
  }

  public static Entry decode(Decoder bytes) {
    var level = FeatureLevel.decode(bytes, "Raft entry");
    if (!level.has(FeatureLevel.NUMBERED_FIELDS)) {
      return new Entry(
          bytes.optional(Decoder::uuid),
          bytes.varint(),
          bytes.upTo(Integer.MAX_VALUE),
          bytes.list(PositionalProposal::decode),
          level);
    }
    FieldReader in = bytes.fields();
    return new Entry(
        in.optionalUuid(1),
        in.uint(2),
        in.upTo(3, Integer.MAX_VALUE),
        in.messages(4, Proposal::read),
        level,
        in.uint(6),
        in.messages(7, LedgerRoom::read).stream().findAny().orElse(LedgerRoom.MOST),
        in.bool(8));
  }
}
