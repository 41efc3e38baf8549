package io.tidemark.bulk;

import io.tidemark.core.Limits;
import io.tidemark.core.Node;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoding of {@link BulkMessage}s. */
final class BulkWire {
  private static final int MAX_CHUNKS = 1 << 22;
  private static final int MAX_BLOCKS = Limits.CHUNK_BYTES / Blocks.BYTES;
  private static final int MAX_SIBLINGS = 64;
  private static final int MAX_NODE_BYTES = 2048;
  private static final int BLOCK = 10;

  private BulkWire() {}

  static byte[] encode(BulkMessage message) {
    return FieldWriter.toBytes(out -> write(message, out));
  }

  private static void write(BulkMessage message, FieldWriter out) {
    switch (message) {
      case BulkMessage.Join m ->
          out.message(
              1,
              to -> {
                to.message(1, m.node(), Node::write).value(2, m.manifest(), ChunkId::encode);
                to.bool(3, m.asChild()).bool(4, m.needsManifest()).constant(5, m.urgency());
              });
      case BulkMessage.Welcome m ->
          out.message(
              2,
              to -> {
                to.bytes(1, m.manifest()).value(2, m.has(), BulkWire::put);
                to.messages(3, m.siblings(), Node::write);
              });
      case BulkMessage.Refuse m ->
          out.message(
              3,
              to -> {
                to.bool(1, m.busy()).uint(2, m.retryMillis());
                to.messages(3, m.siblings(), Node::write);
              });
      case BulkMessage.Have m ->
          out.message(4, to -> to.value(1, m.chunks(), BulkWire::put).bool(2, m.satisfied()));
      case BulkMessage.Lack m -> out.message(5, to -> to.uint(1, m.chunk()));
      case BulkMessage.Ask m ->
          out.message(
              6,
              to ->
                  to.value(1, m.chunks(), BulkWire::put).constant(2, m.need()).uint(3, m.bytes()));
      case BulkMessage.Offer m ->
          out.message(7, to -> to.value(1, m.chunks(), BulkWire::put).bool(2, m.alone()));
      case BulkMessage.Introduce m ->
          out.message(8, to -> to.messages(1, m.siblings(), Node::write));
      case BulkMessage.Request m ->
          out.message(
              9,
              to -> {
                to.constant(1, m.urgency()).uint(2, m.held()).uint(3, m.received());
                to.messages(4, m.blocks(), BulkWire::writeBlockId);
              });
      case BulkMessage.Block m ->
          out.message(
              BLOCK, to -> writeBlockId(m.id(), to).bytes(3, m.frame(), m.offset(), m.length()));
      case BulkMessage.Cancel m -> out.message(11, to -> to.uint(1, m.chunk()));
      case BulkMessage.Lane m ->
          out.message(
              12,
              to -> to.message(1, m.node(), Node::write).value(2, m.manifest(), ChunkId::encode));
    }
  }

  /** The start of a block's frame, in an array with just the room for its bytes. */
  static Encoder blockHeader(BulkMessage.BlockId id, int length) {
    byte[] fields = FieldWriter.toBytes(out -> writeBlockId(id, out).header(3, length));
    byte[] kind = FieldWriter.toBytes(out -> out.header(BLOCK, fields.length + length));
    return new Encoder(kind.length + fields.length + length).raw(kind).raw(fields);
  }

  /** Null for a message that only a later release knows. */
  static @Nullable BulkMessage decode(byte[] frame) {
    return FieldReader.of(frame).oneOf((kind, in) -> read(kind, in, frame));
  }

  private static @Nullable BulkMessage read(int kind, FieldReader in, byte[] frame) {
    return switch (kind) {
      case 1 ->
          new BulkMessage.Join(
              in.message(1, BulkWire::node),
              in.value(2, ChunkId::decode),
              in.bool(3),
              in.bool(4),
              in.constant(5, Chunks.Fetch.values()));
      case 2 -> new BulkMessage.Welcome(in.bytes(1), in.value(2, BulkWire::bits), siblings(in, 3));
      case 3 -> new BulkMessage.Refuse(in.bool(1), in.upTo(2, 60_000), siblings(in, 3));
      case 4 -> new BulkMessage.Have(in.value(1, BulkWire::bits), in.bool(2));
      case 5 -> new BulkMessage.Lack(in.upTo(1, MAX_CHUNKS));
      case 6 ->
          new BulkMessage.Ask(
              in.value(1, BulkWire::bits),
              in.constant(2, BulkMessage.Need.values()),
              in.upTo(3, Integer.MAX_VALUE));
      case 7 -> new BulkMessage.Offer(in.value(1, BulkWire::bits), in.bool(2));
      case 8 -> new BulkMessage.Introduce(siblings(in, 1));
      case 9 ->
          new BulkMessage.Request(
              in.constant(1, Chunks.Fetch.values()),
              in.upTo(2, MAX_CHUNKS),
              in.upTo(3, Integer.MAX_VALUE),
              in.messages(4, BulkWire::blockId));
      case BLOCK -> {
        Decoder bytes = in.view(3);
        yield new BulkMessage.Block(blockId(in), frame, bytes.offset(), bytes.remaining());
      }
      case 11 -> new BulkMessage.Cancel(in.upTo(1, MAX_CHUNKS));
      case 12 -> new BulkMessage.Lane(in.message(1, BulkWire::node), in.value(2, ChunkId::decode));
      default -> null;
    };
  }

  private static FieldWriter writeBlockId(BulkMessage.BlockId id, FieldWriter out) {
    return out.uint(1, id.chunk()).uint(2, id.block());
  }

  private static BulkMessage.BlockId blockId(FieldReader in) {
    return new BulkMessage.BlockId(in.upTo(1, MAX_CHUNKS), in.upTo(2, MAX_BLOCKS));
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

  private static List<Node> siblings(FieldReader in, int field) {
    List<Node> nodes = in.messages(field, BulkWire::node);
    Decoder.require(nodes.size() <= MAX_SIBLINGS, "too many siblings");
    return nodes;
  }

  private static Node node(FieldReader in) {
    Decoder.require(in.length() <= MAX_NODE_BYTES, "overlong node");
    return Node.read(in);
  }
}
