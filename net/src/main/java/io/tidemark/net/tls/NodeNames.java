package io.tidemark.net.tls;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * The node names that a certificate is tied to, each a URI among its subject alternative names. One
 * that lists none may be shared, and admits any name.
 */
public record NodeNames(List<String> names) {
  static final NodeNames ANY = new NodeNames(List.of());

  private static final String PREFIX = "urn:tidemark:node:";

  public static String uri(String name) {
    return PREFIX + name;
  }

  /** The names that a certificate claims. Whether to believe it is not judged here. */
  public static NodeNames in(X509Certificate certificate) throws CertificateParsingException {
    return new NodeNames(
        Pem.uris(certificate).stream()
            .filter(uri -> uri.startsWith(PREFIX))
            .map(uri -> uri.substring(PREFIX.length()))
            .toList());
  }

  boolean admit(String name) {
    return names.isEmpty() || names.contains(name);
  }
}
