package io.tidemark.publish.upload;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowJson;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.work.Spill;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.core.JsonGenerator;

/**
 * One partition of a {@link Baseline}: each row's key and hash, and perhaps its line's hash. Rows
 * go by their index, as a partition may have too many for an object each. One thread.
 */
final class FingerprintedRows {

  private static final int HASH_BYTES = 16;

  private final byte[] records;

  /** Where each row's record starts. */
  private final int[] starts;

  /** Two for each row: its own, and its line's or 0. */
  private final long[] prints;

  /** A hash table of one more than each print's index. */
  private final int[] slots;

  static void write(Collection<EncodedRow> rows, boolean withLines, Spill.Appender out) {
    var text = new Encoder();
    var line = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonStreams.generator(line)) {
      for (EncodedRow row : rows) {
        byte[] spelled = row.held().spell(text.length(0)).array();
        Encoder record = out.nextRecord().bytes(row.key());
        Fingerprints.hash(spelled, 0, row.length()).encode(record);
        boolean withLine = withLines && row.length() >= Fingerprints.LINE_FROM_BYTES;
        record.bool(withLine);
        if (withLine) {
          RowJson.writeRow(json, spelled, 0, row.length());
          json.flush();
          Fingerprints.hashLine(line.toByteArray(), 0, line.size()).encode(record);
          line.reset();
        }
      }
    }
  }

  FingerprintedRows(Spill spill, int partition) {
    var all = new Encoder();
    spill.read(partition, all::raw);
    records = all.array();
    var offsets = IntStream.builder();
    var found = LongStream.builder();
    for (var in = new Decoder(records, 0, all.length()); in.hasMore(); ) {
      offsets.add(in.offset());
      in.skip(in.count());
      found.add(Fingerprints.of(Digest.decode(in)));
      found.add(in.bool() ? Fingerprints.of(Digest.decode(in)) : 0);
    }
    starts = offsets.build().toArray();
    prints = found.build().toArray();
    slots = new int[3 * starts.length + 1];
    for (int i = 0; i < prints.length; i++) {
      if (prints[i] != 0) {
        slots[slot(prints[i])] = i + 1;
      }
    }
  }

  private int slot(long print) {
    int at = (int) Math.unsignedMultiplyHigh(print, slots.length);
    while (slots[at] != 0 && prints[slots[at] - 1] != print) {
      at = at + 1 == slots.length ? 0 : at + 1;
    }
    return at;
  }

  int size() {
    return starts.length;
  }

  LongStream prints() {
    return Arrays.stream(prints).filter(print -> print != 0);
  }

  /** The row that has this print, or whose line has; -1 if there is none. */
  int find(long print) {
    return (slots[slot(print)] - 1) >> 1;
  }

  Digest hash(int row) {
    return Digest.decode(pastKey(row));
  }

  /** The row's hash or its line's, whichever has this print. */
  Digest hashBehind(int row, long print) {
    Decoder in = pastKey(row);
    in.skip(prints[2 * row] == print ? 0 : HASH_BYTES + 1);
    return Digest.decode(in);
  }

  private Decoder pastKey(int row) {
    Decoder in = open(row);
    in.skip(in.count());
    return in;
  }

  EncodedRow key(int row) {
    return EncodedRow.ofKey(open(row).bytes());
  }

  boolean isAmong(int row, Keys keys) {
    Decoder in = open(row);
    int length = in.count();
    return !keys.isEmpty() && keys.contains(records, in.offset(), length);
  }

  private Decoder open(int row) {
    return new Decoder(records, starts[row], records.length - starts[row]);
  }
}
