package io.tidemark.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Limits;
import io.tidemark.net.Address;
import io.tidemark.net.tls.Credentials;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every node is told.
 *
 * @param listen for connections between nodes
 * @param advertise the {@code HOST} or {@code HOST:PORT} at which others reach {@code listen}
 * @param origins URLs of the origins; empty on an origin
 * @param insecure whether to listen beyond loopback without credentials
 */
public record NodeOptions(
    Path dir,
    String name,
    String zone,
    Address listen,
    Address http,
    @Nullable String advertise,
    List<String> origins,
    @Nullable Credentials credentials,
    boolean insecure) {
  private static final int NAME_BYTES = 200;

  public NodeOptions {
    if (name.isBlank() || zone.isBlank()) {
      throw new IllegalArgumentException("a node's name and zone must not be empty");
    }
    Limits.check("a name", name.getBytes(UTF_8).length, NAME_BYTES);
    Limits.check("a zone", zone.getBytes(UTF_8).length, NAME_BYTES);
  }

  /** A node on free loopback ports, without credentials. */
  public static NodeOptions loopback(Path dir, String name, List<String> origins) {
    Address any = Address.ANY_LOOPBACK_PORT;
    return new NodeOptions(dir, name, "z1", any, any, null, origins, null, false);
  }

  public NodeOptions withAddresses(Address otherListen, Address otherHttp) {
    return new NodeOptions(
        dir, name, zone, otherListen, otherHttp, advertise, origins, credentials, insecure);
  }

  public NodeOptions withCredentials(@Nullable Credentials other) {
    return new NodeOptions(dir, name, zone, listen, http, advertise, origins, other, insecure);
  }
}
