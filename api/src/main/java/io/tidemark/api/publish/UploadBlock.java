package io.tidemark.api.publish;

import io.tidemark.core.Decoder;
import io.tidemark.core.Digest;
import io.tidemark.core.Encoder;
import io.tidemark.core.RowPacker;
import io.tidemark.core.Shards;
import java.util.List;

/**
 * Collects rows into the blocks of an upload. One thread.
 *
 * <p>A record is a row's file and line, and then the compact row behind its length, or a length of
 * 0 and its print.
 */
public final class UploadBlock {
  private final Block block = new Block();
  private final Fingerprints known;
  private final UploadNames names;
  private final UploadNames.Finder finder;
  private final RowPacker packer = new RowPacker();
  private final Encoder compact = new Encoder();
  private Digest digest = Digest.ZERO;
  private int bytes;

  /** Sends every row whole, with its names spelled out. */
  public UploadBlock() {
    this(new Fingerprints(), UploadNames.none());
  }

  public UploadBlock(Fingerprints known, UploadNames names) {
    this.names = names;
    this.known = known;
    finder = names.new Finder();
  }

  /** Adds an encoded row. */
  public void add(int file, long line, byte[] row, int length) {
    var in = new Decoder(row, 0, length);
    int keyLength = in.count();
    int partition = Partitions.of(Shards.hash(row, in.offset(), keyLength));
    Digest hash = Fingerprints.hash(row, 0, length);
    digest = digest.plus(hash);
    Encoder records = block.records(partition);
    int before = records.length();
    records.varint(file).varint(line);
    if (known.contains(partition, Fingerprints.of(hash))) {
      records.varint(0).i64(Fingerprints.of(hash));
    } else {
      RowPacker.Ids ids = finder.start(row, in.offset() + keyLength, length);
      packer.pack(row, 0, length, ids, null, compact.length(0));
      records.bytes(compact.array(), 0, compact.length());
      int saved = Math.max(0, length - compact.length());
      block.expands(partition, saved);
      bytes += saved;
    }
    bytes += records.length() - before;
  }

  public boolean isFull() {
    return bytes >= Block.FULL_BYTES;
  }

  /**
   * Packs what has been added into slices, one for each request, and starts again empty. Their
   * names are sent first.
   */
  public List<byte[]> pack() {
    names.send();
    bytes = 0;
    return block.pack();
  }

  /** The sum of the hashes of all rows ever added. */
  public Digest digest() {
    return digest;
  }
}
