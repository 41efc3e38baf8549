package io.tidemark.bulk;

import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Limits;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Node;
import java.util.BitSet;
import java.util.List;

/** The encoding of {@link Message}s: a format byte, a type byte, then the fields. */
final class Wire {
  private static final int FORMAT = 2;
  private static final int MAX_CHUNKS = 1 << 22;
  private static final int MAX_SIBLINGS = 64;
  private static final int MAX_NODE_CHARS = 2048;
  private static final int BLOCK = 9;

  private Wire() {}

  static byte[] encode(Message message) {
    var out = new Encoder().u8(FORMAT);
    switch (message) {
      case Message.Join m -> {
        m.node().encode(out.u8(0));
        m.manifest().encode(out);
        out.bool(m.asChild()).bool(m.needsManifest()).constant(m.urgency());
      }
      case Message.Welcome m ->
          put(m.has(), out.u8(1).bytes(m.manifest())).list(m.siblings(), Node::encode);
      case Message.Refuse m ->
          out.u8(2).bool(m.busy()).varint(m.retryMillis()).list(m.siblings(), Node::encode);
      case Message.Have m -> put(m.chunks(), out.u8(3)).bool(m.satisfied());
      case Message.Lack m -> out.u8(4).varint(m.chunk());
      case Message.Ask m -> put(m.chunks(), out.u8(5)).constant(m.need()).varint(m.bytes());
      case Message.Offer m -> put(m.chunks(), out.u8(6)).bool(m.alone());
      case Message.Introduce m -> out.u8(7).list(m.siblings(), Node::encode);
      case Message.Request m ->
          out.u8(8)
              .constant(m.urgency())
              .varint(m.held())
              .varint(m.received())
              .list(m.blocks(), Wire::put);
      case Message.Block m -> {
        return blockHeader(m.id(), m.length()).raw(m.frame(), m.offset(), m.length()).array();
      }
      case Message.Cancel m -> out.u8(10).varint(m.chunk());
      case Message.Lane m -> {
        m.node().encode(out.u8(11));
        m.manifest().encode(out);
      }
    }
    return out.toBytes();
  }

  /** The start of a block's frame, in an array with just the room for its bytes. */
  static Encoder blockHeader(Message.BlockId id, int length) {
    var header = new Encoder().u8(FORMAT).u8(BLOCK);
    put(id, header);
    return new Encoder(header.length() + length).raw(header.array(), 0, header.length());
  }

  static Message decode(byte[] frame) {
    return Decoder.whole(
        frame,
        in ->
            switch (in.format("bulk message", FORMAT).u8()) {
              case 0 ->
                  new Message.Join(
                      node(in),
                      ChunkId.decode(in),
                      in.bool(),
                      in.bool(),
                      in.constant(Chunks.Fetch.values()));
              case 1 -> new Message.Welcome(in.bytes(), bits(in), siblings(in));
              case 2 -> new Message.Refuse(in.bool(), in.upTo(60_000), siblings(in));
              case 3 -> new Message.Have(bits(in), in.bool());
              case 4 -> new Message.Lack(in.upTo(MAX_CHUNKS));
              case 5 ->
                  new Message.Ask(
                      bits(in), in.constant(Message.Need.values()), in.upTo(Integer.MAX_VALUE));
              case 6 -> new Message.Offer(bits(in), in.bool());
              case 7 -> new Message.Introduce(siblings(in));
              case 8 ->
                  new Message.Request(
                      in.constant(Chunks.Fetch.values()),
                      in.upTo(MAX_CHUNKS),
                      in.upTo(Integer.MAX_VALUE),
                      in.list(Wire::blockId));
              case BLOCK ->
                  new Message.Block(blockId(in), frame, in.skip(frame.length - in.offset()));
              case 10 -> new Message.Cancel(in.upTo(MAX_CHUNKS));
              case 11 -> new Message.Lane(node(in), ChunkId.decode(in));
              default -> throw new MalformedException("unknown bulk message");
            });
  }

  private static void put(Message.BlockId id, Encoder out) {
    out.varint(id.chunk()).varint(id.block());
  }

  private static Message.BlockId blockId(Decoder in) {
    return new Message.BlockId(in.upTo(MAX_CHUNKS), in.upTo(Limits.CHUNK_BYTES / Blocks.BYTES));
  }

  /** A list of members or a bitmap, whichever is shorter. */
  private static Encoder put(BitSet set, Encoder out) {
    if (set.cardinality() * 16 > set.length()) {
      return out.bool(true).bytes(set.toByteArray());
    }
    out.bool(false).varint(set.cardinality());
    set.stream().forEach(out::varint);
    return out;
  }

  private static BitSet bits(Decoder in) {
    if (in.bool()) {
      return BitSet.valueOf(in.bytes());
    }
    var set = new BitSet();
    for (int left = in.count(); left > 0; left--) {
      set.set(in.upTo(MAX_CHUNKS));
    }
    return set;
  }

  private static List<Node> siblings(Decoder in) {
    List<Node> nodes = in.list(Wire::node);
    Decoder.require(nodes.size() <= MAX_SIBLINGS, "too many siblings");
    return nodes;
  }

  private static Node node(Decoder in) {
    int start = in.offset();
    Node node = Node.decode(in);
    Decoder.require(in.offset() - start <= MAX_NODE_CHARS, "overlong node");
    return node;
  }
}
