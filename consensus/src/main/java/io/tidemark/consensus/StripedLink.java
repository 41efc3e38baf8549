package io.tidemark.consensus;

import io.tidemark.core.Role;
import io.tidemark.core.io.Link;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * One ordered link over several connections, for sending only. On a long path, one TCP connection
 * starts with ten packets a round trip, and rare losses keep it to about fifty.
 *
 * <p>Frames are cut into pieces, which go to the connections in turn. A piece's last byte says
 * whether it ends its frame. The link fails as a whole, and answers a ping once all connections
 * have.
 */
final class StripedLink implements Link {
  static final int STRIPES = 16;
  private static final int PIECE_BYTES = 4 << 10;
  private static final byte MORE = 0;
  private static final byte LAST = 1;

  private final List<Link> stripes = new ArrayList<>();
  private final BitSet answered = new BitSet();
  private final Receiver receiver;
  private int next;

  StripedLink(Receiver receiver, BiFunction<Integer, Receiver, Link> connect) {
    this.receiver = receiver;
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      stripes.add(connect.apply(stripe, new Answers(stripe)));
    }
  }

  @Override
  public void send(byte[] frame) {
    if (frame.length == 0) {
      stripes.forEach(stripe -> stripe.send(frame));
    }
    for (int from = 0; from < frame.length; from += PIECE_BYTES) {
      int to = Math.min(from + PIECE_BYTES, frame.length);
      byte[] piece = Arrays.copyOfRange(frame, from, to + 1);
      piece[to - from] = to == frame.length ? LAST : MORE;
      stripes.get(next).send(piece);
      next = (next + 1) % STRIPES;
    }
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
    private final List<ArrayDeque<byte[]>> waiting =
        Stream.generate(ArrayDeque<byte[]>::new).limit(STRIPES).toList();
    private ByteArrayOutputStream frame = new ByteArrayOutputStream();
    private int next;

    /** Returns the frames that are now whole. */
    List<byte[]> add(int stripe, byte[] arrived) {
      waiting.get(stripe).add(arrived);
      var whole = new ArrayList<byte[]>();
      for (byte[] piece; (piece = waiting.get(next).poll()) != null; next = (next + 1) % STRIPES) {
        frame.write(piece, 0, piece.length - 1);
        if (piece[piece.length - 1] == LAST) {
          whole.add(frame.toByteArray());
          frame = new ByteArrayOutputStream();
        }
      }
      return whole;
    }
  }
}
