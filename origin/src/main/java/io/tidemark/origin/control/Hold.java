package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expiring lease that keeps the log after a position, and perhaps some chunks, on every origin.
 *
 * @param version whose chain it keeps; 0 if none
 * @param chain the version's when the hold was taken, so never past a cut
 * @param manifests others that it keeps
 */
public record Hold(
    String name,
    Kind kind,
    long position,
    long version,
    @Nullable VersionChain chain,
    List<ChunkId> manifests,
    long takenMillis,
    long expiresMillis) {
  /** As a position: the head when the hold is taken. */
  public static final long HEAD = -1;

  /** As a version: the live one, if any. */
  public static final long LIVE = -1;

  public static final long NO_VERSION = 0;

  /** Begins the name of a {@link Kind#PUBLISH} hold for work that builds nothing. */
  public static final String EXPORT = "export-";

  /** Who holds. */
  public enum Kind {
    CUT,
    /** A publish, rollback or export under way. */
    PUBLISH,
    /** Subscribers that are still loading what the catalog no longer offers. */
    DOWNLOAD,
    /** Chunks on their way to a majority. It keeps the version whose chain they extend, if any. */
    REPLICATION,
    /** Marks a cut whose rows or changes have been read. It ends with the cut. */
    READ,
    /**
     * Work that reads stored chains, and the log from their snapshots on. Needs the feature {@code
     * release-5-1}.
     */
    CHAINS
  }

  /** The name of the hold that marks this cut as read. */
  public String readMark() {
    return "read-" + name;
  }

  public boolean marksAsRead(Hold cut) {
    return kind == Kind.READ && name.equals(cut.readMark());
  }

  /** The name of the hold that marks a later export of this cut, which gave another version. */
  public String rereadMark(long exported) {
    return readMark() + "/" + exported;
  }

  public boolean marksAsReread(Hold cut) {
    return kind == Kind.READ && name.equals(cut.rereadMark(version));
  }

  /** The position after which it keeps the log. */
  public long logAfter() {
    return chain == null ? position : Math.min(position, chain.snapshot().position());
  }

  /** The manifests of the version that it keeps. */
  public List<ChunkId> versionManifests() {
    return chain == null ? List.of() : chain.manifests();
  }

  Hold until(long millis) {
    return new Hold(name, kind, position, version, chain, manifests, takenMillis, millis);
  }

  void write(FieldWriter out) {
    out.string(1, name).constant(2, kind).uint(3, position).uint(4, version);
    VersionChain.write(chain, out, 5, 9);
    out.values(6, manifests, ChunkId::encode);
    out.uint(7, takenMillis).uint(8, expiresMillis);
  }

  static Hold read(FieldReader in) {
    return new Hold(
        in.string(1),
        in.constant(2, Kind.values()),
        in.uint(3),
        in.uint(4),
        VersionChain.read(in, 5, 9),
        in.values(6, ChunkId::decode),
        in.uint(7),
        in.uint(8));
  }

  /** As releases up to 0.3.0 stored it. */
  static Hold decode(Decoder in) {
    return new Hold(
        in.string(),
        in.constant(Kind.values()),
        in.varint(),
        in.varint(),
        VersionChain.ofNullable(in.optional(Transfer::decode)),
        in.list(ChunkId::decode),
        in.varint(),
        in.varint());
  }
}
