package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.Heartbeat;
import io.tidemark.stream.Report;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a child sends its parent. */
public sealed interface Up {

  /** The longest interval that a child may ask for, which leaves room for a lane to round it up. */
  int LONGEST_INTERVAL_MILLIS = 100;

  /**
   * The first message.
   *
   * @param intervalMillis a relay's own least time between frames: it has no use for more of them
   * @param selection what it is to be sent of each batch
   * @param catalogHash that of the catalog that it holds, if it need not be sent that again
   */
  record Hello(Node node, int intervalMillis, Selection selection, @Nullable ChunkId catalogHash)
      implements Up {
    public Hello(Node node, int intervalMillis, Selection selection) {
      this(node, intervalMillis, selection, null);
    }

    static ChunkId hashOf(Catalog catalog) {
      return ChunkId.of(catalog.toBytes());
    }

    Hello holding(@Nullable Catalog catalog) {
      return new Hello(node, intervalMillis, selection, catalog == null ? null : hashOf(catalog));
    }

    private void write(FieldWriter out) {
      selection.write(out.message(1, node, Node::write).uint(2, intervalMillis), 3);
      out.value(4, catalogHash, ChunkId::encode);
    }
  }

  /** Asks for a {@link Down.Pong}, and polls a standby for its head. */
  record Ping(long childNanos) implements Up {}

  /**
   * Has this parent send all batches after this position. A relay follows all its parents, and
   * calls one of them its primary.
   */
  record Follow(long after, boolean primary) implements Up {}

  /** Ends the following. */
  record Standby() implements Up {}

  /** Asks a standby for the batches after this position, once, as soon as it has any. */
  record Ask(long after) implements Up {}

  /**
   * Asks an origin at which this subscriber waits for its head, and a {@link Down.Voucher}.
   *
   * @param maySkip whether it would rather jump to the head, if it is far behind
   * @param standInsLack whether several have answered that they lack what it needs next
   */
  record Vouch(long after, boolean maySkip, boolean standInsLack) implements Up {}

  /**
   * Asks for frames as often as this, where the parent can afford it; 0 ends that. A relay passes
   * on the least that its children ask for.
   */
  record Pace(int intervalMillis) implements Up {}

  record Reports(List<Report> reports) implements Up {}

  /** From a relay to an origin, once {@code release-5-1} is enabled. */
  record Heartbeats(List<Heartbeat> beats) implements Up {}

  default byte[] toBytes() {
    return FieldWriter.toBytes(this::write);
  }

  private void write(FieldWriter out) {
    switch (this) {
      case Hello m -> out.message(1, m::write);
      case Ping m -> out.message(2, to -> to.fixed(1, m.childNanos));
      case Follow m -> out.message(3, to -> to.uint(1, m.after).bool(2, m.primary));
      case Standby _ -> out.message(4, _ -> {});
      case Reports m -> out.message(5, to -> to.messages(1, m.reports, Report::write));
      case Ask m -> out.message(6, to -> to.uint(1, m.after));
      case Vouch m ->
          out.message(7, to -> to.uint(1, m.after).bool(2, m.maySkip).bool(3, m.standInsLack));
      case Pace m -> out.message(8, to -> to.uint(1, m.intervalMillis));
      case Heartbeats m -> out.message(9, to -> to.value(1, m.beats, Heartbeat::encode));
    }
  }

  /** Null for a message that only a later release knows. */
  static @Nullable Up fromBytes(byte[] frame) {
    return FieldReader.of(frame).oneOf(Up::read);
  }

  private static @Nullable Up read(int kind, FieldReader in) {
    return switch (kind) {
      case 1 ->
          new Hello(
              in.message(1, Node::read),
              in.upTo(2, LONGEST_INTERVAL_MILLIS),
              Selection.read(in, 3),
              in.has(4) ? in.value(4, ChunkId::decode) : null);
      case 2 -> new Ping(in.fixed(1));
      case 3 -> new Follow(in.uint(1), in.bool(2));
      case 4 -> new Standby();
      case 5 -> new Reports(in.messages(1, Report::read));
      case 6 -> new Ask(in.uint(1));
      case 7 -> new Vouch(in.uint(1), in.bool(2), in.bool(3));
      case 8 -> new Pace(in.upTo(1, LONGEST_INTERVAL_MILLIS));
      case 9 -> new Heartbeats(in.value(1, Heartbeat::decode));
      default -> null;
    };
  }
}
