package io.tidemark.net.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSL;
import io.netty.util.concurrent.ImmediateExecutor;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.fleet.Validity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder with the trusted authorities, a certificate and its key. The files are read again when
 * they are needed and a second has passed, so replacing them takes no restart. A set that is
 * incomplete, or that the node would not start with, is passed over, and the last good one stays in
 * use. Safe on any thread.
 */
public final class Credentials {
  public static final String AUTHORITY_FILE = "ca.crt";
  public static final String CERTIFICATE_FILE = "tls.crt";
  public static final String KEY_FILE = "tls.key";

  private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
  private static final long REREAD_NANOS = 1_000_000_000L;

  /** Reports ask all the time, and nothing waits on their answer. */
  private static final long IDLE_REREAD_NANOS = 3 * REREAD_NANOS;

  /** The files are replaced one by one, so a set that is wrong for less than this is no problem. */
  private static final long COPY_NANOS = 2 * REREAD_NANOS;

  private final Path folder;
  private final Set<Role> requiredRoles = EnumSet.noneOf(Role.class);
  private final Set<String> requiredNames = new HashSet<>();
  private final Set<X509Certificate> replacedAuthorities = new HashSet<>();
  private final Set<Map.Entry<Role, TableName>> requiredTables = new HashSet<>();
  private final Map<Object, SslContext> contexts = new ConcurrentHashMap<>();
  private final AtomicLong readAtNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong edition = new AtomicLong();
  private volatile Identity identity;
  private volatile List<String> loaded;
  private volatile @Nullable String problem;
  private volatile Supplier<@Nullable String> clientsProblem = () -> null;
  private String lastFault = "";
  private long faultyFromNanos;

  private Credentials(Path folder) throws IOException, GeneralSecurityException {
    this.folder = folder;
    this.loaded = read(folder);
    this.identity = parse(loaded);
  }

  public static Credentials load(Path folder) throws IOException {
    try {
      return new Credentials(folder);
    } catch (NoSuchFileException e) {
      throw new IOException(
          e.getFile() + " is missing: make credentials with `tidemark credentials`", e);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("the credentials in " + folder + " are unusable: " + e.getMessage(), e);
    }
  }

  /** Does ahead of time what would slow the first connection. */
  public static void loadLibrary() {
    OpenSsl.ensureAvailability();
  }

  /** Has the JDK compute its table for P-256, which would slow the first {@link #load}. */
  public static void loadCurve() {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public X509Certificate certificate() {
    return current().chain().getFirst();
  }

  public Validity validity() {
    return current().validity();
  }

  /** The same without waiting for a disk: the reader reads the files, for a later call to see. */
  public Validity validity(Executor reader) {
    if (takeTurn(IDLE_REREAD_NANOS)) {
      reader.execute(this::reload);
    }
    return identity.validity();
  }

  /**
   * Why the files in the folder are not the ones in use, or else what is wrong with a client's;
   * null if all is well. It never blocks.
   */
  public @Nullable String problem() {
    String own = problem;
    return own != null ? own : clientsProblem.get();
  }

  /** Has {@link #problem} cover the node's clients. */
  public void watchClients(Supplier<@Nullable String> problem) {
    clientsProblem = problem;
  }

  /** Whether its own certificate gives one of these roles for the table. */
  public boolean mayUse(TableName table, Set<Grant> roles) {
    return current().access().covers(table, roles);
  }

  /** Whether each of its roles is for some tables only, so that nodes hide the rest from it. */
  public boolean isLimitedToTables() {
    return current().access().everywhere().isEmpty();
  }

  /** Refuses, now and at each reload, what would get this node nothing of a table. */
  public synchronized void requireTable(Role role, TableName table) throws IOException {
    checkTable(current(), role, table);
    requiredTables.add(Map.entry(role, table));
  }

  private void checkTable(Identity offered, Role role, TableName table) throws IOException {
    if (!offered.access().covers(table, Set.of(Grant.of(role)))) {
      throw new IOException(
          "the credentials in %s do not make this node a %s of the table %s"
              .formatted(folder, role.word(), table));
    }
  }

  /** Refuses, now and at each reload, what others would not accept from a node in this role. */
  public synchronized void requireRole(Role role) throws IOException {
    checkRole(current(), role);
    requiredRoles.add(role);
  }

  /** Refuses, now and at each reload, what others would not accept from a node of this name. */
  public synchronized void requireName(String name) throws IOException {
    checkName(current(), name);
    requiredNames.add(name);
  }

  private void checkRole(Identity offered, Role role) throws IOException {
    if (!offered.access().roles().contains(Grant.of(role))) {
      throw new IOException(
          "the credentials in %s have the role %s, but this node needs %s"
              .formatted(folder, Grant.words(offered.access().roles(), "and"), role.word()));
    } else if (!offered.mayServe()) {
      throw new IOException(
          "the certificate in %s lacks the extended key usage serverAuth, which a node needs"
              .formatted(folder));
    }
  }

  private void checkName(Identity offered, String name) throws IOException {
    if (!offered.names().admit(name)) {
      throw new IOException(
          "the credentials in %s are for the node %s, but this one is named %s"
              .formatted(folder, String.join(" or ", offered.names().names()), name));
    }
  }

  /** Changes whenever other files have come into use. */
  public long edition() {
    current();
    return edition.get();
  }

  /** Reads the files now, however lately they were read, and returns the {@link #edition}. */
  public long reread() {
    reload();
    return edition.get();
  }

  /** Presents whichever certificate is current. */
  public X509ExtendedKeyManager keyManager() {
    return new CurrentKey(this);
  }

  /** Accepts a peer that the current authorities vouch for in one of these roles. */
  public X509ExtendedTrustManager trustManager(Set<Grant> roles) {
    return new RoleTrust(this, roles);
  }

  /** TLS for an outgoing connection to a peer that must hold one of these roles. */
  public SslHandler connecting(ByteBufAllocator allocator, Set<Grant> roles, Executor tasks) {
    return contexts
        .computeIfAbsent(
            roles,
            _ ->
                build(
                    SslContextBuilder.forClient()
                        .keyManager(keyManager())
                        .trustManager(trustManager(roles))
                        .endpointIdentificationAlgorithm(null)))
        .newHandler(allocator, tasks);
  }

  /** TLS for an incoming connection. The caller judges the {@link Peer} after the handshake. */
  public SslHandler accepting(ByteBufAllocator allocator, ClientAuth clientAuth, Executor tasks) {
    SslHandler handler =
        contexts
            .computeIfAbsent(
                clientAuth,
                _ ->
                    build(
                        SslContextBuilder.forServer(keyManager())
                            .trustManager(trustManager(Set.of(Grant.values())))
                            .clientAuth(clientAuth)))
            .newHandler(allocator, tasks);
    // A resumed session keeps its first certificate, whatever the caller has been given since.
    SSL.setOptions(
        ((ReferenceCountedOpenSslEngine) handler.engine()).sslPointer(), SSL.SSL_OP_NO_TICKET);
    return handler;
  }

  /** As above, with the handshake's arithmetic done on the connection's own thread. */
  public SslHandler accepting(ByteBufAllocator allocator, ClientAuth clientAuth) {
    return accepting(allocator, clientAuth, ImmediateExecutor.INSTANCE);
  }

  Identity current() {
    if (takeTurn(REREAD_NANOS)) {
      reload();
    }
    return identity;
  }

  /** Whether the files were last read longer ago than this, and the caller is to read them. */
  private boolean takeTurn(long afterNanos) {
    long last = readAtNanos.get();
    long now = System.nanoTime();
    return now - last > afterNanos && readAtNanos.compareAndSet(last, now);
  }

  private synchronized void reload() {
    try {
      List<String> texts = read(folder);
      if (!texts.equals(loaded)) {
        Identity offered = parse(texts);
        for (Role role : requiredRoles) {
          checkRole(offered, role);
        }
        for (String name : requiredNames) {
          checkName(offered, name);
        }
        for (var table : requiredTables) {
          checkTable(offered, table.getKey(), table.getValue());
        }
        changeAuthoritiesTo(offered);
        identity = offered;
        loaded = texts;
        edition.incrementAndGet();
        LOG.info("credentials reloaded, valid until {}", offered.validity().expiry());
      }
      lastFault = "";
      problem = null;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      passOver(e.toString());
    }
  }

  /** A replaced authority returns only beside a present one, which no renewal does by mistake. */
  private void changeAuthoritiesTo(Identity offered) throws IOException {
    var present = List.of(identity.authorities().getAcceptedIssuers());
    var next = List.of(offered.authorities().getAcceptedIssuers());
    if (!Collections.disjoint(present, next)) {
      replacedAuthorities.addAll(present);
      next.forEach(replacedAuthorities::remove);
    } else if (!Collections.disjoint(replacedAuthorities, next)) {
      throw new IOException("they come from an authority that was replaced");
    }
  }

  private void passOver(String fault) {
    String words =
        "keeping the old credentials, as those in %s are unusable: %s".formatted(folder, fault);
    if (lastFault.isEmpty()) {
      faultyFromNanos = System.nanoTime();
    } else if (System.nanoTime() - faultyFromNanos > COPY_NANOS) {
      problem = words;
    }
    if (!fault.equals(lastFault)) {
      lastFault = fault;
      LOG.warn("{}", words);
    }
  }

  private static List<String> read(Path folder) throws IOException {
    return List.of(
        Files.readString(folder.resolve(AUTHORITY_FILE)),
        Files.readString(folder.resolve(CERTIFICATE_FILE)),
        Files.readString(folder.resolve(KEY_FILE)));
  }

  private static Identity parse(List<String> texts) throws IOException, GeneralSecurityException {
    return Identity.parse(texts.get(0), texts.get(1), texts.get(2));
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.sslProvider(SslProvider.OPENSSL).protocols("TLSv1.3").build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
