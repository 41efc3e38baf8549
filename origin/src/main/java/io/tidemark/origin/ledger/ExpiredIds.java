package io.tidemark.origin.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import java.util.LinkedHashMap;

/**
 * How far the latest generated ids had come when they expired. By that a writer tells, with no
 * clock, whether the log still has all that it confirmed, or has gone back to an older copy.
 */
final class ExpiredIds {
  /** All ids of an old copy can expire at once, and must then outlast as many new ones. */
  static final int CAP = 2 * Writers.GENERATED_CAP;

  /** In place of a next number. */
  static final long UNKNOWN = 0;

  private record Ended(long serial, long lastSeq) {}

  /** By the hash of the id, the oldest first. */
  private final LinkedHashMap<Long, Ended> ended = new LinkedHashMap<>();

  /** Every id with a higher serial that this log has given is in use, or is listed. */
  private long highestUnlisted;

  void add(String id, long serial, long lastSeq) {
    ended.put(hash(id), new Ended(serial, lastSeq));
    if (ended.size() > CAP) {
      unlistedThrough(ended.pollFirstEntry().getValue().serial);
    }
  }

  void unlistedThrough(long serial) {
    highestUnlisted = Math.max(highestUnlisted, serial);
  }

  /** For an id that is not in use. It is 1 if this log has never given it. */
  long nextSeq(String id, long serial) {
    Ended known = ended.get(hash(id));
    return known != null ? known.lastSeq + 1 : serial > highestUnlisted ? 1 : UNKNOWN;
  }

  private static long hash(String id) {
    return ChunkId.of(id.getBytes(UTF_8)).a();
  }

  void write(FieldWriter out) {
    out.uint(1, highestUnlisted);
    ended.forEach((hash, each) ->
        out.message(2, to -> to.fixed(1, hash).uint(2, each.serial).uint(3, each.lastSeq)));
  }

  static ExpiredIds read(FieldReader in) {
    var ids = new ExpiredIds();
    ids.highestUnlisted = in.uint(1);
    in.forEach(2, each -> ids.ended.put(each.fixed(1), new Ended(each.uint(2), each.uint(3))));
    return ids;
  }

  /** As releases up to 0.3.0 stored it. */
  static ExpiredIds decode(Decoder in) {
    var ids = new ExpiredIds();
    ids.highestUnlisted = in.varint();
    for (int left = in.count(); left > 0; left--) {
      ids.ended.put(in.i64(), new Ended(in.varint(), in.varint()));
    }
    return ids;
  }
}
