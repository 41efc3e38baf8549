package io.tidemark.api.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.RowPacker;
import java.util.Arrays;
import java.util.List;

/**
 * Collects rows into the blocks of an upload. One thread.
 *
 * <p>A record is a row's file and line, its {@link Kind}, and what that calls for.
 */
public final class UploadBlock {
  /** What a record gives. */
  public enum Kind {
    /** The compact row, behind its length. */
    ROW,
    /** The print of a row that the origin has, or of its line. */
    PRINT,
    /** The key of a row that is to go. */
    DELETION,
    /**
     * What a merge's line names, as an encoded row with empty values, and whether it deletes that
     * row. It is no row of the build, and is sent only to an origin that asks for it.
     */
    NAMED
  }

  /** In a {@link Kind#NAMED} record, the value of a name that stands for all that begin so. */
  public static final byte PREFIX = '*';

  private static final byte[] LINE_START = "{\"key\":\"".getBytes(UTF_8);

  private final PartitionedBlock block = new PartitionedBlock();
  private final Fingerprints known;
  private final UploadNames names;
  private final UploadNames.Finder finder;
  private final RowPacker packer = new RowPacker();
  private final Encoder compact = new Encoder();
  private Digest digest = Digest.ZERO;
  private Digest excess = Digest.ZERO;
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
    if (!addPrint(file, line, partition, hash)) {
      RowPacker.Ids ids = finder.start(row, in.offset() + keyLength, length);
      packer.pack(row, 0, length, ids, null, compact.length(0));
      start(file, line, partition, hash, Kind.ROW).bytes(compact.array(), 0, compact.length());
      excess = excess.plus(packer.digestOfPacked(row, 0, length, finder.hashes())).minus(hash);
      block.expands(partition, Math.max(0, length - compact.length()));
      bytes += Integer.BYTES + Math.max(length, compact.length());
    }
  }

  /** Adds a line of JSON unparsed if the origin knows it, and says whether it does. */
  public boolean addIfKnown(int file, long line, byte[] text, int offset, int length) {
    int key = offset + LINE_START.length;
    int end = offset + length;
    if (length < Fingerprints.LINE_FROM_BYTES
        || !Arrays.equals(text, offset, key, LINE_START, 0, LINE_START.length)) {
      return false;
    }
    // A key with an escape leads to some other partition, which does not know the line.
    int keyEnd = key;
    while (keyEnd < end && text[keyEnd] != '"') {
      keyEnd++;
    }
    int partition = Partitions.of(Shards.hash(text, key, keyEnd - key));
    return known.hasAny(partition)
        && addPrint(file, line, partition, Fingerprints.hashLine(text, offset, length));
  }

  public void addDeletion(int file, long line, byte[] key) {
    start(file, line, Partitions.of(key), Fingerprints.hashDeletion(key), Kind.DELETION).bytes(key);
    bytes += Integer.BYTES + key.length;
  }

  /** The same rows are the same build, so these count only in the {@link #excess}. */
  public void addNamed(byte[] row, boolean deletes) {
    int partition = Partitions.of(new Decoder(row).bytes());
    start(0, 0, partition, Digest.ZERO, Kind.NAMED).bytes(row).bool(deletes);
    excess = excess.plus(Fingerprints.hash(row, 0, row.length));
    bytes += Integer.BYTES + row.length;
  }

  private boolean addPrint(int file, long line, int partition, Digest hash) {
    boolean isKnown = known.contains(partition, Fingerprints.of(hash));
    if (isKnown) {
      start(file, line, partition, hash, Kind.PRINT).i64(Fingerprints.of(hash));
      bytes += Long.BYTES;
    }
    return isKnown;
  }

  private Encoder start(int file, long line, int partition, Digest hash, Kind kind) {
    digest = digest.plus(hash);
    Encoder records = block.records(partition);
    int before = records.length();
    bytes += records.varint(file).varint(line).constant(kind).length() - before;
    return records;
  }

  public boolean isFull() {
    return bytes >= PartitionedBlock.FULL_BYTES;
  }

  /**
   * Packs what has been added into slices, one for each request, and starts again empty. Their
   * names are sent first.
   */
  public List<byte[]> pack() {
    return pack(Groups.ALL);
  }

  /** The same for some groups. The others' must be packed too, before more is added. */
  public List<byte[]> pack(Groups groups) {
    names.send();
    bytes = 0;
    return block.pack(groups);
  }

  /** The sum of the hashes of all rows ever added. */
  public Digest digest() {
    return digest;
  }

  /**
   * By how much that sum would grow if each row that was sent whole counted by its {@link
   * Digest#ofRow}. An origin can check that sum without spelling the rows out.
   */
  public Digest excess() {
    return excess;
  }
}
