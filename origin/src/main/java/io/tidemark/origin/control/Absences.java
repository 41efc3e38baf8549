package io.tidemark.origin.control;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;

/**
 * What every later leader must know of the hosts that a rollout has lost.
 *
 * @param ranOutAt the first step that passed although its lost hosts never came back; 0 if none
 * @param excused those that were absent when it was last paused, by name. Whoever resumes it knows
 *     of them, so they do not pause it again
 */
public record Absences(int ranOutAt, List<String> excused) {
  static final Absences NONE = new Absences(0, List.of());

  void write(FieldWriter out) {
    out.uint(1, ranOutAt).strings(2, excused);
  }

  static Absences read(FieldReader in) {
    return new Absences(in.upTo(1, Wave.LAST_STEP), in.strings(2));
  }

  /** As releases up to 0.3.0 stored it. */
  static Absences decode(Decoder in) {
    return new Absences(in.upTo(Wave.LAST_STEP), in.list(Decoder::string));
  }
}
