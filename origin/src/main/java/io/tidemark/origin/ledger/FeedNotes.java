package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Elections;
import io.tidemark.core.source.Unusable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a source's write may say besides its offsets. It is saved with the write or not at all.
 *
 * @param generation if given, the source must exist and have this {@link Timeline#generation}
 * @param mark the new {@link Timeline#mark}. Without one, a write that moves the source clears it
 * @param exclusive whether sources under another name, apart from its last {@code -PART}, must not
 *     share the identity
 * @param attempt a refused record is tried anew only under a higher one: see {@link RefusedRecords}
 * @param elections what the feed has learnt of its partition's
 * @param timestampNumbers the tags that the write sets to a timestamp's number
 */
public record FeedNotes(
    @Nullable Long generation,
    @Nullable String mark,
    boolean exclusive,
    FieldCounts passedOver,
    List<Unusable> unusable,
    long attempt,
    Elections elections,
    Set<String> timestampNumbers) {
  public static final FeedNotes NONE =
      new FeedNotes(null, null, false, FieldCounts.NONE, List.of());

  /** For a first attempt. */
  public FeedNotes(
      @Nullable Long generation,
      @Nullable String mark,
      boolean exclusive,
      FieldCounts passedOver,
      List<Unusable> unusable) {
    this(generation, mark, exclusive, passedOver, unusable, 0);
  }

  /** With no word of elections or timestamps. */
  public FeedNotes(
      @Nullable Long generation,
      @Nullable String mark,
      boolean exclusive,
      FieldCounts passedOver,
      List<Unusable> unusable,
      long attempt) {
    this(generation, mark, exclusive, passedOver, unusable, attempt, Elections.NONE, Set.of());
  }

  public FeedNotes withUnusable(List<Unusable> others) {
    return new FeedNotes(
        generation, mark, exclusive, passedOver, others, attempt, elections, timestampNumbers);
  }

  /** Without what only a saved write needs, so that a refused one stays small in Raft's log. */
  FeedNotes bare() {
    return new FeedNotes(generation, null, exclusive, FieldCounts.NONE, List.of(), attempt);
  }

  /** About how many bytes it adds to an entry. */
  int weight() {
    return 64 * passedOver.byName().size()
        + unusable.stream().mapToInt(Unusable::weight).sum()
        + timestampNumbers.stream().mapToInt(tag -> 4 + 3 * tag.length()).sum();
  }

  void write(FieldWriter out) {
    out.optionalUint(1, generation).optionalString(2, mark).bool(3, exclusive);
    out.message(4, passedOver, FieldCounts::write).messages(5, unusable, Unusable::write);
    out.uint(6, attempt).strings(8, new TreeSet<>(timestampNumbers));
    elections.write(out, 7);
  }

  static FeedNotes read(FieldReader in) {
    return new FeedNotes(
        in.optionalUint(1),
        in.optionalString(2),
        in.bool(3),
        in.message(4, FieldCounts::read),
        in.messages(5, Unusable::read),
        in.uint(6),
        Elections.read(in, 7),
        Set.copyOf(in.strings(8)));
  }

  /** As releases up to 0.3.0 stored it. */
  static FeedNotes decode(Decoder in) {
    return new FeedNotes(
        in.optional(Decoder::varint),
        in.optional(Decoder::string),
        in.bool(),
        FieldCounts.decode(in),
        in.list(Unusable::decode));
  }
}
