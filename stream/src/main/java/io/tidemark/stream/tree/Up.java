package io.tidemark.stream.tree;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Node;
import io.tidemark.stream.Report;
import java.util.List;

/** What a child sends its parent. */
public sealed interface Up {
  int FORMAT = 3;

  /** The longest interval that a child may ask for, which leaves room for a lane to round it up. */
  int LONGEST_INTERVAL_MILLIS = 100;

  /**
   * The first message.
   *
   * @param intervalMillis a relay's own least time between frames: it has no use for more of them
   */
  record Hello(Node node, int intervalMillis) implements Up {}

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

  record Reports(List<Report> reports) implements Up {}

  default byte[] toBytes() {
    var out = new Encoder();
    switch (this) {
      case Hello hello -> {
        hello.node.encode(out.u8(0).u8(FORMAT));
        out.varint(hello.intervalMillis);
      }
      case Ping ping -> out.u8(1).i64(ping.childNanos);
      case Follow follow -> out.u8(2).varint(follow.after).bool(follow.primary);
      case Standby _ -> out.u8(3);
      case Reports reports -> out.u8(4).list(reports.reports, Report::encode);
      case Ask ask -> out.u8(5).varint(ask.after);
    }
    return out.toBytes();
  }

  static Up fromBytes(byte[] frame) {
    return Decoder.whole(
        frame,
        in ->
            switch (in.u8()) {
              case 0 ->
                  new Hello(
                      Node.decode(in.format("stream", FORMAT)), in.upTo(LONGEST_INTERVAL_MILLIS));
              case 1 -> new Ping(in.i64());
              case 2 -> new Follow(in.varint(), in.bool());
              case 3 -> new Standby();
              case 4 -> new Reports(in.list(Report::decode));
              case 5 -> new Ask(in.varint());
              default -> throw new MalformedException("unknown message");
            });
  }
}
