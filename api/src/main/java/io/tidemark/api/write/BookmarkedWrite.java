package io.tidemark.api.write;

import io.tidemark.core.Change;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/bookmarks}: changes that are saved only together with the move of a
 * bookmark. The answer is true and a {@link Receipt}, or false and the {@link Bookmark} as it
 * stands. No write has the number 0, so sending that reads a bookmark.
 *
 * @param follows what the sender takes the bookmark to hold
 * @param sender a process's random number, which tells its retry from another's equal write
 * @param erased for keys that were erased after the backup of a restore
 * @param erasedMeanwhile for keys that were erased while a followed file's lines waited
 * @param knowsEvictions whether the sender looks up all that it depends on in the {@link
 *     EvictedNames}, as releases before 0.5.0 did not
 * @param load the name that its user gave the work, for the log; or empty
 */
public record BookmarkedWrite(
    String name,
    long seq,
    Follows follows,
    String note,
    long sender,
    Erased erased,
    Erased erasedMeanwhile,
    List<Change> changes,
    boolean knowsEvictions,
    String load) {
  public static final String PATH = "/v1/bookmarks";
  private static final int FORMAT = 2;

  public BookmarkedWrite(
      String name,
      long seq,
      Follows follows,
      String note,
      long sender,
      Erased erased,
      List<Change> changes) {
    this(name, seq, follows, note, sender, erased, erased, changes, true, "");
  }

  /**
   * The hash of the note that a write follows. A number alone does not say that, since a name that
   * is unknown has none of its own, and a restore takes the numbers back.
   */
  public record Follows(long hash) {
    /** Of the move that hands a file over to another cluster, on the way back from an upgrade. */
    public static final Follows HANDOVER = new Follows(0);

    /** Null stands for an unknown name. */
    public static Follows of(@Nullable String note) {
      byte[] bytes = new Encoder().optional(note, (text, to) -> to.string(text)).toBytes();
      return new Follows(ChunkId.of(bytes).a());
    }

    public void write(FieldWriter out) {
      out.fixed(1, hash);
    }

    public static Follows read(FieldReader in) {
      return new Follows(in.fixed(1));
    }
  }

  public byte[] toBytes() {
    var out = new Encoder().u8(FORMAT).string(name).varint(seq);
    out.i64(follows.hash).constant(erased);
    out.string(note).i64(sender).list(changes, Change::encode);
    new FieldWriter(out)
        .uint(1, erasedMeanwhile.ordinal(), erased.ordinal())
        .bool(2, knowsEvictions)
        .string(3, load);
    return out.toBytes();
  }

  public static BookmarkedWrite fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in -> {
          in.allowing(WriteSize.MAX_ITEMS).format("bookmarked write", FORMAT);
          String name = in.string();
          long seq = in.varint();
          Follows follows = new Follows(in.i64());
          Erased erased = in.constant(Erased.values());
          String note = in.string();
          long sender = in.i64();
          List<Change> changes = in.list(Change::decode);
          // The layout so far is that of release 0.3.0, to which a follower hands files back.
          FieldReader fields = WriteFields.checked(in.fields());
          long meanwhile = fields.uint(1, erased.ordinal());
          Decoder.require(
              meanwhile >= 0 && meanwhile < Erased.values().length,
              "unknown choice for erased keys");
          return new BookmarkedWrite(
              name,
              seq,
              follows,
              note,
              sender,
              erased,
              Erased.values()[(int) meanwhile],
              changes,
              fields.bool(2),
              fields.string(3));
        });
  }
}
