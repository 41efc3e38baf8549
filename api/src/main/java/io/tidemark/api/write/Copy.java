package io.tidemark.api.write;

import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.TakeoverStatus;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The binary body of {@code POST /v1/copies}: a stretch of another cluster's log, saved all or
 * nothing. The source {@link #SOURCE} counts that log's positions.
 *
 * @param mark tells that log up to {@code through} from another history with its id; or empty
 * @param sources the other cluster's sources that this moves or shows to be alive, among them every
 *     one that a write names
 * @param writes under their own sources and offsets. A negative gap says that the write is new
 *     although its offsets are not: a record was replayed, or the source had gone back
 * @param bookmarks those that the stretch moves.
 * @param allowsDoubles whether to take it although such a file has gone on in both clusters
 * @param standings in place of all that were sent before; null if they have not changed
 * @param writers the named writers that the stretch moves, as they stand at its end
 * @param retired the sources that were retired there, and have had no change past the stretch
 */
public record Copy(
    UUID log,
    long after,
    long through,
    String mark,
    List<Reach> sources,
    List<Write> writes,
    List<Cursors.Bookmark> bookmarks,
    boolean allowsDoubles,
    @Nullable List<TakeoverStatus> standings,
    List<Cursors.Writer> writers,
    List<Retired> retired) {
  public static final String SOURCE = "tidemark.followed";

  /**
   * Starts the name of a source by which earlier releases noted another cluster's direct writes.
   */
  public static final String MOVED = "tidemark.moved-";

  /** The id of the seed with which a cluster begins to follow another. */
  public static final String SEED = "follow";

  /**
   * The id of a followed version. Its groups are the version there, that cluster's identity, and
   * the position here through which direct writes were settled. Release 0.2.0 gave only the first.
   */
  public static final Pattern VERSION_ID =
      Pattern.compile(SEED + "-v(\\d+)-at-\\d+(?:-of-([-\\p{XDigit}]+)-here-(\\d+))?");

  /** Starts a source's mark that no feed of this cluster has left. */
  public static final String COPIED = "copied:";

  /**
   * Ends a copy's mark once the numbers of all named writers with a write in the table are copied.
   */
  public static final String ALL_WRITERS = "+writers";

  /** Of how many of a named writer's latest writes a copy has the fingerprints, at most. */
  public static final int FINGERPRINTS = 64;

  private static final int FORMAT = 3;

  /** Each field of a source counts as an item. */
  private static final int MAX_ITEMS = 2 * WriteSize.MAX_ITEMS;

  /**
   * How far one of the other cluster's sources had come by the end of the stretch, at least.
   *
   * @param rewound whether it had gone back, and so may stand before where it does here
   * @param mark its feed's note on that offset or a later one, as {@link #copied}; or empty
   * @param past what a stamp must know of it there, at that offset or a later one. The changes do
   *     not show that. Only the generation, the reused offsets, the floor and the replays count
   */
  public record Reach(
      String source, String identity, long offset, boolean rewound, String mark, SourcePast past) {
    public Reach(String source, String identity, long offset, boolean rewound) {
      this(source, identity, offset, rewound, "", SourcePast.NONE);
    }

    public void write(FieldWriter out) {
      out.string(1, source).string(2, identity).uint(3, offset, -1).bool(4, rewound);
      out.string(5, mark).message(6, past, SourcePast::write);
    }

    public static Reach read(FieldReader in) {
      return new Reach(
          in.string(1),
          in.string(2),
          in.uint(3, -1),
          in.bool(4),
          in.string(5),
          in.message(6, SourcePast::read));
    }

    /** As releases up to 0.3.0 stored it. */
    public static Reach decode(Decoder in) {
      return new Reach(
          in.string(), in.string(), in.varint(), in.bool(), in.string(), SourcePast.decode(in));
    }

    /** As release 0.2.0 wrote it. */
    public static Reach decodeUnmarked(Decoder in) {
      return new Reach(in.string(), in.string(), in.varint(), in.bool());
    }
  }

  /**
   * A source that was retired in the other cluster.
   *
   * @param feed that it was retired from, whose name still covers it; or empty
   */
  public record Retired(String source, String feed) {
    /** The feeds have a field of their own, as release 0.5.0 knows only the sources. */
    public static void write(List<Retired> all, FieldWriter out, int sources, int feeds) {
      out.strings(sources, all.stream().map(Retired::source).toList());
      out.messages(
          feeds,
          all.stream().filter(each -> !each.feed.isEmpty()).toList(),
          (each, to) -> to.string(1, each.source).string(2, each.feed));
    }

    public static List<Retired> read(FieldReader in, int sources, int feeds) {
      Map<String, String> former = in.map(feeds, each -> each.string(2));
      return in.strings(sources).stream()
          .map(source -> new Retired(source, former.getOrDefault(source, "")))
          .toList();
    }
  }

  /** Whether it is a followed file's. The others are those of runs, and lists that lead to both. */
  public static boolean isOfFile(Cursors.Bookmark bookmark) {
    return bookmark.name().startsWith(Bookmark.OF_FILE);
  }

  /** Whether it is the place of a file that is being followed. */
  public static boolean isPlace(Cursors.Bookmark bookmark) {
    return isOfFile(bookmark) && !bookmark.note().isEmpty();
  }

  /** The other cluster's mark of a source, as this one keeps it. */
  public static String copied(String mark) {
    return mark.isEmpty() || mark.startsWith(COPIED) ? mark : COPIED + mark;
  }

  public byte[] toBytes() {
    return FieldWriter.toBytes(FORMAT, this::write);
  }

  private void write(FieldWriter out) {
    out.uuid(1, log).uint(2, after).uint(3, through).string(4, mark);
    out.messages(5, sources, Reach::write).values(6, writes, Write::encode);
    out.messages(7, bookmarks, Cursors.Bookmark::write).bool(8, allowsDoubles);
    out.message(9, standings, (all, to) -> to.messages(1, all, TakeoverStatus::write));
    out.messages(10, writers, Cursors.Writer::write);
    Retired.write(retired, out, 11, 14);
    out.uints(12, Write.timeSteps(writes)).strings(13, Write.writers(writes));
  }

  public static Copy fromBytes(byte[] bytes) {
    FieldReader in =
        WriteFields.checked(new Decoder(bytes).allowing(MAX_ITEMS).format("copy", FORMAT).fields());
    return new Copy(
        in.uuid(1),
        in.uint(2),
        in.uint(3),
        in.string(4),
        in.messages(5, Reach::read),
        Write.by(Write.timed(in.values(6, Write::decode), in.uints(12)), in.strings(13)),
        in.messages(7, Cursors.Bookmark::read),
        in.bool(8),
        in.optionalMessage(9, all -> all.messages(1, TakeoverStatus::read)),
        in.messages(10, Cursors.Writer::read),
        Retired.read(in, 11, 14));
  }
}
