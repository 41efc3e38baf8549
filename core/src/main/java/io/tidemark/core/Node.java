package io.tidemark.core;

/**
 * A node as others know it.
 *
 * @param address where other nodes reach it, as {@code HOST:PORT}; empty if it does not listen
 * @param http the URL of its HTTP interface, or empty
 */
public record Node(String name, Role role, String zone, String address, String http) {
  public void encode(Encoder out) {
    out.string(name).constant(role).string(zone).string(address).string(http);
  }

  public static Node decode(Decoder in) {
    return new Node(in.string(), in.constant(Role.values()), in.string(), in.string(), in.string());
  }
}
