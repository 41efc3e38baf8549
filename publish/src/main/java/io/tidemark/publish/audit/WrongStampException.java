package io.tidemark.publish.audit;

import io.tidemark.api.publish.Guess;
import io.tidemark.publish.log.Stamp;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** The seam audit found the build to stand elsewhere than its stamp says. */
public final class WrongStampException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient Map<String, Long> fits;
  private final boolean behind;

  public WrongStampException(AuditVerdict verdict, Guess wayOn) {
    super(
        "the seam audit failed: "
            + verdict.refusal()
            + ". Correct the stamp, or if it is right, add "
            + wayOn.flag());
    fits = verdict.fits();
    behind = verdict.guess() == Guess.OLDER;
  }

  /** Whether it only presumes so, because a later version's stamp is further on. */
  public boolean isBehind() {
    return behind;
  }

  /** The stamp that fits, as fields of an error. */
  public Map<String, Object> fields() {
    var fields = new LinkedHashMap<String, Object>();
    var offsets = new TreeMap<>(fits);
    Long position = offsets.remove(Stamp.POSITIONS);
    if (position != null) {
      fields.put("position", position);
    }
    if (!offsets.isEmpty()) {
      fields.put("offsets", offsets);
    }
    return fields;
  }
}
