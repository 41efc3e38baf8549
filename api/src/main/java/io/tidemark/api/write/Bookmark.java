package io.tidemark.api.write;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How far a client has come with some input. The origins keep it under a name, and move it in the
 * same step as they save a {@link BookmarkedWrite}.
 *
 * @param seq the next write must have the number after this
 * @param note the client's own text; empty once it has finished, and null for an unknown name
 * @param forgotten the highest number of any bookmark that the origins have forgotten. An unknown
 *     name that once had a higher one was lost together with the changes that it stood for
 * @param restored whether it came from a backup, and has not moved since
 * @param vouched whether its last write was in this log, and said {@link Erased#SAVE}
 * @param afterReleaseTwo whether it is unknown, and may stand for input that release 0.2.0 saved
 *     here, which left too little to recognise it
 * @param afterUnhashed whether it is unknown, and may have been evicted before each such bookmark
 *     left a hash. {@link EvictedNames#TRUSTED} ends both doubts
 * @param unhashedEnded whether that is so, and each eviction leaves a hash by now
 */
public record Bookmark(
    long seq,
    @Nullable String note,
    long forgotten,
    boolean restored,
    boolean vouched,
    boolean afterReleaseTwo,
    boolean afterUnhashed,
    boolean unhashedEnded) {
  public static final String FINISHED = "";
  public static final int NOTE_BYTES = 1024;

  /** Lists those of which {@link #isOfEarlierFollower} holds. A writer may ask. */
  public static final String EARLIER_FOLLOWERS_PATH = "/v1/bookmarks/earlier-followers";

  /** Starts the name of a followed file's. */
  public static final String OF_FILE = "follow/";

  /** Starts the name of a named load's. */
  public static final String OF_LOAD = "load/";

  /** Ends the note of a named load that has finished. It keeps a note, so that backups hold it. */
  public static final String LOADED = " loaded";

  /** Starts the name of that of a whole input which is known by its bytes. */
  public static final String OF_RUN = "write/";

  /**
   * Starts the note of a followed file that a standby has copied past that place, and not yet as
   * far as the next that is known.
   */
  public static final String UNSURE = "?";

  private static final int FEED_DIGITS = 8;
  private static final Pattern LOAD_NOTE = Pattern.compile("1 (\\d{1,18}) \\S+ (\\d{1,18}) ");

  /** Whether it is a named load's own, whose note starts with its format, and no pointer. */
  public static boolean isOfNamedLoad(String name, String note) {
    return name.startsWith(OF_LOAD) && note.startsWith("1 ");
  }

  /** Whether one note of a named load is past another, which may be empty. */
  public static boolean isFurther(String note, String other) {
    return Arrays.compare(progress(note), progress(other)) > 0;
  }

  /** A load's attempt, its last line, and whether it has finished. */
  private static long[] progress(String note) {
    Matcher fields = LOAD_NOTE.matcher(note);
    return !fields.lookingAt()
        ? new long[0]
        : new long[] {
          Long.parseLong(fields.group(1)),
          Long.parseLong(fields.group(2)),
          note.endsWith(LOADED) ? 1 : 0
        };
  }

  /** How the name of a followed file's feed ends. */
  public static String feedEnding(String name) {
    return "@" + name.substring(Math.max(0, name.length() - FEED_DIGITS));
  }

  /** Whether the name is that of a followed file's, and the feed is that file's. */
  public static boolean isOfFeed(String name, String feed) {
    return name.startsWith(OF_FILE) && feed.endsWith(feedEnding(name));
  }

  public static boolean isLoaded(String name, String note) {
    return name.startsWith(OF_LOAD) && note.endsWith(LOADED);
  }

  /** Whether a release up to 0.3.0 noted this of a file. Those left no way to look up its name. */
  public static boolean isOfEarlierFollower(String name, String note) {
    return name.startsWith(OF_FILE) && lastSure(note).matches("[12] .*");
  }

  /** The note without {@link #UNSURE}. */
  public static String lastSure(String note) {
    return note.startsWith(UNSURE) ? note.substring(UNSURE.length()) : note;
  }

  /** The note of a client that has begun and not finished, or else null. */
  public @Nullable String place() {
    return FINISHED.equals(note) ? null : note;
  }

  /** Release 0.2.0 reads the first two fields, and passes over the rest. */
  public void encode(Encoder out) {
    out.varint(seq).optional(note, (text, to) -> to.string(text)).varint(forgotten).bool(restored);
    out.bool(vouched);
    if (afterReleaseTwo || afterUnhashed) {
      out.bool(afterReleaseTwo).bool(afterUnhashed).bool(unhashedEnded);
    }
  }

  public static Bookmark decode(Decoder in) {
    return new Bookmark(
        in.varint(),
        in.optional(Decoder::string),
        in.varint(),
        in.bool(),
        in.bool(),
        in.hasMore() && in.bool(),
        in.hasMore() && in.bool(),
        in.hasMore() && in.bool());
  }
}
