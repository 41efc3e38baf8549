package io.tidemark.api.write;

import io.tidemark.core.Cursors;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.SourcePast;
import io.tidemark.core.Standing;
import io.tidemark.core.Write;
import java.util.List;
import java.util.UUID;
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
 * @param bookmarks those that the stretch moves. A followed file's that is {@link Bookmark#UNSURE}
 *     gets there only with a later stretch
 * @param allowsDoubles whether to take it although such a file has gone on in both clusters
 * @param standings in place of all that were sent before; null if they have not changed
 * @param startsBy from a release that does not say which build started a source: the first of its
 *     versions that counts as holding what a source that is new here was started past. Otherwise 0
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
    @Nullable List<Standing> standings,
    long startsBy,
    List<String> retired) {
  public static final String SOURCE = "tidemark.followed";

  /** The id of the seed with which a cluster begins to follow another. */
  public static final String SEED = "follow";

  /** Starts a source's mark that no feed of this cluster has left. */
  public static final String COPIED = "copied:";

  private static final int FORMAT = 2;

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

    public void encode(Encoder out) {
      past.encode(out.string(source).string(identity).varint(offset).bool(rewound).string(mark));
    }

    public static Reach decode(Decoder in) {
      return new Reach(
          in.string(), in.string(), in.varint(), in.bool(), in.string(), SourcePast.decode(in));
    }

    /** As release 0.2.0 wrote it. */
    public static Reach decodeUnmarked(Decoder in) {
      return new Reach(in.string(), in.string(), in.varint(), in.bool());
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
    var out = new Encoder().u8(FORMAT).uuid(log).varint(after).varint(through).string(mark);
    out.list(sources, Reach::encode)
        .list(writes, Write::encode)
        .list(bookmarks, Cursors.Bookmark::encode)
        .bool(allowsDoubles);
    return out.optional(standings, (all, to) -> to.list(all, Standing::encode))
        .varint(startsBy)
        .list(retired, (name, to) -> to.string(name))
        .toBytes();
  }

  public static Copy fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in ->
            new Copy(
                in.allowing(WriteSize.MAX_ITEMS).format("copy", FORMAT).uuid(),
                in.varint(),
                in.varint(),
                in.string(),
                in.list(Reach::decode),
                in.list(Write::decode),
                in.list(Cursors.Bookmark::decode),
                in.bool(),
                in.optional(each -> each.list(Standing::decode)),
                in.varint(),
                in.list(Decoder::string)));
  }
}
