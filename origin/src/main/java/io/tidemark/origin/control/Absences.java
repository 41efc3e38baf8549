package io.tidemark.origin.control;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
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

  void encode(Encoder out) {
    out.varint(ranOutAt).list(excused, (name, to) -> to.string(name));
  }

  static Absences decode(Decoder in) {
    return new Absences(in.upTo(Wave.LAST_STEP), in.list(Decoder::string));
  }
}
