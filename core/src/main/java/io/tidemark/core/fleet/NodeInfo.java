package io.tidemark.core.fleet;

import io.tidemark.core.Features;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node runs with, and an operator must renew from time to time.
 *
 * @param certificate null without TLS
 * @param features the names of those that its build has
 */
public record NodeInfo(String release, @Nullable Validity certificate, List<String> features) {
  /** This build's. Not from the manifest, which in a host's one big jar would be the host's. */
  public static final String RELEASE = "0.5.1";

  private static final int RELEASE_CHARS = 40;

  public NodeInfo {
    features = List.copyOf(features);
  }

  /** Of a build with no feature. */
  public NodeInfo(String release, @Nullable Validity certificate) {
    this(release, certificate, List.of());
  }

  /** Of a node that runs this build. */
  public static NodeInfo own(@Nullable Validity certificate) {
    return new NodeInfo(RELEASE, certificate, Features.supported());
  }

  public @Nullable Instant certificateExpiry() {
    return certificate == null ? null : certificate.expiry();
  }

  public void write(FieldWriter out) {
    out.string(1, release)
        .message(2, certificate, Validity::write)
        .strings(Features.FIELD, features);
  }

  public static NodeInfo read(FieldReader in) {
    String release = in.string(1);
    Decoder.require(release.length() <= RELEASE_CHARS, "a release with too long a name");
    return new NodeInfo(release, in.optionalMessage(2, Validity::read), Features.read(in));
  }
}
