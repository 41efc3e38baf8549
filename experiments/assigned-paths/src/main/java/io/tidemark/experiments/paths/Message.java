package io.tidemark.experiments.paths;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.version.ChunkId;
import java.util.List;

/** What parents and children say. */
sealed interface Message {
  int FORMAT = 1;

  /** A child's first words to its parent. */
  record Join(String address, ChunkId table) implements Message {}

  /** The parent's answer. */
  record Contents(byte[] manifest) implements Message {}

  /** A chunk, and the nodes that the receiver is to pass it on to, inner ones first. */
  record Chunk(ChunkId table, int index, List<String> onward, byte[] bytes) implements Message {}

  /** The chunks that a child has got since its last report, and how much it has yet to pass on. */
  record Got(List<Integer> indexes, int backlog) implements Message {}

  /** Confirms a chunk to whoever passed it on. */
  record Receipt() implements Message {}

  default byte[] toBytes() {
    var out = new Encoder().u8(FORMAT);
    switch (this) {
      case Join m -> m.table.encode(out.u8(0).string(m.address));
      case Contents m -> out.u8(1).bytes(m.manifest);
      case Chunk m -> {
        m.table.encode(out.u8(2));
        out.varint(m.index).list(m.onward, (address, to) -> to.string(address)).bytes(m.bytes);
      }
      case Got m -> out.u8(3).list(m.indexes, (index, to) -> to.varint(index)).varint(m.backlog);
      case Receipt _ -> out.u8(4);
    }
    return out.toBytes();
  }

  static Message fromBytes(byte[] frame) {
    return Decoder.whole(
        frame,
        in ->
            switch (in.format("path message", FORMAT).u8()) {
              case 0 -> new Join(in.string(), ChunkId.decode(in));
              case 1 -> new Contents(in.bytes());
              case 2 ->
                  new Chunk(ChunkId.decode(in), number(in), in.list(Decoder::string), in.bytes());
              case 3 -> new Got(in.list(Message::number), number(in));
              case 4 -> new Receipt();
              default -> throw new MalformedException("unknown path message");
            });
  }

  private static int number(Decoder in) {
    return in.upTo(Integer.MAX_VALUE);
  }
}
