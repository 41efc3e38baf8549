package io.tidemark.store;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.version.Manifest;
import java.util.BitSet;

/**
 * The names that an image's rows hold by id. They are a chunk of their own, which covers no shard.
 */
public final class ImageNames {
  private static final int FORMAT = 4;

  final NameTable table;

  private ImageNames(NameTable table) {
    this.table = table;
  }

  /** Whether a manifest is that of an image. */
  public static boolean areIn(Manifest manifest) {
    return manifest.chunks().stream().anyMatch(ImageNames::areIn);
  }

  public static boolean areIn(Manifest.Chunk chunk) {
    return chunk.to() == 0;
  }

  /** Lists only these ids, as any other name may be an erased row's. */
  static byte[] pack(NameTable names, BitSet ids) {
    var list = new Encoder();
    for (int id = ids.nextSetBit(1); id >= 0; id = ids.nextSetBit(id + 1)) {
      if (!names.has(id) || !names.sound(id)) {
        throw new DivergedException("the dictionary is damaged; it awaits repair");
      }
      list.varint(id).bytes(names.text(), names.start(id), names.length(id));
    }
    var out = new Encoder().u8(FORMAT);
    Compression.pack(list.array(), list.length(), out);
    return out.toBytes();
  }

  /** Throws {@link io.tidemark.core.codec.MalformedException} unless the chunk is such a list. */
  public static ImageNames open(byte[] chunk) {
    byte[] list =
        Decoder.whole(
            chunk,
            in -> Compression.unpack(in.format("an image's names", FORMAT), Limits.CHUNK_BYTES));
    var names = new NameTable(63, list.length);
    int last = 0;
    for (var in = new Decoder(list); in.hasMore(); ) {
      int id = in.upTo(NameTable.MAX_ID);
      int length = in.upTo(Limits.TAG_NAME_BYTES);
      int start = in.skip(length);
      Decoder.require(
          id > last && names.find(list, start, length, NameTable.hash(list, start, length)) == 0,
          "a name or an id is listed twice");
      names = names.withRoomFor(id, length);
      names.add(id, list, start, length);
      last = id;
    }
    return new ImageNames(names);
  }
}
