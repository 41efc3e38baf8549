package io.tidemark.origin.fleet;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.StateDigest;
import io.tidemark.stream.Report;
import java.util.List;

/** One frame between origins on the control plane. Any may be lost. */
record Gossip(String from, Body body) {
  private static final int FORMAT = 3;

  sealed interface Body {}

  record Reports(List<Report> reports) implements Body {}

  /** What a third origin said, which the receiver does not hear. It goes no further. */
  record PassedOn(Gossip said) implements Body {}

  /** The origins whose frames reach the sender. */
  record Hears(List<String> origins) implements Body {}

  record Stands(OriginStanding standing) implements Body {}

  /** Asks for a {@link Digested}, which comes only if the peer has that state's digest. */
  record AskDigest(long version, long position) implements Body {}

  record Digested(StateDigest digest) implements Body {}

  byte[] toBytes() {
    var out = new Encoder().u8(FORMAT);
    encode(out);
    return out.toBytes();
  }

  private void encode(Encoder out) {
    out.string(from);
    switch (body) {
      case Reports m -> out.u8(0).list(m.reports(), Report::encode);
      case Stands m -> m.standing().encode(out.u8(1));
      case AskDigest m -> out.u8(2).varint(m.version()).varint(m.position());
      case Digested m -> m.digest().encode(out.u8(3));
      case PassedOn m -> m.said().encode(out.u8(4));
      case Hears m -> out.u8(5).list(m.origins(), (name, to) -> to.string(name));
    }
  }

  static Gossip fromBytes(byte[] frame) {
    return Decoder.whole(
        frame, in -> new Gossip(in.format("control frame", FORMAT).string(), body(in, true)));
  }

  private static Body body(Decoder in, boolean outermost) {
    return switch (in.u8()) {
      case 0 -> new Reports(in.list(Report::decode));
      case 1 -> new Stands(OriginStanding.decode(in));
      case 2 -> new AskDigest(in.varint(), in.varint());
      case 3 -> new Digested(StateDigest.decode(in));
      case 4 -> {
        Decoder.require(outermost, "a control frame that was passed on twice");
        yield new PassedOn(new Gossip(in.string(), body(in, false)));
      }
      case 5 -> new Hears(in.list(Decoder::string));
      default -> throw new MalformedException("unknown control frame");
    };
  }
}
