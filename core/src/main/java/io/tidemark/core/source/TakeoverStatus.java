package io.tidemark.core.source;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import java.nio.charset.StandardCharsets;

/**
 * What a takeover must know of one of the followed cluster's sources, beside its offset.
 *
 * @param feed the continuous feed that it belongs to; or empty
 * @param unresolved how many of its records are set aside there
 * @param startedBy see {@link SourcePast}, as for the floor. A copy gives that cluster's version,
 *     and {@link Cursors} give this one's
 */
public record TakeoverStatus(
    String source, String feed, long unresolved, long startedBy, long floor) {
  private static final String BARE_FEED = "tidemark.feed";

  /** Of a source of which there is nothing to say. */
  public static TakeoverStatus none(String source) {
    return new TakeoverStatus(source, "", 0, 0, -1);
  }

  /** Whether the source's first records are in a build there, and are not counted as unresolved. */
  public boolean startsInBuild() {
    return startedBy > 0 && startedBy != SourcePast.LACKING && floor >= 0;
  }

  public TakeoverStatus withStart(long version) {
    return new TakeoverStatus(source, feed, unresolved, version, floor);
  }

  public void write(FieldWriter out) {
    out.string(1, source).string(2, feed).uint(3, unresolved).uint(4, startedBy).uint(5, floor, -1);
  }

  public static TakeoverStatus read(FieldReader in) {
    return new TakeoverStatus(in.string(1), in.string(2), in.uint(3), in.uint(4), in.uint(5, -1));
  }

  /** As releases up to 0.3.0 stored it. */
  public void encode(Encoder out) {
    out.string(source).string(feed).varint(unresolved).varint(startedBy).varint(floor + 1);
  }

  public static TakeoverStatus decode(Decoder in) {
    return new TakeoverStatus(in.string(), in.string(), in.varint(), in.varint(), in.varint() - 1);
  }

  /** Stands for a feed that has named no source yet, and so cannot have proved anything. */
  public static TakeoverStatus ofBareFeed(String feed) {
    return new TakeoverStatus(
        BARE_FEED + ChunkId.of(feed.getBytes(StandardCharsets.UTF_8)).a(), feed, 0, 0, -1);
  }

  /** Whether {@link #ofBareFeed} gives sources such names. */
  public static boolean isOfBareFeed(String source) {
    return source.startsWith(BARE_FEED) && source.substring(BARE_FEED.length()).matches("-?\\d+");
  }

  public boolean standsForFeed() {
    return source.startsWith(BARE_FEED) && !feed.isEmpty();
  }
}
