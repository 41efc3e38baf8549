package io.tidemark.core.source;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a later stamp or replay must know of a source's earlier offsets, in whichever log it comes.
 *
 * @param generation how often the source was rewound
 * @param reused the offsets that have named two records
 * @param floor the highest offset that the log passed unread; -1 if there is none
 * @param holders the versions with the records up to the floor, if a publish started the source
 *     there
 * @param built the highest offset that a build was stamped with; -1 if there is none
 * @param replayed spans the replayed records that no build has passed yet
 * @param elections those of its partition that may have lost records
 */
public record SourcePast(
    long generation,
    List<Span> reused,
    long floor,
    Holders holders,
    long built,
    @Nullable Span replayed,
    Elections elections) {
  /**
   * As {@link #startedBy}: a rollback or restore has brought back a table without those records.
   */
  public static final long LACKING = Long.MAX_VALUE;

  public static final SourcePast NONE = new SourcePast(0, List.of(), -1, Holders.ALL, -1, null);

  public SourcePast {
    reused = List.copyOf(reused);
    // The JSON of an earlier release, as in its backups, lacks the field.
    elections = Objects.requireNonNullElse(elections, Elections.NONE);
  }

  /** With no election. */
  public SourcePast(
      long generation,
      List<Span> reused,
      long floor,
      Holders holders,
      long built,
      @Nullable Span replayed) {
    this(generation, reused, floor, holders, built, replayed, Elections.NONE);
  }

  /** See {@link Holders#since}. */
  public long startedBy() {
    return holders.since();
  }

  public SourcePast inGeneration(long other) {
    return new SourcePast(other, reused, floor, holders, built, replayed, elections);
  }

  SourcePast heldBy(Holders next) {
    return new SourcePast(generation, reused, floor, next, built, replayed, elections);
  }

  public void write(FieldWriter out) {
    out.uint(1, generation).messages(2, reused, Span::write).uint(3, floor, -1);
    out.message(4, holders, Holders::write).uint(5, built, -1).message(6, replayed, Span::write);
    elections.write(out, 7);
  }

  public static SourcePast read(FieldReader in) {
    return new SourcePast(
        in.uint(1),
        in.messages(2, Span::read),
        in.uint(3, -1),
        in.message(4, Holders::read),
        in.uint(5, -1),
        in.optionalMessage(6, Span::read),
        Elections.read(in, 7));
  }

  /** As releases up to 0.3.0 stored it. */
  public void encode(Encoder out) {
    holders.encode(out.varint(generation).list(reused, Span::encode).varint(floor + 1));
    out.varint(built + 1).optional(replayed, Span::encode);
  }

  public static SourcePast decode(Decoder in) {
    return new SourcePast(
        in.varint(),
        in.list(Span::decode),
        in.varint() - 1,
        Holders.decode(in),
        in.varint() - 1,
        in.optional(Span::decode));
  }
}
