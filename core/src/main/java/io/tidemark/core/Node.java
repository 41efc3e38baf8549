package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * A node as others know it.
 *
 * @param address where other nodes reach it, as {@code HOST:PORT}; empty if it does not listen
 * @param http the URL of its HTTP interface, or empty
 */
public record Node(String name, Role role, String zone, String address, String http) {
  private static final int NAME_BYTES = 200;

  /** Throws {@link IllegalArgumentException} unless these can be a node's name and zone. */
  public static void checkNames(String name, String zone) {
    if (name.isBlank() || zone.isBlank()) {
      throw new IllegalArgumentException("a node's name and zone must not be empty");
    }
    Limits.check("a name", name.getBytes(UTF_8).length, NAME_BYTES);
    Limits.check("a zone", zone.getBytes(UTF_8).length, NAME_BYTES);
  }

  public void encode(Encoder out) {
    out.string(name).constant(role).string(zone).string(address).string(http);
  }

  public static Node decode(Decoder in) {
    return new Node(in.string(), in.constant(Role.values()), in.string(), in.string(), in.string());
  }
}
