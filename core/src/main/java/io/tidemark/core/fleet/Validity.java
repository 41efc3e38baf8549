package io.tidemark.core.fleet;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.time.Duration;
import java.time.Instant;

/** When a certificate may be used, in seconds since 1970. */
public record Validity(long fromSeconds, long untilSeconds) {
  private static final long NOTICE_SECONDS = Duration.ofDays(14).toSeconds();

  public Instant expiry() {
    return Instant.ofEpochSecond(untilSeconds);
  }

  /**
   * Whether it is in its last 14 days, or the last fifth of its life if that is shorter: one that
   * is renewed every week would otherwise always be.
   */
  public boolean isExpiring(long wallMillis) {
    long notice = Math.min(NOTICE_SECONDS, (untilSeconds - fromSeconds) / 5);
    return wallMillis / 1000 >= untilSeconds - notice;
  }

  public void write(FieldWriter out) {
    out.uint(1, fromSeconds).uint(2, untilSeconds);
  }

  public static Validity read(FieldReader in) {
    var validity = new Validity(in.uint(1), in.uint(2));
    Decoder.require(
        validity.untilSeconds >= 0 && validity.untilSeconds <= Instant.MAX.getEpochSecond(),
        "a certificate that ends out of time");
    return validity;
  }
}
