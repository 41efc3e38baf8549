package io.tidemark.api.write;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Write;
import java.util.List;
import java.util.UUID;

/**
 * The binary body of {@code POST /v1/copies}: a stretch of another cluster's log, saved all or
 * nothing. The source {@link #SOURCE} counts that log's positions.
 *
 * @param mark tells that log up to {@code through} from another history with its id; or empty
 * @param sources the other cluster's sources that this moves or shows to be alive, among them every
 *     one that a write names
 * @param writes under their own sources and offsets. A negative gap says that the write is new
 *     although its offsets are not: a record was replayed, or the source had gone back
 */
public record Copy(
    UUID log, long after, long through, String mark, List<Reach> sources, List<Write> writes) {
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
   */
  public record Reach(String source, String identity, long offset, boolean rewound, String mark) {
    public Reach(String source, String identity, long offset, boolean rewound) {
      this(source, identity, offset, rewound, "");
    }

    public void encode(Encoder out) {
      out.string(source).string(identity).varint(offset).bool(rewound).string(mark);
    }

    public static Reach decode(Decoder in) {
      return new Reach(in.string(), in.string(), in.varint(), in.bool(), in.string());
    }

    /** As release 0.2.0 wrote it. */
    public static Reach decodeUnmarked(Decoder in) {
      return new Reach(in.string(), in.string(), in.varint(), in.bool());
    }
  }

  /** The other cluster's mark of a source, as this one keeps it. */
  public static String copied(String mark) {
    return mark.isEmpty() || mark.startsWith(COPIED) ? mark : COPIED + mark;
  }

  public byte[] toBytes() {
    var out = new Encoder().u8(FORMAT).uuid(log).varint(after).varint(through).string(mark);
    return out.list(sources, Reach::encode).list(writes, Write::encode).toBytes();
  }

  public static Copy fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in ->
            new Copy(
                in.format("copy", FORMAT).uuid(),
                in.varint(),
                in.varint(),
                in.string(),
                in.list(Reach::decode),
                in.list(Write::decode)));
  }
}
