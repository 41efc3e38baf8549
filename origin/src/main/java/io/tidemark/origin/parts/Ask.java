package io.tidemark.origin.parts;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.writes.WantedRow;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What an origin asks of a table server. Each gets one {@link ServerReply}. */
public sealed interface Ask {
  /**
   * The origin's control state, which says what to hold.
   *
   * @param history that of its catalog
   */
  record Follow(EpochHistory history, long commands, byte[] control) implements Ask {}

  /**
   * How it stands, with its digests at these positions.
   *
   * @param partBytes the memory that the largest part takes; 0 if no server has said
   * @param others null from an origin of an earlier release
   */
  record Report(long head, List<Long> marks, long partBytes, @Nullable Overview others)
      implements Ask {}

  /**
   * Some of these rows, from the first on, as this live version has them at or past a position.
   *
   * @param orEarlier whether the version before will do while the live one loads
   */
  record Find(int part, long version, boolean orEarlier, long atLeast, List<WantedRow> rows)
      implements Ask {}

  record NextSweep(int firstShard, long horizonSeconds) implements Ask {}

  /** A step in the life of a pin: one state of several parts. Its number is its link's own. */
  sealed interface OfPin extends Ask {
    long pin();
  }

  /** Has a part stop for a moment at the last change that it knows of, and say where. */
  record Pause(long pin, int part, long version) implements OfPin {}

  /**
   * Has it go to exactly this position, pin its state there, and go on.
   *
   * @param seconds by which a {@link Read} hides expired tags, or {@link #NO_READS}
   * @param staged the last link of a build whose digest there is wanted too
   */
  record Reach(long pin, int part, long position, long seconds, @Nullable ChunkId staged)
      implements OfPin {
    public static final long NO_READS = -1;
  }

  /** As {@link Find}, in the pinned state. */
  record Read(long pin, int part, List<WantedRow> rows) implements OfPin {}

  record DigestShards(long pin, int part) implements OfPin {}

  /** Has it write these parts' chunks, and let go of its other parts' states. */
  record Write(long pin, List<Long> parts) implements OfPin {}

  /** Has it keep the chunks that it wrote as its share of this manifest. */
  record Seal(long pin, byte[] manifest) implements OfPin {}

  record End(long pin) implements OfPin {}

  /**
   * One on its way.
   *
   * @param epoch that of the origin's catalog. Rows are shown only by a server that is in it too
   * @param ask null if it is a later release's
   */
  record Sent(long id, long epoch, @Nullable Ask ask) {
    public byte[] toBytes() {
      return FieldWriter.toBytes(
          out -> out.uint(1, id).fixed(2, epoch).message(3, ask, Ask::write));
    }

    public static Sent fromBytes(byte[] frame) {
      var in = FieldReader.of(frame);
      return new Sent(
          in.uint(1),
          in.fixed(2),
          in.message(3, one -> Optional.ofNullable(one.oneOf(Ask::read))).orElse(null));
    }
  }

  private void write(FieldWriter out) {
    switch (this) {
      case Follow m ->
          out.message(
              1, to -> to.message(1, m.history::write).uint(2, m.commands).bytes(3, m.control));
      case Report m ->
          out.message(
              2,
              to ->
                  to.uint(1, m.head)
                      .uints(2, m.marks)
                      .uint(3, m.partBytes)
                      .message(4, m.others, Overview::write));
      case Find m ->
          out.message(
              3,
              to ->
                  to.uint(1, m.version)
                      .uint(2, m.part)
                      .uint(3, m.atLeast)
                      .messages(4, m.rows, WantedRow::write)
                      .bool(5, m.orEarlier));
      case NextSweep m -> out.message(4, to -> to.uint(1, m.firstShard).uint(2, m.horizonSeconds));
      case Pause m -> out.message(5, to -> to.uint(1, m.pin).uint(2, m.part).uint(3, m.version));
      case Reach m ->
          out.message(
              6,
              to ->
                  to.uint(1, m.pin)
                      .uint(2, m.part)
                      .uint(3, m.position)
                      .uint(4, m.seconds)
                      .value(5, m.staged, ChunkId::encode));

      case Read m ->
          out.message(
              7, to -> to.uint(1, m.pin).uint(2, m.part).messages(3, m.rows, WantedRow::write));
      case DigestShards m -> out.message(8, to -> to.uint(1, m.pin).uint(2, m.part));
      case Write m -> out.message(9, to -> to.uint(1, m.pin).uints(2, m.parts));
      case Seal m -> out.message(10, to -> to.uint(1, m.pin).bytes(2, m.manifest));
      case End m -> out.message(11, to -> to.uint(1, m.pin));
    }
  }

  private static @Nullable Ask read(int kind, FieldReader in) {
    return switch (kind) {
      case 1 -> new Follow(in.message(1, EpochHistory::read), in.uint(2), in.bytes(3));
      case 2 ->
          new Report(in.uint(1), in.uints(2), in.uint(3), in.optionalMessage(4, Overview::read));
      case 3 ->
          new Find(part(in), in.uint(1), in.bool(5), in.uint(3), in.messages(4, WantedRow::read));
      case 4 -> new NextSweep(in.upTo(1, Shards.COUNT - 1), in.uint(2));
      case 5 -> new Pause(in.uint(1), part(in), in.uint(3));
      case 6 ->
          new Reach(
              in.uint(1), part(in), in.uint(3), in.uint(4), in.optionalValue(5, ChunkId::decode));
      case 7 -> new Read(in.uint(1), part(in), in.messages(3, WantedRow::read));
      case 8 -> new DigestShards(in.uint(1), part(in));
      case 9 -> new Write(in.uint(1), in.uints(2));
      case 10 -> new Seal(in.uint(1), in.bytes(2));
      case 11 -> new End(in.uint(1));

      default -> null;
    };
  }

  private static int part(FieldReader in) {
    return in.upTo(2, Placement.PARTS - 1);
  }
}
