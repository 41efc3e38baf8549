package io.tidemark.server.origin.publish;

import io.tidemark.core.Compression;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Records sorted into partitions, each partition's compressed as one checksummed segment. An origin
 * spills the segments of an upload as they are, so that taking it costs hardly any CPU.
 */
final class Block {
  /** A block is packed once it holds this much. */
  static final int FULL_BYTES = 8 << 20;

  /** A full block that the largest row has then joined, with room for its framing. */
  static final int MAX_BYTES = FULL_BYTES + 2 * Limits.ROW_BYTES;

  private static final int FORMAT = 1;

  /** One partition's packed records. */
  record Segment(int partition, int rawBytes, byte[] packed) {}

  private final Encoder[] records = new Encoder[Partitions.COUNT];

  Block() {
    Arrays.setAll(records, _ -> new Encoder());
  }

  /** Where to append a partition's next record. */
  Encoder records(int partition) {
    return records[partition];
  }

  /** Packs what has been appended, and starts again empty. */
  byte[] pack() {
    var out = new Encoder(1 << 16).u8(FORMAT);
    var segment = new Encoder();
    for (int partition = 0; partition < records.length; partition++) {
      Encoder raw = records[partition];
      if (raw.length() > 0) {
        segment.length(0).i64(Shards.hash(raw.array(), 0, raw.length()));
        Compression.pack(raw.array(), raw.length(), segment);
        out.varint(partition).varint(raw.length()).bytes(segment.array(), 0, segment.length());
        // Buffers that large rows have stretched would otherwise add up to gigabytes.
        boolean stretched = raw.length() > 4 * FULL_BYTES / Partitions.COUNT;
        records[partition] = stretched ? new Encoder() : raw.length(0);
      }
    }
    return out.toBytes();
  }

  static List<Segment> segments(byte[] block) {
    var in = new Decoder(block).format("upload", FORMAT);
    var segments = new ArrayList<Segment>();
    while (in.hasMore()) {
      Decoder.require(segments.size() < Partitions.COUNT, "too many segments");
      segments.add(
          new Segment(in.upTo(Partitions.COUNT - 1), in.upTo(Spill.SEGMENT_BYTES), in.bytes()));
    }
    return segments;
  }

  static byte[] unpack(byte[] segment) {
    var in = new Decoder(segment);
    long checksum = in.i64();
    byte[] raw = Compression.unpack(in, Spill.SEGMENT_BYTES);
    Decoder.require(Shards.hash(raw, 0, raw.length) == checksum, "a segment fails its checksum");
    return raw;
  }
}
