package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Elections;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * What a source's offset leaves unsaid, in a feed that can lose its tail and use offsets again.
 *
 * @param mark the feed's own note on the record at the offset, by which it can tell that one from
 *     another that took its place
 * @param generation how often the source was rewound. A write names it, or else one that was
 *     delayed could fit the same offset a second time
 * @param reused the offsets that have named two records
 * @param elections those that may have lost records which this source never saw
 */
public record Timeline(String mark, long generation, List<Span> reused, Elections elections) {
  public static final Timeline FIRST = new Timeline("", 0, List.of(), Elections.NONE);
  private static final int RANGES = 16;

  Timeline marked(String next) {
    return new Timeline(next, generation, reused, elections);
  }

  Timeline with(Elections more) {
    return new Timeline(mark, generation, reused, elections.plus(more));
  }

  Timeline rewound(Span lost) {
    return with(lost, generation + 1);
  }

  /** With the rewinds that a followed cluster has had. */
  Timeline with(SourcePast there) {
    var next = new Timeline(mark, Math.max(generation, there.generation()), reused, elections);
    for (Span lost : there.reused()) {
      if (next.reused.stream().noneMatch(known -> known.joined(lost).equals(known))) {
        next = next.with(lost, next.generation);
      }
    }
    return next;
  }

  /** Past the limit the two oldest ranges become one, which errs on the side of doubt. */
  private Timeline with(Span lost, long nextGeneration) {
    var next = new ArrayList<>(reused);
    next.add(lost);
    if (next.size() > RANGES) {
      next.addFirst(next.removeFirst().joined(next.removeFirst()));
    }
    return new Timeline(mark, nextGeneration, List.copyOf(next), elections);
  }

  void write(FieldWriter out) {
    out.string(1, mark).uint(2, generation).messages(3, reused, Span::write);
    elections.write(out, 4);
  }

  static Timeline read(FieldReader in) {
    return new Timeline(
        in.string(1), in.uint(2), in.messages(3, Span::read), Elections.read(in, 4));
  }

  /** As releases up to 0.3.0 stored it. */
  static Timeline decode(Decoder in) {
    return new Timeline(in.string(), in.varint(), in.list(Span::decode), Elections.NONE);
  }
}
