package io.tidemark.origin.fleet;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.stream.Heartbeat;
import io.tidemark.stream.Report;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One frame between origins on the control plane. Any may be lost. */
record Gossip(String from, Body body) {

  sealed interface Body {}

  record Reports(List<Report> reports) implements Body {}

  /** Sent once {@code release-5-1} is enabled. */
  record Heartbeats(List<Heartbeat> beats) implements Body {}

  /** The sender has had a heartbeat without its basis. */
  record LacksBases() implements Body {}

  /** What a third origin said, which the receiver does not hear. It goes no further. */
  record PassedOn(Gossip said) implements Body {}

  /** The origins whose frames reach the sender. */
  record Hears(List<String> origins) implements Body {}

  record Stands(OriginHealth standing) implements Body {}

  record Vouches(Continuity continuity) implements Body {}

  /** Asks for a {@link Digested}, which comes only if the peer has that state's digest. */
  record AskDigest(long version, long position) implements Body {}

  record Digested(StateDigest digest) implements Body {}

  byte[] toBytes() {
    return FieldWriter.toBytes(this::write);
  }

  private void write(FieldWriter out) {
    out.string(1, from).message(2, this::writeBody);
  }

  private void writeBody(FieldWriter out) {
    switch (body) {
      case Reports m -> out.message(1, to -> to.messages(1, m.reports(), Report::write));
      case Stands m -> out.message(2, m.standing(), OriginHealth::write);
      case AskDigest m -> out.message(3, to -> to.uint(1, m.version()).uint(2, m.position()));
      case Digested m -> out.message(4, m.digest(), StateDigest::write);
      case PassedOn m -> out.message(5, m.said(), Gossip::write);
      case Vouches m -> out.message(7, m.continuity(), Continuity::write);
      case Hears m -> out.message(6, to -> to.strings(1, m.origins()));
      case Heartbeats m -> out.message(8, to -> to.value(1, m.beats(), Heartbeat::encode));
      case LacksBases _ -> out.message(9, _ -> {});
    }
  }

  /** Null for a frame that only a later release knows. */
  static @Nullable Gossip fromBytes(byte[] frame) {
    return read(FieldReader.of(frame), true);
  }

  private static @Nullable Gossip read(FieldReader in, boolean outermost) {
    Body body = in.view(2).fields().oneOf((kind, fields) -> readBody(kind, fields, outermost));
    return body == null ? null : new Gossip(in.string(1), body);
  }

  private static @Nullable Body readBody(int kind, FieldReader in, boolean outermost) {
    return switch (kind) {
      case 1 -> new Reports(in.messages(1, Report::read));
      case 2 -> new Stands(OriginHealth.read(in));
      case 3 -> new AskDigest(in.uint(1), in.uint(2));
      case 4 -> new Digested(StateDigest.read(in));
      case 5 -> {
        Decoder.require(outermost, "a control frame that was passed on twice");
        Gossip said = read(in, false);
        yield said == null ? null : new PassedOn(said);
      }
      case 6 -> new Hears(in.strings(1));
      case 7 -> new Vouches(Continuity.read(in));
      case 8 -> new Heartbeats(in.value(1, Heartbeat::decode));
      case 9 -> new LacksBases();
      default -> null;
    };
  }
}
