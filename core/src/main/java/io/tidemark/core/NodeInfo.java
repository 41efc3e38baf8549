package io.tidemark.core;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a node runs with, and an operator must renew from time to time.
 *
 * @param certificate null without TLS
 */
public record NodeInfo(String release, @Nullable Validity certificate) {
  /** This build's. Not from the manifest, which in a host's one big jar would be the host's. */
  public static final String RELEASE = "0.3.0";

  private static final int RELEASE_CHARS = 40;

  /** Of a node that runs this build. */
  public static NodeInfo own(@Nullable Validity certificate) {
    return new NodeInfo(RELEASE, certificate);
  }

  public @Nullable Instant certificateExpiry() {
    return certificate == null ? null : certificate.expiry();
  }

  public void encode(Encoder out) {
    out.string(release).optional(certificate, Validity::encode);
  }

  public static NodeInfo decode(Decoder in) {
    String release = in.string();
    Decoder.require(release.length() <= RELEASE_CHARS, "a release with too long a name");
    return new NodeInfo(release, in.optional(Validity::decode));
  }
}
