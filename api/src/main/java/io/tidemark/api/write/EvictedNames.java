package io.tidemark.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One bucket of a hash set of the bookmarks that were evicted. Each bucket is the note of a
 * bookmark, so snapshots, backups and standbys carry it. The hashes are stored, and must not
 * change.
 *
 * @param hashes oldest first
 */
public record EvictedNames(List<String> hashes) {
  /** It sorts first, so a batch states a new hash no later than the eviction. */
  private static final String PREFIX = "evicted/";

  /**
   * Exists once a name with no hash counts as new: either each eviction has left a hash, or a user
   * has given up the others. It is named as a bucket, so that it is kept and copied as one.
   */
  public static final String TRUSTED = PREFIX + "trusted";

  /** Stands in a backup for the loads of release 0.2.0, which no backup has. */
  public static final String RELEASE_TWO = PREFIX + "release-2";

  /** Fewer than the unfinished bookmarks that an origin keeps without the strict rules. */
  private static final int BUCKETS = 16_384;

  private static final String NEXT_TURN = "+";
  private static final int HASH_CHARACTERS = 6;
  private static final int CAPACITY = Bookmark.NOTE_BYTES / HASH_CHARACTERS;

  /** The name of the bookmark that holds the bucket of a load's bookmark. */
  public static String bucketOf(String load) {
    return PREFIX + Math.floorMod(ChunkId.of(load.getBytes(UTF_8)).a(), BUCKETS);
  }

  public static Cursors.Bookmark markOfReleaseTwo() {
    return new Cursors.Bookmark(RELEASE_TWO, 1, of(RELEASE_TWO).toNote());
  }

  public static boolean isBucket(String bookmark) {
    return bookmark.startsWith(PREFIX);
  }

  /** A bucket with that load alone. */
  public static EvictedNames of(String load) {
    byte[] hash = new Encoder().i64(ChunkId.of(load.getBytes(UTF_8)).b()).toBytes();
    return parse(Base64.getEncoder().encodeToString(hash).substring(0, HASH_CHARACTERS));
  }

  /** With an evicted pointer, and a second hash that says to which follower it led. */
  public EvictedNames plusPointer(String pointer, String follower) {
    String last = lastTurnOf(pointer);
    String turn = contains(last) && !lastLedTo(pointer, follower) ? last + NEXT_TURN : last;
    return plus(of(turn)).plus(of(turn + ">" + follower));
  }

  /** Whether a pointer led to this follower when it was last evicted. */
  public boolean lastLedTo(String pointer, String follower) {
    return contains(lastTurnOf(pointer) + ">" + follower);
  }

  /** No hash can be taken back, so a pointer gets a new name each time that it has a new target. */
  private String lastTurnOf(String pointer) {
    return contains(pointer + NEXT_TURN) ? lastTurnOf(pointer + NEXT_TURN) : pointer;
  }

  public static EvictedNames parse(@Nullable String note) {
    return new EvictedNames(
        note == null
            ? List.of()
            : IntStream.range(0, note.length() / HASH_CHARACTERS)
                .mapToObj(i -> note.substring(i * HASH_CHARACTERS, (i + 1) * HASH_CHARACTERS))
                .toList());
  }

  public String toNote() {
    return String.join("", hashes);
  }

  /** The union, without the oldest that do not fit. */
  public EvictedNames plus(EvictedNames later) {
    List<String> all = Stream.concat(hashes.stream(), later.hashes.stream()).distinct().toList();
    return new EvictedNames(all.subList(Math.max(0, all.size() - CAPACITY), all.size()));
  }

  public boolean contains(String load) {
    return hashes.containsAll(of(load).hashes);
  }

  /** Whether it may have dropped a hash, and so cannot show that any name is new. */
  public boolean isFull() {
    return hashes.size() >= CAPACITY;
  }
}
