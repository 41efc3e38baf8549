package io.tidemark.api.publish;

import io.tidemark.core.Groups;
import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.ThriftyCompression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Records sorted into partitions, each partition's compressed as one checksummed segment. An origin
 * spills the segments of an upload as they are, so that taking it costs hardly any CPU.
 */
public final class PartitionedBlock {
  /** A block is packed once it holds this much. */
  public static final int FULL_BYTES = 8 << 20;

  /** A full block that the largest row has then joined, with room for its framing. */
  public static final int MAX_BYTES = FULL_BYTES + Limits.OVERFULL_ROW_BYTES + (1 << 20);

  /** A full block, and then the largest row or the largest batch, may all be in one partition. */
  public static final int SEGMENT_BYTES = Math.max(MAX_BYTES, FULL_BYTES + 2 * Limits.BATCH_BYTES);

  /** A packed block comes in slices of about this size, which take a link for 2 ms at 1 Gbit/s. */
  private static final int SLICE_BYTES = 240 << 10;

  private static final int FORMAT = 3;

  /** Where one partition's packed records lie in a slice. */
  public record Segment(int partition, int rawBytes, int offset, int length) {}

  private final Encoder[] records = new Encoder[Partitions.COUNT];

  private final int[] expansions = new int[Partitions.COUNT];

  private final ThriftyCompression compression = new ThriftyCompression();

  public PartitionedBlock() {
    Arrays.setAll(records, _ -> new Encoder());
  }

  /** Where to append a partition's next record. */
  public Encoder records(int partition) {
    return records[partition];
  }

  /** Notes that a partition's records will take this much more memory when they are read. */
  void expands(int partition, int bytes) {
    expansions[partition] += bytes;
  }

  /** Packs what has been appended into slices that each stand alone, and starts again empty. */
  public List<byte[]> pack() {
    return pack(Groups.ALL);
  }

  /** The same for the partitions of some groups. */
  List<byte[]> pack(Groups groups) {
    var slices = new ArrayList<byte[]>();
    var out = new Encoder(SLICE_BYTES).u8(FORMAT);
    var segment = new Encoder();
    for (int partition = 0; partition < records.length; partition++) {
      Encoder raw = records[partition];
      if (raw.length() > 0 && Partitions.isIn(groups, partition)) {
        pack(raw, compression, segment.length(0));
        if (out.length() > 1 && out.length() + segment.length() > SLICE_BYTES) {
          slices.add(out.toBytes());
          out.length(1);
        }
        out.varint(partition).varint(raw.length() + expansions[partition]);
        out.bytes(segment.array(), 0, segment.length());
        expansions[partition] = 0;
        // Buffers that large rows have stretched would otherwise add up to gigabytes.
        boolean stretched = raw.length() > 4 * FULL_BYTES / Partitions.COUNT;
        records[partition] = stretched ? new Encoder() : raw.length(0);
      }
    }
    if (out.length() > 1) {
      slices.add(out.toBytes());
    }
    return slices;
  }

  private static Encoder pack(Encoder raw, ThriftyCompression compression, Encoder segment) {
    segment.i64(Shards.hash(raw.array(), 0, raw.length()));
    compression.pack(raw.array(), raw.length(), segment);
    return segment;
  }

  /** A slice with the records of one partition. */
  public static byte[] slice(int partition, Encoder raw) {
    Encoder segment = pack(raw, new ThriftyCompression(), new Encoder());
    var out = new Encoder(segment.length() + 16).u8(FORMAT).varint(partition).varint(raw.length());
    return out.bytes(segment.array(), 0, segment.length()).toBytes();
  }

  public static List<Segment> segments(byte[] slice) {
    var in = new Decoder(slice).format("upload", FORMAT);
    var segments = new ArrayList<Segment>();
    while (in.hasMore()) {
      Decoder.require(segments.size() < Partitions.COUNT, "too many segments");
      int partition = in.upTo(Partitions.COUNT - 1);
      int rawBytes = in.upTo(SEGMENT_BYTES);
      int length = in.count();
      segments.add(new Segment(partition, rawBytes, in.skip(length), length));
    }
    return segments;
  }

  public static byte[] unpack(Decoder in) {
    long checksum = in.i64();
    byte[] raw = Compression.unpack(in, SEGMENT_BYTES);
    Decoder.require(Shards.hash(raw, 0, raw.length) == checksum, "a segment fails its checksum");
    return raw;
  }
}
