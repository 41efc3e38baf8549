package io.tidemark.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A host and a port, written {@code HOST:PORT}, with an IPv6 address in brackets. */
public record Address(String host, int port) {
  /** Loopback, on a port that the system picks. */
  public static final Address ANY_LOOPBACK_PORT = new Address("127.0.0.1", 0);

  /** Throws {@link IllegalArgumentException} unless the text is {@code HOST:PORT}. */
  public static Address parse(String text) {
    if (text.matches("(\\[[\\w:.%]+]|[\\w.-]+):\\d{1,5}")) {
      int colon = text.lastIndexOf(':');
      int port = Integer.parseInt(text.substring(colon + 1));
      if (port <= 0xFFFF) {
        return new Address(text.substring(0, colon).replaceAll("[\\[\\]]", ""), port);
      }
    }
    throw new IllegalArgumentException("'" + text + "' is not HOST:PORT, such as 10.0.0.5:7400");
  }

  public Address withPort(int other) {
    return new Address(host, other);
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() throws UnknownHostException {
    return resolveAll().getFirst();
  }

  /** The same for every address of the name. */
  public List<InetSocketAddress> resolveAll() throws UnknownHostException {
    return Stream.of(InetAddress.getAllByName(host))
        .map(found -> new InetSocketAddress(found, port))
        .toList();
  }

  public boolean isLoopback() throws UnknownHostException {
    return resolve().getAddress().isLoopbackAddress();
  }

  /** Refuses to open this address to other machines unless callers are checked or trusted. */
  public void requireSafeToListen(boolean hasCredentials, boolean insecure) throws IOException {
    if (!hasCredentials && !insecure && !isLoopback()) {
      throw new IOException(
          "will not listen on %s without credentials: anyone who reaches it could use it. Give"
                  .formatted(this)
              + " --credentials (see `tidemark credentials`), or --insecure on a trusted network");
    }
  }

  /**
   * Where others reach a socket that is bound here.
   *
   * @param advertise {@code HOST}, which may be an IPv6 address, {@code HOST:PORT}, or null for
   *     this address; the machine's own address stands in for a wildcard
   */
  public Address advertised(@Nullable String advertise) throws UnknownHostException {
    if (advertise != null) {
      // Kubernetes gives a pod's IPv6 address without brackets, and its last group is no port.
      boolean bareIpv6 = advertise.matches("[^\\[:]*:[^:]*:.*");
      if (bareIpv6) {
        return parse("[" + advertise + "]:" + port);
      }
      return parse(advertise.matches(".*:\\d+") ? advertise : advertise + ":" + port);
    }
    if (!resolve().getAddress().isAnyLocalAddress()) {
      return this;
    }
    InetAddress own = InetAddress.getLocalHost();
    if (own.isLoopbackAddress()) {
      throw new UnknownHostException(
          "cannot tell where other machines reach " + this + ": give --advertise HOST");
    }
    return new Address(own.getHostAddress(), port);
  }

  /** This machine's name. Unlike {@link InetAddress#getLocalHost}, it needs no look-up. */
  public static String machineName() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
