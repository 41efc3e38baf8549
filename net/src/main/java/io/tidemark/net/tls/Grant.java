package io.tidemark.net.tls;

import io.tidemark.core.Role;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** A role that a certificate gives, as a URI among its subject alternative names. */
public enum Grant {
  ORIGIN,
  RELAY,
  SUBSCRIBER,
  TABLE_SERVER,
  MONITOR,
  READ,
  WRITE,
  PUBLISH,
  ADMIN;

  /** The roles that hold the table. */
  public static final Set<Grant> NODES = Set.of(ORIGIN, RELAY, SUBSCRIBER, TABLE_SERVER);

  /** The roles that others may follow. */
  public static final Set<Grant> PARENTS = Set.of(ORIGIN, RELAY);

  public static Grant of(Role role) {
    return valueOf(role.name());
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public String uri() {
    return "urn:tidemark:role:" + word();
  }

  /**
   * The roles that a certificate claims for any table. Whether to believe it is not judged here.
   */
  public static Set<Grant> in(X509Certificate certificate) throws CertificateParsingException {
    return Access.in(certificate).roles();
  }

  /** The roles in words, such as "origin or relay". */
  public static String words(Set<Grant> grants, String joint) {
    List<String> words = grants.stream().sorted().map(Grant::word).toList();
    return words.isEmpty() ? "none" : String.join(" " + joint + " ", words);
  }
}
