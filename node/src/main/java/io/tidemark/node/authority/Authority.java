package io.tidemark.node.authority;

import io.netty.util.NetUtil;
import io.tidemark.net.tls.Access;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.net.tls.NodeNames;
import io.tidemark.net.tls.Pem;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A certificate authority in a folder. The first certificate in its file signs; all are trusted.
 */
public final class Authority {
  public static final String KEY_FILE = "ca.key";

  private static final Duration LIFETIME = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private final String trusted;
  private final X509Certificate certificate;
  private final PrivateKey key;

  /** Uses the authority that is in the folder. */
  public Authority(Path folder) throws IOException, GeneralSecurityException {
    this.trusted = Files.readString(folder.resolve(Credentials.AUTHORITY_FILE));
    this.certificate = Pem.certificates(trusted).getFirst();
    this.key = Pem.keyOf(certificate, Files.readString(folder.resolve(KEY_FILE)));
    if (certificate.getBasicConstraints() < 0) {
      throw new GeneralSecurityException("the certificate in " + folder + " is not an authority's");
    }
    if (expiry().isBefore(Instant.now())) {
      throw new GeneralSecurityException("it expired at " + expiry());
    }
  }

  /** After this, stock clients trust nothing that it has issued. */
  public Instant expiry() {
    return certificate.getNotAfter().toInstant();
  }

  /** Makes an authority in the folder, unless any part of one is there. */
  public static Authority openOrCreate(Path folder) throws IOException, GeneralSecurityException {
    if (!Files.exists(folder.resolve(KEY_FILE))
        && !Files.exists(folder.resolve(Credentials.AUTHORITY_FILE))) {
      KeyPair keys = newKeys();
      X500Name name = name("Tidemark authority " + UUID.randomUUID());
      var builder =
          begin(name, name, keys, LIFETIME)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      save(folder, KEY_FILE, pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
      save(folder, Credentials.AUTHORITY_FILE, sign(builder, keys.getPrivate()));
    }
    return new Authority(folder);
  }

  /**
   * Writes a new key and certificate into the folder, in place of any that are there.
   *
   * @param hosts names and addresses for clients that check them, such as curl. Nodes do not
   */
  public Path issue(
      Path folder, String name, Set<Grant> grants, List<String> hosts, Duration validFor)
      throws IOException, GeneralSecurityException {
    return issue(folder, name, Access.of(grants), /* tied= */ false, hosts, validFor);
  }

  /** As {@link #issue}, but among nodes the certificate is good for this name alone. */
  public Path issueTied(
      Path folder, String name, Set<Grant> grants, List<String> hosts, Duration validFor)
      throws IOException, GeneralSecurityException {
    return issue(folder, name, Access.of(grants), /* tied= */ true, hosts, validFor);
  }

  /** Either of those, with roles that may be limited to tables. */
  public Path issue(
      Path folder, String name, Access access, boolean tied, List<String> hosts, Duration validFor)
      throws IOException, GeneralSecurityException {
    var names = new ArrayList<GeneralName>();
    Stream.concat(access.uris(), tied ? Stream.of(NodeNames.uri(name)) : Stream.empty())
        .forEach(uri -> names.add(new GeneralName(GeneralName.uniformResourceIdentifier, uri)));
    for (String host : hosts) {
      boolean address = NetUtil.createByteArrayFromIpAddressString(host) != null;
      names.add(new GeneralName(address ? GeneralName.iPAddress : GeneralName.dNSName, host));
    }
    KeyPair keys = newKeys();
    KeyPurposeId[] uses = {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    var issuer = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    var builder =
        begin(issuer, name(name), keys, validFor)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                // Without the serial number, which changes when the authority is renewed.
                new AuthorityKeyIdentifier(
                    new JcaX509ExtensionUtils()
                        .createAuthorityKeyIdentifier(certificate)
                        .getKeyIdentifierOctets()))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(names.toArray(GeneralName[]::new)));
    save(folder, Credentials.AUTHORITY_FILE, trusted);
    save(folder, Credentials.KEY_FILE, pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    save(folder, Credentials.CERTIFICATE_FILE, sign(builder, key));
    return folder;
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static X500Name name(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, new DERUTF8String(commonName)).build();
  }

  private static X509v3CertificateBuilder begin(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validFor)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(validFor)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static String sign(X509v3CertificateBuilder builder, PrivateKey key)
      throws IOException, GeneralSecurityException {
    try {
      var signer = new JcaContentSignerBuilder(Pem.signatureAlgorithm(key)).build(key);
      return pem("CERTIFICATE", builder.build(signer).getEncoded());
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static String pem(String label, byte[] content) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
  }

  /** In one step, and readable by its owner alone from the first moment. */
  private static void save(Path folder, String file, String text) throws IOException {
    Files.createDirectories(folder);
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Path draft = Files.writeString(Files.createTempFile(folder, file, ".new", ownerOnly), text);
    Files.move(draft, folder.resolve(file), StandardCopyOption.ATOMIC_MOVE);
  }
}
