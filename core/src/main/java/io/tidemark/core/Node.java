package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/**
 * A node as others know it.
 *
 * @param region a group of zones that are near each other
 * @param zone its failure domain, whose name need only be unique in its region
 * @param address where other nodes reach it, as {@code HOST:PORT}; empty if it does not listen
 * @param http the URL of its HTTP interface, or empty
 * @param slice the part of the table that it holds; only a subscriber holds less than the whole
 */
public record Node(
    String name, Role role, String region, String zone, String address, String http, Slice slice) {
  /** The region of every node that names none. */
  public static final String DEFAULT_REGION = "default";

  private static final int NAME_BYTES = 200;

  /** Set in the role's byte when a region follows. Release 0.1 stored nodes without one. */
  private static final int HAS_REGION = 0x80;

  /** One that holds the whole table. */
  public Node(String name, Role role, String region, String zone, String address, String http) {
    this(name, role, region, zone, address, http, Slice.WHOLE);
  }

  /** A node in the default region. */
  public Node(String name, Role role, String zone, String address, String http) {
    this(name, role, DEFAULT_REGION, zone, address, http);
  }

  /** Throws {@link IllegalArgumentException} unless these can be a node's name and place. */
  public static void checkNames(String name, String region, String zone) {
    if (name.isBlank() || zone.isBlank()) {
      throw new IllegalArgumentException("a node's name and zone must not be empty");
    }
    if (region.isBlank()) {
      throw new IllegalArgumentException("a node's region must not be empty");
    }
    Limits.check("a name", name.getBytes(UTF_8).length, NAME_BYTES);
    Limits.check("a region", region.getBytes(UTF_8).length, NAME_BYTES);
    Limits.check("a zone", zone.getBytes(UTF_8).length, NAME_BYTES);
  }

  public Node holding(Slice part) {
    return new Node(name, role, region, zone, address, http, part);
  }

  public boolean sameRegion(Node other) {
    return region.equals(other.region);
  }

  /** Two regions may each have a zone of the same name, and those are not one zone. */
  public boolean sameZone(Node other) {
    return sameRegion(other) && zone.equals(other.zone);
  }

  public void write(FieldWriter out) {
    out.string(1, name).constant(2, role).string(3, region.equals(DEFAULT_REGION) ? "" : region);
    out.string(4, zone).string(5, address).string(6, http);
    out.message(7, slice.isWhole() ? null : slice, Slice::write);
  }

  public static Node read(FieldReader in) {
    return new Node(
        in.string(1),
        in.constant(2, Role.values()),
        in.has(3) ? in.string(3) : DEFAULT_REGION,
        in.string(4),
        in.string(5),
        in.string(6),
        in.has(7) ? in.message(7, Slice::read) : Slice.WHOLE);
  }

  /** As releases up to 0.3.0 stored it. */
  public static Node decode(Decoder in) {
    String name = in.string();
    int kind = in.u8();
    int role = kind & ~HAS_REGION;
    Decoder.require(role < Role.values().length, "unknown role");
    String region = kind == role ? DEFAULT_REGION : in.string();
    return new Node(name, Role.values()[role], region, in.string(), in.string(), in.string());
  }
}
