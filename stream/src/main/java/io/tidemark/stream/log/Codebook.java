package io.tidemark.stream.log;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import io.tidemark.core.Batch;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How consecutive batches travel in a frame: a zstd dictionary learnt from the log, and the
 * position and time from which the frame's own are counted. Both ends of a link hold the same one.
 * It belongs to the wire, and the batches that it gives back open without it. Safe on any thread.
 *
 * <p>A coded run states only the chain before it. The reader works each batch's chain out from its
 * writes, and holds the last against four bytes of the sender's. See journal/stream-bytes.md.
 */
public final class Codebook {
  /** Sends batches as they are stored. Every link starts with it. */
  public static final Codebook NONE = new Codebook(0, 0, new byte[0]);

  /** The most raw bytes that one is learnt from. Four times as many gain under 1%. */
  static final int SAMPLE_BYTES = 256 << 10;

  /** Eight times as large a dictionary gains under 5%, and each child has to be sent it. */
  private static final int DICTIONARY_BYTES = 8 << 10;

  /** About a frame's worth, as the dictionary's statistics are those of one piece. */
  private static final int PIECE_BYTES = 1 << 10;

  /**
   * Every change waits for the packing. Level 6 saves 3% of the bytes, and takes three times as
   * long.
   */
  private static final int LEVEL = 3;

  /** A longer run goes as it is stored: coding it would hold the loop up for over half a ms. */
  private static final int RUN_BYTES = 32 << 10;

  /** So does a larger batch, which is compressed about as well, and which a subscriber keeps so. */
  private static final int BATCH_BYTES = 4 << 10;

  /** The most that a batch's time, count and length take. */
  private static final int BATCH_HEADER_BYTES = 20;

  private static final int STORED = 0;
  private static final int CODED = 1;
  private static final Cleaner CLEANER = Cleaner.create();

  private final long position;
  private final long millis;
  private final byte[] dictionary;

  // Made when first needed, as an end of a link uses only one of the two.
  private @Nullable ZstdCompressCtx packer;
  private @Nullable ZstdDecompressCtx unpacker;
  private byte[] unpacked = {};

  private Codebook(long position, long millis, byte[] dictionary) {
    this.position = position;
    this.millis = millis;
    this.dictionary = dictionary;
  }

  /** Takes about 70 ms. Gives nothing if zstd finds too little in these batches to learn from. */
  static Optional<Codebook> learn(List<Batch> batches) {
    if (batches.isEmpty()) {
      return Optional.empty();
    }
    var sample = new Encoder(SAMPLE_BYTES);
    for (int i = batches.size() - 1; i >= 0 && sample.length() < SAMPLE_BYTES; i--) {
      byte[] raw = batches.get(i).raw();
      sample.raw(raw, 0, Math.min(raw.length, SAMPLE_BYTES - sample.length()));
    }
    var trainer = new ZstdDictTrainer(SAMPLE_BYTES, DICTIONARY_BYTES, LEVEL);
    for (int from = 0; from + PIECE_BYTES <= sample.length(); from += PIECE_BYTES) {
      trainer.addSample(Arrays.copyOfRange(sample.array(), from, from + PIECE_BYTES));
    }
    try {
      Batch last = batches.getLast();
      return Optional.of(
          new Codebook(last.through(), last.savedAtMillis(), trainer.trainSamples()));
    } catch (ZstdException _) {
      return Optional.empty();
    }
  }

  /** Writes batches that follow each other. */
  public void write(List<Batch> batches, Encoder out) {
    long bytes = 0;
    int largest = 0;
    for (Batch batch : batches) {
      bytes += batch.rawLength() + BATCH_HEADER_BYTES;
      largest = Math.max(largest, batch.rawLength());
    }
    // A quiet table's lone change would wait for a cold zstd at each hop, to save some 30 bytes.
    boolean few = batches.isEmpty() || (batches.size() == 1 && batches.getFirst().count() == 1);
    if (dictionary.length == 0 || few || bytes > RUN_BYTES || largest > BATCH_BYTES) {
      out.u8(STORED).list(batches, Batch::encode);
      return;
    }
    Batch first = batches.getFirst();
    var run = new Encoder((int) bytes);
    long time = millis;
    for (Batch batch : batches) {
      run.signed(batch.savedAtMillis() - time).varint(batch.count()).bytes(batch.raw());
      time = batch.savedAtMillis();
    }
    out.u8(CODED).signed(first.after() - position).i64(first.chainBefore());
    out.raw(check(batches.getLast())).bytes(pack(run.toBytes()));
  }

  /**
   * Reads what {@link #write} wrote.
   *
   * @param held batches that end by this position may come back unchecked
   * @throws MalformedException if the batches fail their chain, lack some of what is needed, or do
   *     not join up
   */
  public List<Batch> read(Decoder in, Selection needed, long held) {
    if (in.upTo(CODED) == STORED) {
      return Batches.decodeVerified(in, needed, held);
    }
    Decoder.require(dictionary.length > 0, "coded batches came before their codebook");
    long after = position + in.signed();
    long chain = in.i64();
    byte[] check = in.raw(Integer.BYTES);
    List<Batch> batches = unpack(in.bytes(), after, chain);
    Decoder.require(Arrays.equals(check, check(batches.getLast())), "batch fails its chain");
    batches.forEach(batch -> batch.require(needed));
    return batches;
  }

  private synchronized byte[] pack(byte[] run) {
    if (packer == null) {
      packer = new ZstdCompressCtx();
      CLEANER.register(this, packer::close);
      packer.setLevel(LEVEL).setMagicless(true).setContentSize(false).setDictID(false);
      packer.loadDict(dictionary);
    }
    return packer.compress(run);
  }

  private synchronized List<Batch> unpack(byte[] packed, long firstAfter, long firstChain) {
    Decoder run;
    try {
      if (unpacker == null) {
        unpacked = new byte[RUN_BYTES];
        unpacker = new ZstdDecompressCtx();
        CLEANER.register(this, unpacker::close);
        unpacker.setMagicless(true).loadDict(dictionary);
      }
      int length = unpacker.decompressByteArray(unpacked, 0, RUN_BYTES, packed, 0, packed.length);
      run = new Decoder(unpacked, 0, length);
    } catch (ZstdException e) {
      throw new MalformedException("batches do not decompress", e);
    }
    var batches = new ArrayList<Batch>(2);
    long after = firstAfter;
    long chain = firstChain;
    long time = millis;
    do {
      time += run.signed();
      Batch batch = Batch.ofRaw(after, run.upTo(RUN_BYTES), chain, time, run.bytes());
      batches.add(batch);
      after = batch.through();
      chain = batch.chain();
    } while (run.hasMore());
    return batches;
  }

  private static byte[] check(Batch last) {
    long chain = last.chain();
    return new byte[] {
      (byte) (chain >> 24), (byte) (chain >> 16), (byte) (chain >> 8), (byte) chain
    };
  }

  public void encode(Encoder out) {
    out.varint(position).varint(millis).bytes(dictionary);
  }

  public static Codebook decode(Decoder in) {
    return new Codebook(in.varint(), in.varint(), in.raw(in.upTo(DICTIONARY_BYTES)));
  }
}
