package io.tidemark.server.origin.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Limits;

/**
 * What was asked for with a version.
 *
 * @param id under which a retry finds the version; empty if there is none
 * @param rollbackOf the version whose content it restores; 0 for a build
 * @param hold whether the rollout pauses after the canaries
 * @param oneWave whether the whole fleet switches at once, without canaries
 */
public record Terms(String id, long rollbackOf, boolean hold, boolean oneWave) {
  private static final int ID_BYTES = 200;

  /** Refuses an id from a caller that is too long. */
  public static void checkId(String id) {
    Limits.check("an id", id.getBytes(UTF_8).length, ID_BYTES);
  }

  void encode(Encoder out) {
    out.string(id).varint(rollbackOf).bool(hold).bool(oneWave);
  }

  static Terms decode(Decoder in) {
    return new Terms(in.string(), in.varint(), in.bool(), in.bool());
  }
}
