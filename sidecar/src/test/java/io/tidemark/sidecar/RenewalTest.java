package io.tidemark.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.net.tls.Pem;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.authority.Authority;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node makes of the credentials that it is given, at its start and later. */
class RenewalTest {
  private static final Duration YEAR = Duration.ofDays(365);

  @TempDir Path dir;
  private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  private Path issue(String name, Grant role) throws Exception {
    return Authority.openOrCreate(dir.resolve("ca"))
        .issueTied(dir.resolve("own"), name, Set.of(role), List.of(), YEAR);
  }

  private static KeyPair keys(int bits) throws Exception {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(bits);
    return generator.generateKeyPair();
  }

  /** Writes an authority with these keys, as other tools would. */
  private Path authority(KeyPair keys, Instant end) throws Exception {
    var name = new X500Name("CN=ours");
    var signer = new JcaContentSignerBuilder(Pem.signatureAlgorithm(keys.getPrivate()));
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.valueOf(end.getEpochSecond()),
                Date.from(now.minus(YEAR)),
                Date.from(end),
                name,
                keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
            .build(signer.build(keys.getPrivate()))
            .getEncoded();
    Path folder = Files.createDirectories(dir.resolve("ca"));
    Files.writeString(folder.resolve("ca.crt"), pem("CERTIFICATE", certificate));
    Files.writeString(folder.resolve("ca.key"), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    return folder;
  }

  private static String pem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
  }

  @Test
  void aRenewedAuthoritysCertificatesPassUnderItsEarlierEdition() throws Exception {
    KeyPair keys = keys(256);
    String earlier = Files.readString(authority(keys, now.plus(YEAR)).resolve("ca.crt"));
    authority(keys, now.plus(YEAR.multipliedBy(5)));
    Path own = issue("r1", Grant.RELAY);
    Files.writeString(own.resolve("ca.crt"), earlier);
    assertThat(Credentials.load(own).problem()).isNull();
  }

  @Test
  void aReplacedAuthorityReturnsOnlyBesideThePresentOne() throws Exception {
    Path own = issue("r1", Grant.RELAY);
    Path trusted = own.resolve("ca.crt");
    String old = Files.readString(trusted);
    Credentials node = Credentials.load(own);
    Authority.openOrCreate(dir.resolve("new"))
        .issueTied(own, "r1", Set.of(Grant.RELAY), List.of(), YEAR);
    String present = Files.readString(trusted);
    Files.writeString(trusted, old + present);
    assertThat(node.reread()).isEqualTo(1);
    Files.writeString(trusted, present);
    assertThat(node.reread()).isEqualTo(2);

    issue("r1", Grant.RELAY);
    assertThat(node.reread()).isEqualTo(2);
    Files.writeString(trusted, old + present);
    assertThat(node.reread()).isEqualTo(3);
  }

  @Test
  void aRenewalThatANodeWouldNotStartWithIsPassedOver() throws Exception {
    Credentials own = Credentials.load(issue("o2", Grant.ORIGIN));
    own.requireRole(Role.ORIGIN);
    own.requireName("o2");
    var first = own.certificate();

    issue("o1", Grant.ORIGIN);
    own.reread();
    assertThat(own.certificate()).isEqualTo(first);
    issue("o2", Grant.RELAY);
    own.reread();
    assertThat(own.certificate()).isEqualTo(first);

    issue("o2", Grant.ORIGIN);
    own.reread();
    assertThat(own.certificate()).isNotEqualTo(first);
  }

  @Test
  void aRenewalThatMayNotServeIsPassedOverByANodeAndGoodForACaller() throws Exception {
    KeyPair issuer = keys(256);
    authority(issuer, now.plus(YEAR));
    Path folder = issue("s", Grant.SUBSCRIBER);
    Credentials own = Credentials.load(folder);
    own.requireRole(Role.SUBSCRIBER);
    var first = own.certificate();

    byte[] renewed =
        new JcaX509v3CertificateBuilder(first)
            .replaceExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuer.getPrivate()))
            .getEncoded();
    Files.writeString(folder.resolve("tls.crt"), pem("CERTIFICATE", renewed));
    own.reread();

    assertThat(own.certificate()).isEqualTo(first);
    Credentials caller = Credentials.load(folder);
    assertThatThrownBy(() -> caller.requireRole(Role.SUBSCRIBER))
        .hasMessageContaining("serverAuth");
  }

  @Test
  void aRenewalThatIsPassedOverIsAProblemUntilItIsMended() throws Exception {
    Credentials own = Credentials.load(issue("s", Grant.SUBSCRIBER));
    var options = NodeOptions.loopback(dir.resolve("data"), "s", List.of("https://127.0.0.1:1"));
    try (var sidecar = SidecarNode.start(options.withCredentials(own))) {
      issue("other", Grant.SUBSCRIBER);
      await()
          .untilAsserted(() -> {
            own.reread();
            assertThat(sidecar.subscriber().status().health().reason())
                .contains("for the node other, but this one is named s");
          });
      issue("s", Grant.SUBSCRIBER);
      own.reread();
      assertThat(sidecar.subscriber().status().health().has(Problem.Kind.CREDENTIALS)).isFalse();
    }
  }

  @Test
  void credentialsEndWithTheirAuthorityUnlessThatIsRenewed() throws Exception {
    KeyPair keys = keys(256);
    Instant end = now.plus(Duration.ofDays(10));
    authority(keys, end);
    Path folder = issue("s", Grant.SUBSCRIBER);
    Credentials own = Credentials.load(folder);
    assertThat(own.validity().expiry()).isEqualTo(end);
    assertThat(own.validity().isExpiring(now.toEpochMilli())).isTrue();

    String renewed = Files.readString(authority(keys, now.plus(YEAR).plus(YEAR)).resolve("ca.crt"));
    Files.writeString(
        folder.resolve("ca.crt"), Files.readString(folder.resolve("ca.crt")) + renewed);
    own.reread();
    assertThat(own.validity().expiry()).isEqualTo(own.certificate().getNotAfter().toInstant());
  }

  @Test
  void anExpiredAuthorityIssuesNothing() throws Exception {
    authority(keys(256), now.minusSeconds(1));
    assertThatThrownBy(() -> issue("s", Grant.SUBSCRIBER)).hasMessageContaining("expired at");
  }

  @Test
  void aKeyThatTlsCannotUseIsRefusedButAnAuthorityMayHaveOne() throws Exception {
    Path ca = authority(keys(521), now.plus(YEAR));
    Credentials.load(issue("s", Grant.SUBSCRIBER));
    Files.copy(ca.resolve("ca.crt"), ca.resolve("tls.crt"));
    Files.copy(ca.resolve("ca.key"), ca.resolve("tls.key"));
    assertThatThrownBy(() -> Credentials.load(ca)).hasMessageContaining("the key is P-521");
  }
}
