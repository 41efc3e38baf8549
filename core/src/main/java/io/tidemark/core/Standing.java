package io.tidemark.core;

import java.nio.charset.StandardCharsets;

/**
 * What a takeover must know of one of the followed cluster's sources, beside its offset.
 *
 * @param feed the continuous feed that it belongs to; or empty
 * @param unresolved how many of its records are set aside there
 * @param startedBy see {@link SourcePast}, as for the floor. A copy gives that cluster's version,
 *     and {@link Cursors} give this one's
 */
public record Standing(String source, String feed, long unresolved, long startedBy, long floor) {
  private static final String BARE_FEED = "tidemark.feed";

  /** Of a source of which there is nothing to say. */
  public static Standing none(String source) {
    return new Standing(source, "", 0, 0, -1);
  }

  /** Whether the source's first records are in a build there, and are not counted as unresolved. */
  public boolean startsInBuild() {
    return startedBy > 0 && startedBy != SourcePast.LACKING && floor >= 0;
  }

  public Standing withStart(long version) {
    return new Standing(source, feed, unresolved, version, floor);
  }

  public void write(FieldWriter out) {
    out.string(1, source).string(2, feed).uint(3, unresolved).uint(4, startedBy).uint(5, floor, -1);
  }

  public static Standing read(FieldReader in) {
    return new Standing(in.string(1), in.string(2), in.uint(3), in.uint(4), in.uint(5, -1));
  }

  /** As releases up to 0.3.0 stored it. */
  public void encode(Encoder out) {
    out.string(source).string(feed).varint(unresolved).varint(startedBy).varint(floor + 1);
  }

  public static Standing decode(Decoder in) {
    return new Standing(in.string(), in.string(), in.varint(), in.varint(), in.varint() - 1);
  }

  /** Stands for a feed that has named no source yet, and so cannot have proved anything. */
  public static Standing ofBareFeed(String feed) {
    return new Standing(
        BARE_FEED + ChunkId.of(feed.getBytes(StandardCharsets.UTF_8)).a(), feed, 0, 0, -1);
  }

  public boolean standsForFeed() {
    return source.startsWith(BARE_FEED) && !feed.isEmpty();
  }
}
