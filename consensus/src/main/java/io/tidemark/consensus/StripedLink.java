package io.tidemark.consensus;

import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.io.Link;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One ordered link over several connections, for sending only. On a long path, one TCP connection
 * starts with ten packets a round trip, and rare losses keep it to about fifty.
 *
 * <p>Frames are cut into pieces, which go to the connections in turn. A piece ends in its number,
 * and in whether it ends its frame. The link fails as a whole, and answers a ping once all
 * connections have.
 */
final class StripedLink implements Link {
  static final int STRIPES = 16;
  private static final int PIECE_BYTES = 4 << 10;
  private static final int TRAILER_BYTES = Integer.BYTES + 1;

  /** Under a third of what new connections can send at once. */
  private static final int HEDGED_BYTES = 64 << 10;

  private static final byte MORE = 0;
  private static final byte LAST = 1;

  private final List<Link> stripes = new ArrayList<>();
  private final BitSet answered = new BitSet();
  private final Receiver receiver;
  private int next;
  private int toHedge;

  StripedLink(Receiver receiver, Function<Receiver, Link> connect) {
    this.receiver = receiver;
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      stripes.add(connect.apply(new Answers(stripe)));
    }
  }

  @Override
  public void send(byte[] frame) {
    if (frame.length == 0) {
      stripes.forEach(stripe -> stripe.send(frame));
    }
    for (int from = 0; from < frame.length; from += PIECE_BYTES) {
      int to = Math.min(from + PIECE_BYTES, frame.length);
      byte[] piece =
          ByteBuffer.allocate(to - from + TRAILER_BYTES)
              .put(frame, from, to - from)
              .putInt(next)
              .put(to == frame.length ? LAST : MORE)
              .array();
      stripes.get(Math.floorMod(next, STRIPES)).send(piece);
      if (toHedge > 0) {
        toHedge -= piece.length;
        stripes.get(Math.floorMod(next + STRIPES / 2, STRIPES)).send(piece);
      }
      next++;
    }
  }

  /** Sends the next frames on two connections each, so that a lost packet costs them no time. */
  void hedge() {
    toHedge = HEDGED_BYTES;
  }

  @Override
  public long queuedBytes() {
    return stripes.stream().mapToLong(Link::queuedBytes).sum();
  }

  @Override
  public boolean peerMayBe(Role role) {
    return stripes.stream().allMatch(stripe -> stripe.peerMayBe(role));
  }

  @Override
  public boolean peerMayBeNamed(String name) {
    return stripes.stream().allMatch(stripe -> stripe.peerMayBeNamed(name));
  }

  @Override
  public void close() {
    stripes.forEach(Link::close);
  }

  private final class Answers implements Receiver {
    private final int stripe;

    Answers(int stripe) {
      this.stripe = stripe;
    }

    @Override
    public void onFrame(byte[] frame) {
      answered.set(stripe);
      if (frame.length > 0 || answered.cardinality() == STRIPES) {
        answered.clear();
        receiver.onFrame(frame);
      }
    }

    @Override
    public void onClose(String reason) {
      close();
      receiver.onClose(reason);
    }
  }

  /** The receiving end. What waits for a slow connection is bounded by Raft's own window. */
  static final class Assembler {
    private final Map<Integer, byte[]> waiting = new HashMap<>();
    private ByteArrayOutputStream frame = new ByteArrayOutputStream();
    private int next;

    /** Returns the frames that are now whole. */
    List<byte[]> add(byte[] arrived) {
      Decoder.require(arrived.length > TRAILER_BYTES, "a piece is cut off");
      int number = ByteBuffer.wrap(arrived).getInt(arrived.length - TRAILER_BYTES);
      if (number - next >= 0) { // Numbers wrap round.
        waiting.put(number, arrived);
      }
      var whole = new ArrayList<byte[]>();
      for (byte[] piece; (piece = waiting.remove(next)) != null; next++) {
        frame.write(piece, 0, piece.length - TRAILER_BYTES);
        if (piece[piece.length - 1] == LAST) {
          whole.add(frame.toByteArray());
          frame = new ByteArrayOutputStream();
        }
      }
      return whole;
    }
  }
}
