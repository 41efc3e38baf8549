package io.tidemark.core.codec;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a message, and of the messages within it, that a later release added. A node
 * forwards them as they came. Those of a list's item go back to the item at the same place, so a
 * node that forwards a list may only append to it.
 *
 * <p>All are equal, as nothing that a node decides may depend on what it does not know.
 */
public final class UnknownFields {
  public static final UnknownFields NONE = new UnknownFields(new byte[0], Map.of());

  /** A message within another: its field, and its place if that is a list. */
  record Place(int field, int item) {}

  private final byte[] own;
  private final Map<Place, UnknownFields> within;

  UnknownFields(byte[] own, Map<Place, UnknownFields> within) {
    this.own = own;
    this.within = Map.copyOf(within);
  }

  public boolean isEmpty() {
    return own.length == 0 && within.isEmpty();
  }

  byte[] own() {
    return own;
  }

  UnknownFields within(int field, int item) {
    return within.getOrDefault(new Place(field, item), NONE);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof UnknownFields;
  }

  @Override
  public int hashCode() {
    return 0;
  }

  @Override
  public String toString() {
    return isEmpty() ? "none" : "some";
  }
}
