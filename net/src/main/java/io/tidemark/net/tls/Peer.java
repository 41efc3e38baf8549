package io.tidemark.net.tls;

import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collections;
import java.util.Set;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The other end of an open TLS connection. Connections last for months, so it loses its roles when
 * its certificate expires or its authority is no longer trusted. For one thread at a time.
 */
public final class Peer {
  private final Credentials credentials;
  private final X509Certificate[] chain;
  private @Nullable Identity judgedBy;
  private Set<Grant> grants = Set.of();
  private NodeNames names = NodeNames.ANY;
  private long expiresAtMillis;

  /** The peer of a session whose handshake is done. One with no certificate has no roles. */
  public Peer(Credentials credentials, SSLSession session) {
    this.credentials = credentials;
    Certificate[] presented;
    try {
      presented = session.getPeerCertificates();
    } catch (SSLPeerUnverifiedException e) {
      presented = new Certificate[0];
    }
    this.chain = Arrays.copyOf(presented, presented.length, X509Certificate[].class);
  }

  /** Its roles as of now. */
  @SuppressWarnings("ReferenceEquality") // Each reload makes a new object.
  public Set<Grant> grants() {
    Identity current = credentials.current();
    if (current != judgedBy && chain.length > 0) {
      judgedBy = current;
      expiresAtMillis = chain[0].getNotAfter().toInstant().toEpochMilli();
      try {
        grants = current.verify(chain);
        names = NodeNames.in(chain[0]);
      } catch (CertificateException e) {
        grants = Set.of();
      }
    }
    return System.currentTimeMillis() > expiresAtMillis ? Set.of() : grants;
  }

  /** Whether its certificate counts, and is tied to this node's name or to none. */
  public boolean mayBeNamed(String name) {
    return !grants().isEmpty() && names.admit(name);
  }

  /** Whether it passed the handshake with a certificate that no longer counts. */
  public boolean lapsed() {
    return chain.length > 0 && grants().isEmpty();
  }

  /**
   * When to give up a link that opens now: at random in the last tenth of the certificate's time. A
   * whole role may share it, and their links must not all end together.
   */
  public long retireAtMillis(RandomGenerator random) {
    long expiry = chain[0].getNotAfter().toInstant().toEpochMilli();
    return expiry - (long) (random.nextDouble(0.1) * (expiry - System.currentTimeMillis()));
  }

  public boolean holdsAny(Set<Grant> roles) {
    return !Collections.disjoint(grants(), roles);
  }
}
