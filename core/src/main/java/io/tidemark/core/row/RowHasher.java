package io.tidemark.core.row;

import static io.tidemark.core.codec.Decoder.require;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;

/**
 * Works out a {@link Digest} of {@linkplain RowLayout compact tags} from their ids and numbers,
 * without spelling them out. Belongs to one thread.
 */
public final class RowHasher {
  private final PackedTags tags;
  private final Encoder spelled = new Encoder(0);
  private long[] nameHashes = {};

  public RowHasher() {
    this(new PackedTags());
  }

  RowHasher(PackedTags tags) {
    this.tags = tags;
  }

  /**
   * What {@link Digest#ofTags} gives for the canonical form of the tags in this range.
   *
   * @param row with {@link RowLayout#SLACK_BYTES} to spare after it
   * @throws MalformedException if the bytes are no row, or name an id that the table lacks
   */
  public Digest ofTags(byte[] row, int from, int end, NameTable names) {
    if (from == end || row[from] == RowLayout.PLAIN) {
      return Digest.ofTags(row, Math.min(from + 1, end), end);
    }
    try {
      tags.read(row, from, end);
      hashNames(row, end, names.hashes);
      return sum(row, RowLayout.canonicalBytes(RowLayout.word(row, from)));
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedException("a row points outside itself", e);
    }
  }

  private void hashNames(byte[] row, int end, long[] byId) {
    if (nameHashes.length < tags.count) {
      nameHashes = new long[tags.fields.length];
    }
    int[] fields = tags.fields;
    int columnBits = tags.columnBits;
    long[] hashes = nameHashes;
    long all = -1;
    for (int tag = 0, count = tags.count; tag < count; tag++) {
      hashes[tag] = byId[fields[tag] >>> columnBits];
      all &= hashes[tag];
    }
    int escape = tags.escapes;
    // Every name's hash is negative, and id 0 has none.
    for (int tag = 0; all >= 0 && tag < tags.count; tag++) {
      if (hashes[tag] >= 0) {
        require(tags.id(tag) == 0, "a row has a name that the dictionary lacks");
        int name = escape + (row[escape] >= 0 ? 1 : 2);
        escape += PackedTags.nameBytes(row, escape);
        require(escape <= end, "a row is cut off");
        hashes[tag] = Digest.ofName(row, name, escape - name);
      }
    }
    require(escape == end, "a row has names left over");
  }

  private Digest sum(byte[] row, int canonicalBytes) {
    long[] values = tags.values;
    long[] names = nameHashes;
    long high = 0;
    long low = canonicalBytes;
    for (int tag = 0, count = tags.count; tag < count; tag++) {
      long value = values[tag];
      long hash = PackedTags.isText(value) ? ofText(row, value) : Digest.ofNumber(value);
      long product = names[tag] * hash;
      high += Math.unsignedMultiplyHigh(names[tag], hash) + Digest.carry(low, product);
      low += product;
    }
    return new Digest(high, low);
  }

  private long ofText(byte[] row, long text) {
    if (tags.hasDeadline(text)) {
      int start = tags.start(text);
      int value = start + Integer.BYTES + (row[start + Integer.BYTES] >= 0 ? 1 : 2);
      return Digest.ofValue(
          row, value, tags.timedEnd(row, start) - value, Deadlines.read(row, start));
    }
    int length = tags.length(text);
    if (!PackedTags.inNibbles(text)) {
      return Digest.ofValue(row, tags.start(text), length);
    }
    byte[] bytes = spelled.reserve(length + Long.BYTES);
    Numerals.fromNibbles(row, tags.start(text), length, bytes, 0);
    return Digest.ofValue(bytes, 0, length);
  }
}
