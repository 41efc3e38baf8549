package io.tidemark.core;

import io.tidemark.core.Catalog.Rollout;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.version.VersionState;
import io.tidemark.core.version.VersionStates;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads a {@link Catalog} as releases up to 0.3.0 stored it. */
final class PositionalCatalog {
  private PositionalCatalog() {}

  /** Format 1 differs from 2 only in that no node has a region. */
  static Catalog decode(Decoder in, int format) {
    UUID logId = in.uuid();
    long revision = in.varint();
    List<Node> nodes = in.list(Node::decode);
    List<Version> versions = in.list(each -> version(each, format));
    long live = in.varint();
    Rollout rollout = in.optional(PositionalCatalog::rollout);
    long logAfter = in.varint();
    double adoptShare = Double.longBitsToDouble(in.i64());
    Long undone = format < 3 ? null : in.varint();
    VersionStates states = states(versions, live, rollout == null ? 0 : rollout.version(), undone);
    return new Catalog(
        logId, revision, nodes, versions, live, rollout, logAfter, adoptShare, states);
  }

  /**
   * What such a catalog shows of the states. It lists no earlier version that was undone.
   *
   * @param undone the newest version, up to the live one, that was undone; 0 if none was, and null
   *     if the format does not say
   */
  private static VersionStates states(
      List<Version> versions, long live, long rolling, @Nullable Long undone) {
    long[] listed = versions.stream().mapToLong(Version::number).toArray();
    VersionStates states = VersionStates.NONE;
    for (long number : listed) {
      if (number < (undone == null ? live : undone)) {
        states = states.then(number, number, VersionState.RETIRED);
      }
    }
    if (undone != null) {
      states =
          states
              .then(undone, undone, VersionState.ROLLED_BACK)
              .then(undone + 1, live - 1, VersionState.RETIRED);
    }
    states = states.then(live, live, VersionState.LIVE);
    for (long number : listed) {
      states =
          states
              .then(live + 1, number - 1, VersionState.WITHDRAWN)
              .then(number, number, number == rolling ? VersionState.ROLLING : VersionState.HALTED);
    }
    return states;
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
