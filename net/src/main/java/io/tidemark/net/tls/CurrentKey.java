package io.tidemark.net.tls;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/**
 * Presents the current certificate. TLS asks for a chain and its key in separate calls, so each
 * reading of the files has an alias of its own, and a reload between the calls cannot mix two.
 */
final class CurrentKey extends X509ExtendedKeyManager {
  private final Credentials credentials;
  private final Map<String, Identity> byAlias = new ConcurrentHashMap<>();

  CurrentKey(Credentials credentials) {
    this.credentials = credentials;
  }

  private String alias() {
    Identity identity = credentials.current();
    String alias =
        identity.chain().getFirst().getSerialNumber() + "/" + identity.chain().hashCode();
    byAlias.putIfAbsent(alias, identity);
    return alias;
  }

  private Identity named(String alias) {
    return Objects.requireNonNull(byAlias.get(alias));
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return named(alias).chain().toArray(X509Certificate[]::new);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return named(alias).key();
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {alias()};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {alias()};
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return alias();
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return alias();
  }

  @Override
  public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return alias();
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    return alias();
  }
}
