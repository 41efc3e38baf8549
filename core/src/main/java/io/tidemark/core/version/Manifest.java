package io.tidemark.core.version;

import io.tidemark.core.Features;
import io.tidemark.core.Groups;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.PositionalCursors;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The list of chunks that make up something large. It is named by the hash of its own bytes.
 *
 * @param table what the chunks' rows amount to; null for a sealed stretch of the log
 * @param cursors at some position of the table's log, from which a subscriber carries them on
 */
public record Manifest(@Nullable Table table, List<Chunk> chunks, @Nullable Cursors cursors) {
  /** Positional, as is format 2, which adds the cursors. */
  private static final int PLAIN_FORMAT = 1;

  private static final int FORMAT = 3;

  public Manifest(@Nullable Table table, List<Chunk> chunks) {
    this(table, chunks, null);
  }

  /**
   * The state that a snapshot holds, or that a delta leads to.
   *
   * @param base the version that a delta applies to; 0 for a snapshot
   * @param chain the hash chain at the position
   * @param rowBytes the encoded size of all rows of the state
   * @param groups none if a release before 0.4.0 wrote it
   * @param held those that it describes: all, except in the checkpoint of a slice
   */
  public record Table(
      UUID logId,
      long version,
      long base,
      long position,
      long chain,
      Digest digest,
      long rows,
      long rowBytes,
      GroupDigests groups,
      Groups held) {
    /** Of a whole table, with no digests of its groups. */
    public Table(
        UUID logId,
        long version,
        long base,
        long position,
        long chain,
        Digest digest,
        long rows,
        long rowBytes) {
      this(
          logId,
          version,
          base,
          position,
          chain,
          digest,
          rows,
          rowBytes,
          GroupDigests.NONE,
          Groups.ALL);
    }

    /** That of its rows in these groups; null if it does not tell. */
    public @Nullable Digest digestOf(Groups some) {
      return some.equals(held) ? digest : groups.of(some);
    }

    /** The same state, as a rollback reaches it by an empty delta from the version restored. */
    public Table restoredAs(long rollback, long restored) {
      return new Table(
          logId, rollback, restored, position, chain, digest, rows, rowBytes, groups, held);
    }

    /** Reserved: 9 for the table's name. */
    void write(FieldWriter out) {
      out.uuid(1, logId).uint(2, version).uint(3, base).uint(4, position).fixed(5, chain);
      out.value(6, digest, Digest::encode).uint(7, rows).uint(8, rowBytes);
      groups.write(out, 10);
      held.write(out, 12);
    }

    static Table read(FieldReader in) {
      return new Table(
          in.uuid(1),
          in.uint(2),
          in.uint(3),
          in.uint(4),
          in.fixed(5),
          in.value(6, Digest::decode),
          in.uint(7),
          in.uint(8),
          GroupDigests.read(in, 10),
          Groups.read(in, 12));
    }

    /** As releases up to 0.3.0 stored it. */
    static Table decode(Decoder in) {
      return new Table(
          in.uuid(),
          in.varint(),
          in.varint(),
          in.varint(),
          in.i64(),
          Digest.decode(in),
          in.varint(),
          in.varint());
    }
  }

  /**
   * One chunk, which covers the shards or the log positions from {@code from} up to {@code to}. The
   * chunks of a table cover every shard that it holds once, in order. An image's names cover none.
   *
   * @param rawBytes its size before compression; for rows, about their size in a table
   * @param digest that of its rows, if it is of a snapshot and its writer stated it
   * @param small a count that stands for the whole table. Only a first chunk has one, and none from
   *     before release 0.5.1
   */
  public record Chunk(
      ChunkId id,
      int bytes,
      int rawBytes,
      long from,
      long to,
      @Nullable Digest digest,
      @Nullable SmallRows small) {
    public Chunk(ChunkId id, int bytes, int rawBytes, long from, long to) {
      this(id, bytes, rawBytes, from, to, null, null);
    }

    /** The same with its digest, given that of every shard of the snapshot. */
    public Chunk digestedFrom(List<Digest> shards) {
      Digest sum = shards.subList((int) from, (int) to).stream().reduce(Digest.ZERO, Digest::plus);
      return new Chunk(id, bytes, rawBytes, from, to, sum, small);
    }

    void write(FieldWriter out) {
      out.value(1, id, ChunkId::encode).uint(2, bytes).uint(3, rawBytes).uint(4, from).uint(5, to);
      if (digest != null) {
        out.value(6, digest, Digest::encode);
      }
      out.message(7, small, SmallRows::write);
    }

    static Chunk read(FieldReader in) {
      return new Chunk(
          in.value(1, ChunkId::decode),
          in.upTo(2, Limits.CHUNK_BYTES),
          in.upTo(3, Limits.CHUNK_BYTES),
          in.uint(4),
          in.uint(5),
          in.has(6) ? in.value(6, Digest::decode) : null,
          in.optionalMessage(7, SmallRows::read));
    }

    /** As releases up to 0.3.0 stored it. */
    static Chunk decode(Decoder in) {
      return new Chunk(
          ChunkId.decode(in),
          in.upTo(Limits.CHUNK_BYTES),
          in.upTo(Limits.CHUNK_BYTES),
          in.varint(),
          in.varint());
    }
  }

  /** Whether a keeper of these groups keeps this chunk. One that has no rows is every keeper's. */
  public boolean isKeptFor(Groups groups, Chunk chunk) {
    return table == null || groups.overlaps(chunk);
  }

  /** The size of all chunks as they travel. */
  public long bytes() {
    return chunks.stream().mapToLong(Chunk::bytes).sum();
  }

  public byte[] toBytes() {
    return FieldWriter.toBytes(FORMAT, this::write);
  }

  public static Manifest fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in -> {
          int format = in.format("manifest", PLAIN_FORMAT, FORMAT);
          return format == FORMAT ? read(Features.checked(in.fields())) : decode(in, format);
        });
  }

  private void write(FieldWriter out) {
    out.message(1, table, Table::write).messages(2, chunks, Chunk::write);
    out.message(3, cursors, Cursors::write);
  }

  private static Manifest read(FieldReader in) {
    return new Manifest(
        in.optionalMessage(1, Table::read),
        in.messages(2, Chunk::read),
        in.optionalMessage(3, Cursors::read));
  }

  /** As releases up to 0.3.0 stored it. */
  private static Manifest decode(Decoder in, int format) {
    return new Manifest(
        in.optional(Table::decode),
        in.list(Chunk::decode),
        format == PLAIN_FORMAT ? null : PositionalCursors.decode(in));
  }
}
