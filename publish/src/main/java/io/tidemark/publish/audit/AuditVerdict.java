package io.tidemark.publish.audit;

import io.tidemark.api.publish.Guess;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the seam audit found.
 *
 * @param confirmed whether the build stands exactly at the stamp
 * @param refusal the mistake in words, if the stamp is refused
 * @param guess whose word passes that refusal
 * @param fits for each axis on which the stamp is wrong, the place at which the build stands, if
 *     known
 */
public record AuditVerdict(
    boolean confirmed, @Nullable String refusal, Guess guess, Map<String, Long> fits) {
  static AuditVerdict passed(boolean confirmed) {
    return new AuditVerdict(confirmed, null, Guess.SEAM, Map.of());
  }

  static AuditVerdict lostTo(Rival rival) {
    return new AuditVerdict(false, rival.cause(), rival.guess(), rival.fits());
  }

  static AuditVerdict fitting(Map<String, Long> fits, Stamp stamp) {
    return new AuditVerdict(false, explain(fits, stamp), Guess.SEAM, fits);
  }

  public boolean wrong() {
    return refusal != null;
  }

  static String harm(boolean late) {
    return late ? "late and would lose changes" : "early and would apply changes twice";
  }

  /** Says what is wrong with the stamp, and what would fit. */
  static String explain(Map<String, Long> fits, Stamp stamp) {
    var parts = new ArrayList<String>();
    new TreeMap<>(fits)
        .forEach((axis, fit) -> {
          boolean late = fit < stamp.end(axis);
          String unit = axis.equals(Stamp.POSITIONS) ? "position" : "offset";
          parts.add(
              "the build fits %s %d%s, so the stamp %d is too %s"
                  .formatted(
                      unit,
                      fit,
                      axis.equals(Stamp.POSITIONS) ? "" : " of the source " + Seam.quote(axis),
                      stamp.end(axis),
                      harm(late)));
        });
    return String.join("; ", parts);
  }
}
