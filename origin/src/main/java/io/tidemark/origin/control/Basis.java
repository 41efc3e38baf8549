package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a version was published from.
 *
 * @param at its stamp, together with {@code offsets}
 * @param offsets incomplete once it is {@link #folded}
 * @param first the build reflected every change up to this position that was not void; {@link
 *     #CHANGED_ONLY} for a build of changed rows
 * @param files the digest of the rows as they were given
 * @param parts how many files its job wrote; 0 if that is not known
 * @param counted whether it came with a count of its rows
 * @param kept the newest later version whose changes were merged into it, or whose reverts it
 *     relied on before they were live; 0 if none
 * @param keptFrom the oldest whose changes were merged; past {@code kept} if there is none
 * @param edits which rows and tags a build of changed rows changed; null once that is let go
 * @param uploads half of the digest of each command's rows, if several uploaded it. For a merge,
 *     the digest of its job's lines
 * @param cut the name of the cut that its stamp gave, or empty if that gave none. Null before
 *     {@code release-5-1}
 * @param vouched the reverts whose changes its job may have read, and to which its publisher said
 *     that it owes nothing. Not recorded before {@code release-5-1}
 */
public record Basis(
    long at,
    @Nullable Map<String, Long> offsets,
    long first,
    String files,
    int parts,
    boolean counted,
    long kept,
    long keptFrom,
    @Nullable Transfer edits,
    List<Long> uploads,
    @Nullable String cut,
    List<Long> vouched) {
  /** As {@link #first}, where release 0.4.0 keeps it and takes no harm from it. */
  public static final long CHANGED_ONLY = -1;

  /** No source has this name. Folded offsets keep under it the hash of all that they were. */
  private static final String HASH = "";

  public Basis(long at, @Nullable Map<String, Long> offsets, long first, String files) {
    this(at, offsets, first, files, 0, false, 0, 0, null);
  }

  public Basis(
      long at,
      @Nullable Map<String, Long> offsets,
      long first,
      String files,
      int parts,
      boolean counted,
      long kept,
      long keptFrom,
      @Nullable Transfer edits) {
    this(
        at, offsets, first, files, parts, counted, kept, keptFrom, edits, List.of(), null,
        List.of());
  }

  public Basis keeping(long oldest, long newest) {
    return new Basis(
        at, offsets, first, files, parts, counted, newest, oldest, edits, uploads, cut, vouched);
  }

  /** The same with another {@link #first}. */
  public Basis reflecting(long through) {
    return new Basis(
        at, offsets, through, files, parts, counted, kept, keptFrom, edits, uploads, cut, vouched);
  }

  /** The same with another {@link #vouched}. */
  public Basis vouching(List<Long> reverts) {
    return new Basis(
        at, offsets, first, files, parts, counted, kept, keptFrom, edits, uploads, cut, reverts);
  }

  /**
   * Whether it is from before {@code release-5-1}, and so perhaps from a release that kept no
   * revert out of builds.
   */
  public boolean isUnchecked() {
    return cut == null;
  }

  Basis withEdits(@Nullable Transfer other) {
    return new Basis(
        at, offsets, first, files, parts, counted, kept, keptFrom, other, uploads, cut, vouched);
  }

  /** Whether it is known to be a job's whole table. Neither a copy nor release 0.4.0 tells. */
  public boolean isWhole() {
    return parts > 0 && !isChangedOnly();
  }

  /** False also for one that release 0.4.0 took. */
  public boolean isChangedOnly() {
    return first == CHANGED_ONLY;
  }

  public boolean hasStamp(long otherAt, @Nullable Map<String, Long> otherOffsets) {
    Long hash = offsets == null ? null : offsets.get(HASH);
    if (hash != null && otherOffsets != null) {
      return at == otherAt && hash == hash(otherOffsets);
    }
    return at == otherAt && Objects.equals(offsets, otherOffsets);
  }

  /**
   * Without the offsets that later versions have reached. It still tells its stamp from others.
   *
   * @param later each source's highest offset in those
   */
  Basis folded(Map<String, Long> later) {
    if (offsets == null) {
      return this;
    }
    var rest = new TreeMap<>(offsets);
    rest.entrySet().removeIf(own -> own.getValue() <= later.getOrDefault(own.getKey(), -1L));
    rest.put(HASH, offsets.containsKey(HASH) ? offsets.get(HASH) : hash(offsets));
    return new Basis(
        at, rest, first, files, parts, counted, kept, keptFrom, edits, uploads, cut, vouched);
  }

  private static long hash(Map<String, Long> offsets) {
    var out = new Encoder();
    encode(offsets, out);
    return Shards.hash(out.array(), 0, out.length());
  }

  void write(FieldWriter out) {
    out.uint(1, at)
        .message(
            2,
            offsets,
            (all, to) -> to.map(1, new TreeMap<>(all), (offset, into) -> into.uint(2, offset)));
    out.uint(3, first).string(4, files).uint(5, parts).uint(6, kept);
    out.message(7, edits, Transfer::write).bool(8, counted).uint(9, keptFrom);
    out.values(10, uploads, (half, to) -> to.i64(half));
    out.message(11, cut, (name, to) -> to.string(1, name));
    out.values(12, vouched, (revert, to) -> to.varint(revert));
  }

  static Basis read(FieldReader in) {
    return new Basis(
        in.uint(1),
        in.optionalMessage(2, all -> all.map(1, each -> each.uint(2))),
        in.uint(3),
        in.string(4),
        in.upTo(5, Integer.MAX_VALUE),
        in.bool(8),
        in.uint(6),
        in.uint(9),
        in.optionalMessage(7, Transfer::read),
        in.values(10, Decoder::i64),
        in.optionalMessage(11, named -> named.string(1)),
        in.values(12, Decoder::varint));
  }

  private static void encode(Map<String, Long> offsets, Encoder out) {
    out.list(
        new TreeMap<>(offsets).entrySet(),
        (source, to) -> to.string(source.getKey()).i64(source.getValue()));
  }

  /** As releases up to 0.3.0 stored it. */
  static Basis decode(Decoder in) {
    long at = in.varint();
    long first = in.varint();
    String files = in.string();
    return new Basis(at, in.optional(Basis::offsets), first, files);
  }

  private static Map<String, Long> offsets(Decoder in) {
    var offsets = new TreeMap<String, Long>();
    in.list(entry -> Map.entry(entry.string(), entry.i64()))
        .forEach(source -> offsets.put(source.getKey(), source.getValue()));
    return offsets;
  }
}
