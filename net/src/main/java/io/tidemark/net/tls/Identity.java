package io.tidemark.net.tls;

import io.tidemark.core.fleet.Validity;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * One reading of a folder of credentials, checked to be whole.
 *
 * @param validity of whichever ends first: a certificate of the chain, or an authority above it
 * @param mayServe whether stock clients take its certificate for a server's
 */
record Identity(
    List<X509Certificate> chain,
    PrivateKey key,
    Access access,
    NodeNames names,
    X509TrustManager authorities,
    Validity validity,
    boolean mayServe) {
  private static final String SERVER_AUTH = "1.3.6.1.5.5.7.3.1";
  private static final Comparator<X509Certificate> BY_END =
      Comparator.comparing(each -> each.getNotAfter().toInstant());

  static Identity parse(String authorityPem, String certificatePem, String keyPem)
      throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    List<X509Certificate> trusted = Pem.certificates(authorityPem);
    for (X509Certificate authority : trusted) {
      store.setCertificateEntry("ca" + store.size(), authority);
    }
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    List<X509Certificate> chain = Pem.certificates(certificatePem);
    X509Certificate own = chain.getFirst();
    requireUsableInTls(own.getPublicKey());
    var identity =
        new Identity(
            chain,
            Pem.keyOf(own, keyPem),
            Access.in(own),
            NodeNames.in(own),
            (X509TrustManager) factory.getTrustManagers()[0],
            firstToEnd(chain, trusted),
            own.getExtendedKeyUsage() == null || own.getExtendedKeyUsage().contains(SERVER_AUTH));
    identity.verify(chain.toArray(X509Certificate[]::new));
    return identity;
  }

  /** The JDK reads more kinds of key than BoringSSL will shake hands with. */
  private static void requireUsableInTls(PublicKey key) throws GeneralSecurityException {
    String kind =
        key instanceof ECPublicKey curved
            ? "P-" + curved.getParams().getCurve().getField().getFieldSize()
            : key.getAlgorithm();
    if (!Set.of("P-256", "P-384", "RSA").contains(kind)) {
      throw new GeneralSecurityException(
          "the key is " + kind + ", and TLS here needs P-256, P-384 or RSA");
    }
  }

  /** The JDK trusts an authority past its end, but stock clients do not. */
  static Validity firstToEnd(List<X509Certificate> chain, List<X509Certificate> trusted) {
    var path = new ArrayList<>(chain);
    while (true) {
      // An authority that was renewed with its key may be listed twice.
      Optional<X509Certificate> issuer =
          trusted.stream().filter(each -> signed(each, path.getLast())).max(BY_END);
      if (issuer.isEmpty() || path.contains(issuer.get())) {
        break;
      }
      path.add(issuer.get());
    }
    X509Certificate first = Collections.min(path, BY_END);
    return new Validity(
        Math.max(0, first.getNotBefore().toInstant().getEpochSecond()),
        first.getNotAfter().toInstant().getEpochSecond());
  }

  private static boolean signed(X509Certificate issuer, X509Certificate subject) {
    if (!issuer.getSubjectX500Principal().equals(subject.getIssuerX500Principal())) {
      return false;
    }
    try {
      subject.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Every party calls others, so every certificate is held to the rules for a client's. */
  Set<Grant> verify(X509Certificate[] other) throws CertificateException {
    other[0].checkValidity();
    authorities.checkClientTrusted(other, "UNKNOWN");
    return Grant.in(other[0]);
  }
}
