package io.tidemark.core;

import io.tidemark.core.Catalog.Rollout;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import java.util.List;

/** Reads a {@link Catalog} as releases up to 0.3.0 stored it. */
final class PositionalCatalog {
  private PositionalCatalog() {}

  /** Format 1 differs from 2 only in that no node has a region. */
  static Catalog decode(Decoder in, int format) {
    return new Catalog(
        in.uuid(),
        in.varint(),
        in.list(Node::decode),
        in.list(each -> version(each, format)),
        in.varint(),
        in.optional(PositionalCatalog::rollout),
        in.varint(),
        Double.longBitsToDouble(in.i64()),
        format < 3 ? 0 : in.varint());
  }

  private static Version version(Decoder in, int format) {
    return new Version(
        in.varint(),
        in.optional(Transfer::decode),
        in.list(Transfer::decode),
        VersionId.committedAt(format < 3 ? 0 : in.varint()));
  }

  /** The staging percent was taken off the share as billionths. */
  private static Rollout rollout(Decoder in) {
    long version = in.varint();
    List<String> canaries = in.list(Decoder::string);
    long billionths = Math.round(Double.longBitsToDouble(in.i64()) * 1e9);
    int percent = Math.floorMod(-billionths, 1000);
    Decoder.require(
        billionths >= -100 && billionths <= 1e9 && percent <= 100,
        "a rollout's share is out of range");
    return new Rollout(version, canaries, (billionths + percent) / 1e9, percent);
  }
}
