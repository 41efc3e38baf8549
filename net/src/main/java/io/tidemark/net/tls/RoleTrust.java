package io.tidemark.net.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Trusts a certificate of the current authorities that holds one of the wanted roles. */
final class RoleTrust extends X509ExtendedTrustManager {
  private final Credentials credentials;
  private final Set<Grant> wanted;

  RoleTrust(Credentials credentials, Set<Grant> wanted) {
    this.credentials = credentials;
    this.wanted = wanted;
  }

  private void check(X509Certificate[] chain) throws CertificateException {
    Set<Grant> grants = credentials.current().verify(chain);
    if (Collections.disjoint(grants, wanted)) {
      throw new CertificateException(
          "the peer has the role %s, not %s"
              .formatted(Grant.words(grants, "and"), Grant.words(wanted, "or")));
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return credentials.current().authorities().getAcceptedIssuers();
  }
}
