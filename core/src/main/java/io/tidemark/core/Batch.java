package io.tidemark.core;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.source.CursorBook;
import io.tidemark.core.source.Cursors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes that one Raft entry saved: at least one change, at the positions after {@code after}.
 *
 * <p>Every origin makes the same batches, so their ends are the only positions at which any node
 * ever rests, and no batch overlaps another. The chain runs over the writes before compression.
 *
 * <p>An <b>excerpt</b> is a batch with the same positions and chain that holds only a {@link
 * Selection}, and proves that it has all of that. {@link BatchIndex} reads either by group.
 *
 * @param savedAtMillis the leader's wall clock, for retention and for people; never for staleness
 * @param packed a {@link GroupedLayout} or {@link PlainLayout}, as {@link Compression} packs it
 */
public record Batch(
    long after, int count, long chainBefore, long chain, long savedAtMillis, byte[] packed) {
  /** The chain at position 0. */
  public static final long FIRST_CHAIN = 0;

  private static final long MARK_MILLIS = 250;

  static final String LACKS_GROUPS = "an excerpt lacks part of what is needed";

  /**
   * The period of the log's clock that a time falls in. Origins state digests only where the log
   * enters a new one: at the end of the last batch before it, or of the first batch in it.
   */
  public static long markPeriod(long savedAtMillis) {
    return savedAtMillis / MARK_MILLIS;
  }

  /**
   * What a batch holds.
   *
   * @param stated the cursors at its end that do not follow from its writes: see {@link CursorBook}
   */
  public record Contents(List<Write> writes, Cursors stated) {}

  public static Batch of(long after, long chainBefore, long savedAtMillis, List<Write> writes) {
    return of(after, chainBefore, savedAtMillis, new Contents(writes, Cursors.none(0)));
  }

  public static Batch of(long after, long chainBefore, long savedAtMillis, Contents contents) {
    int count = Write.count(contents.writes());
    return packed(after, count, chainBefore, savedAtMillis, GroupedLayout.encode(contents));
  }

  static Batch packed(long after, int count, long chainBefore, long savedAtMillis, Encoder raw) {
    var packed = new Encoder();
    Compression.pack(raw.array(), raw.length(), packed);
    long chain = link(after, chainBefore, hash(raw.array(), raw.length(), count));
    return new Batch(after, count, chainBefore, chain, savedAtMillis, packed.toBytes());
  }

  /**
   * The batch of these {@link #raw} bytes, which it keeps uncompressed. Its chain is made from
   * them, so the caller must hold that against the true one.
   */
  public static Batch ofRaw(
      long after, int count, long chainBefore, long savedAtMillis, byte[] raw) {
    long chain = link(after, chainBefore, hash(raw, raw.length, count));
    byte[] packed = Compression.asIs(raw, raw.length);
    return checked(new Batch(after, count, chainBefore, chain, savedAtMillis, packed));
  }

  /** The same batch in the bytes that {@link #of} gave it, by whichever way it came here. */
  public Batch repacked() {
    if (packed.length < rawLength()) {
      return this;
    }
    byte[] raw = raw();
    var out = new Encoder(packed.length);
    Compression.pack(raw, raw.length, out);
    return withPacked(out.toBytes());
  }

  public Batch withPacked(byte[] bytes) {
    return new Batch(after, count, chainBefore, chain, savedAtMillis, bytes);
  }

  static boolean isGrouped(byte[] raw, int length) {
    return length > 0 && GroupedLayout.beginsWith(raw[0]);
  }

  /** What the chain takes in. */
  private static long hash(byte[] raw, int length, int count) {
    return isGrouped(raw, length)
        ? new GroupedLayout(new Decoder(raw, 0, length), count).hash
        : Hashing.xxh3_64().hashBytesToLong(raw, 0, length);
  }

  private static long link(long after, long chainBefore, long hash) {
    return Hashing.xxh3_64().hashLongLongLongToLong(after, chainBefore, hash);
  }

  void requireChain(long hash) {
    Decoder.require(link(after, chainBefore, hash) == chain, "batch fails its chain");
  }

  /** The position of the last change. */
  public long through() {
    return after + count;
  }

  /**
   * Unpacks the writes.
   *
   * @throws MalformedException if they are not the ones that the chain was made from, or this is an
   *     excerpt
   */
  public List<Write> writes() {
    return contents().writes();
  }

  /** Unpacks it all, and throws as {@link #writes} does. */
  public Contents contents() {
    byte[] raw = raw();
    return isGrouped(raw, raw.length) ? BatchIndex.of(this, raw).contents() : plainContents(raw);
  }

  Contents plainContents(byte[] raw) {
    requireChain(hash(raw, raw.length, count));
    Contents contents = Decoder.whole(raw, in -> PlainLayout.decode(in, through()));
    Decoder.require(Write.count(contents.writes()) == count, "batch has the wrong count");
    return contents;
  }

  /** The changes of all {@link #writes()}, in order. */
  public List<Change> changes() {
    return changes(Groups.ALL);
  }

  /** See {@link BatchIndex#changes}. */
  public List<Change> changes(Groups groups) {
    return BatchIndex.of(this).changes(groups);
  }

  /** Throws {@link MalformedException} unless it is whole, and passes its chain. */
  public void verify() {
    verify(Selection.WHOLE);
  }

  /** The same where only this part is needed. */
  public void verify(Selection needed) {
    byte[] raw = raw();
    requireChain(hash(raw, raw.length, count));
    Decoder.require(selection(new Decoder(raw)).covers(needed), LACKS_GROUPS);
  }

  /** What it says that it holds. That is not checked against the chain. */
  public Selection selection() {
    Decoder asIs = uncompressed();
    return selection(asIs != null ? asIs : new Decoder(raw()));
  }

  /** Whether it is an uncompressed {@link GroupedLayout}, as small and coded ones are. */
  public boolean isGroupedAsIs() {
    Decoder asIs = uncompressed();
    return asIs != null && isGrouped(asIs);
  }

  /** Its raw bytes in place; null if it is compressed. */
  private @Nullable Decoder uncompressed() {
    var in = new Decoder(packed);
    int length = in.upTo(Limits.BATCH_BYTES);
    return in.count() == length ? in : null;
  }

  private static boolean isGrouped(Decoder raw) {
    return raw.hasMore() && GroupedLayout.beginsWith(raw.array()[raw.offset()]);
  }

  /** Throws {@link MalformedException} unless it says that it has all that is needed. */
  public void require(Selection needed) {
    Decoder.require(selection().covers(needed), LACKS_GROUPS);
  }

  private static Selection selection(Decoder raw) {
    return isGrouped(raw) ? GroupedLayout.selection(raw) : Selection.WHOLE;
  }

  /** The encoded writes, over which the chain runs. They are not checked against it. */
  public byte[] raw() {
    return Decoder.whole(packed, in -> Compression.unpack(in, Limits.BATCH_BYTES));
  }

  /** The length of {@link #raw}. */
  public int rawLength() {
    return new Decoder(packed).upTo(Limits.BATCH_BYTES);
  }

  public void encode(Encoder out) {
    out.varint(after).varint(count).i64(chainBefore).i64(chain).varint(savedAtMillis).bytes(packed);
  }

  public static Batch decode(Decoder in) {
    return checked(
        new Batch(
            in.varint(), in.upTo(Limits.BATCH_BYTES), in.i64(), in.i64(), in.varint(), in.bytes()));
  }

  private static Batch checked(Batch batch) {
    Decoder.require(batch.after >= 0 && batch.through() > batch.after, "batch out of range");
    return batch;
  }
}
