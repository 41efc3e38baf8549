package io.tidemark.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a later stamp or replay must know of a source's earlier offsets, in whichever log it comes.
 *
 * @param generation how often the source was rewound
 * @param reused the offsets that have named two records
 * @param floor the highest offset that the log passed unread; -1 if there is none
 * @param startedBy the version since which tables hold the records up to the floor, if a publish
 *     started the source there; otherwise 0
 * @param built the highest offset that a build was stamped with; -1 if there is none
 * @param replayed spans the replayed records that no build has passed yet
 */
public record SourcePast(
    long generation,
    List<Span> reused,
    long floor,
    long startedBy,
    long built,
    @Nullable Span replayed) {
  /** As {@code startedBy}: a rollback or restore has brought back a table without those records. */
  public static final long LACKING = Long.MAX_VALUE;

  public static final SourcePast NONE = new SourcePast(0, List.of(), -1, 0, -1, null);

  public SourcePast {
    reused = List.copyOf(reused);
  }

  SourcePast lacking() {
    return new SourcePast(generation, reused, floor, LACKING, built, replayed);
  }

  void encode(Encoder out) {
    out.varint(generation).list(reused, Span::encode).varint(floor + 1).varint(startedBy);
    out.varint(built + 1).optional(replayed, Span::encode);
  }

  static SourcePast decode(Decoder in) {
    return new SourcePast(
        in.varint(),
        in.list(Span::decode),
        in.varint() - 1,
        in.varint(),
        in.varint() - 1,
        in.optional(Span::decode));
  }
}
