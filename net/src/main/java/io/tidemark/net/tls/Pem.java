package io.tidemark.net.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Reads certificates and keys from the text of PEM files. */
public final class Pem {
  private static final Pattern KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

  private Pem() {}

  /** One certificate or more, in their order. */
  public static List<X509Certificate> certificates(String text) throws GeneralSecurityException {
    var found =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(text.getBytes(UTF_8)));
    if (found.isEmpty()) {
      throw new GeneralSecurityException("a certificate file is empty");
    }
    return found.stream().map(X509Certificate.class::cast).toList();
  }

  /** The EC or RSA key of this certificate, refused if it belongs to another. */
  public static PrivateKey keyOf(X509Certificate certificate, String text)
      throws GeneralSecurityException {
    var block = KEY.matcher(text);
    if (!block.find()) {
      throw new GeneralSecurityException(
          "the key is not plain PKCS #8: convert it with `openssl pkcs8 -topk8 -nocrypt`");
    }
    PrivateKey key =
        KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
            .generatePrivate(
                new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
    var proof = Signature.getInstance(signatureAlgorithm(key));
    proof.initSign(key);
    byte[] signed = proof.sign();
    proof.initVerify(certificate.getPublicKey());
    if (!proof.verify(signed)) {
      throw new GeneralSecurityException("the key does not belong to the certificate");
    }
    return key;
  }

  public static String signatureAlgorithm(PrivateKey key) {
    return key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA";
  }

  /** The URIs among a certificate's subject alternative names. */
  static List<String> uris(X509Certificate certificate) throws CertificateParsingException {
    var names = certificate.getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .filter(name -> name.getFirst().equals(6)) // 6 marks a URI.
            .map(name -> (String) name.get(1))
            .toList();
  }
}
