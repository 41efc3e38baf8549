package io.tidemark.net.tls;

import io.tidemark.core.TableName;
import io.tidemark.core.fleet.Validity;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The other end of an open TLS connection. Connections last for months, so it loses its roles when
 * its certificate expires or its authority is no longer trusted. Safe on any thread.
 */
public final class Peer {
  private final Credentials credentials;
  private final X509Certificate[] chain;
  private @Nullable Identity judgedBy;
  private Set<Grant> grants = Set.of();
  private Access access = Access.NONE;
  private NodeNames names = NodeNames.ANY;
  private long judgedUntilMillis;
  private @Nullable String ownName;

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
  public synchronized Set<Grant> grants() {
    Identity current = credentials.current();
    long now = System.currentTimeMillis();
    if (chain.length > 0 && (current != judgedBy || now > judgedUntilMillis)) {
      judgedBy = current;
      judgedUntilMillis = nextEndMillis(now);
      try {
        grants = current.verify(chain);
        access = Access.in(chain[0]);
        names = NodeNames.in(chain[0]);
      } catch (CertificateException e) {
        grants = Set.of();
      }
    }
    return grants;
  }

  /** When the next certificate of its chain ends, which may be an intermediate. */
  private long nextEndMillis(long now) {
    return Arrays.stream(chain)
        .mapToLong(each -> each.getNotAfter().toInstant().toEpochMilli())
        .filter(end -> end >= now)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The common name in its certificate, which it must have. */
  public String name() {
    return chain[0]
        .getSubjectX500Principal()
        .getName()
        .replaceFirst("(?s).*?\\bCN=([^,]*).*", "$1");
  }

  /**
   * The {@link #name} if that stands for one holder. It is empty for a certificate that is named
   * after a role, and for a node's that is tied to no name.
   */
  public synchronized String ownName() {
    if (ownName == null) {
      String name = name();
      boolean shared =
          Arrays.stream(Grant.values()).anyMatch(role -> role.word().equals(name))
              || (holdsAny(Grant.NODES) && names.names().isEmpty());
      ownName = shared ? "" : name;
    }
    return ownName;
  }

  /** That of the first to end among the certificates that it has shown. */
  public Validity validity() {
    return Identity.firstToEnd(List.of(chain), List.of());
  }

  /** Whether its certificate counts, and is tied to this node's name or to none. */
  public synchronized boolean mayBeNamed(String name) {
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
    long now = System.currentTimeMillis();
    long expiry = nextEndMillis(now);
    return expiry - (long) (random.nextDouble(0.1) * (expiry - now));
  }

  /** Whether it holds one of these roles for this table. */
  public synchronized boolean mayUse(TableName table, Set<Grant> roles) {
    return holdsAny(roles) && access.covers(table, roles);
  }

  /** Whether it holds one of these roles with no limit to tables. */
  public synchronized boolean holdsEverywhere(Set<Grant> roles) {
    return holdsAny(roles) && !Collections.disjoint(access.everywhere(), roles);
  }

  public boolean holdsAny(Set<Grant> roles) {
    return !Collections.disjoint(grants(), roles);
  }
}
