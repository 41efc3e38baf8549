package io.tidemark.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.EvictedNames;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Opens the bookmarks of one {@code --name}. Their names are stored, and must not change.
 *
 * @param name empty if none was given
 * @param earlierFollowers asks for {@link Bookmark#EARLIER_FOLLOWERS_PATH}
 * @param forgetsOldest whether a name is new though the {@link EvictedNames} may lack it
 */
public record LoadBookmarks(
    String name,
    Function<String, BookmarkClient> clients,
    Supplier<List<Cursors.Bookmark>> earlierFollowers,
    boolean forgetsOldest) {
  BookmarkClient open(String bookmark) {
    return clients.apply(bookmark);
  }

  LoadBookmarks unnamed() {
    return new LoadBookmarks("", clients, earlierFollowers, forgetsOldest);
  }

  List<LoadBookmarks> andUnnamed() {
    return name.isEmpty() ? List.of(this) : List.of(this, unnamed());
  }

  /**
   * Whether a bookmark existed before it was just seen to be unknown. Throws if the origins cannot
   * tell.
   *
   * @param subject the name or path by which the user knows it
   */
  boolean wasEvicted(BookmarkClient unknown, String subject) {
    EvictedNames evicted = bucketOf(unknown);
    if (evicted.contains(unknown.name())) {
      return true;
    } else if (evicted.isFull() && !forgetsOldest) {
      throw new Failure(
          "nothing was saved: this table has had about a million loads or more, and the origins cannot tell whether '%s' was among the oldest. If no job can retry a load that old, add --forget-oldest, which may stay in the command line"
              .formatted(subject));
    }
    return false;
  }

  /** The hashes among which an evicted one would be. */
  EvictedNames bucketOf(BookmarkClient bookmark) {
    return EvictedNames.parse(open(EvictedNames.bucketOf(bookmark.name())).read().note());
  }

  /**
   * For a load or follower of which nothing was found. Throws if some left nothing to find, unless
   * a user has given those up, now or before.
   */
  void requireAllRecorded(Bookmark unknown) {
    if (!unknown.afterReleaseTwo() && !unknown.afterUnhashed()) {
      return;
    } else if (!forgetsOldest) {
      throw new Failure(
          "nothing was saved: %s, so this input may have been saved before. If no job can send such input any more, add --forget-oldest, which this table needs only once after its upgrade has ended. To answer for this input alone, remove any lines that were saved, and use --again"
              .formatted(
                  unknown.afterReleaseTwo()
                      ? "release 0.2.0 loaded files into this table, and kept too little to recognise one that is corrected or has grown"
                      : "an earlier release evicted this table's oldest bookmarks, and may have kept no trace of them"));
    }
    // A kept answer would also cover what is evicted with no hash until the upgrade ends.
    if (!unknown.afterUnhashed() || unknown.unhashedEnded()) {
      open(EvictedNames.TRUSTED).set(EvictedNames.of(EvictedNames.TRUSTED).toNote());
    }
  }

  BookmarkClient ofLoad() {
    return open(Bookmark.OF_LOAD + id(new byte[0]));
  }

  /** Names the bookmark of the last load that read this file. */
  BookmarkClient ofLoadedFile(Path file) throws IOException {
    return open(Bookmark.OF_LOAD + unnamed().id(file.toRealPath()));
  }

  /** Names the bookmark of the last follower to start on this file, or this entry of a folder. */
  BookmarkClient ofFollowed(FileId file, String entry) {
    String subject = Bookmark.OF_FILE + file.inode() + "/" + file.bornMicros() + "/" + entry;
    return open(Bookmark.OF_LOAD + unnamed().id(subject.getBytes(UTF_8)));
  }

  /** Names the bookmark of the last follower to start under this name. */
  BookmarkClient ofFollowersName() {
    return open(Bookmark.OF_LOAD + id(Bookmark.OF_FILE.getBytes(UTF_8)));
  }

  /** See {@link UsedFlags}. */
  BookmarkClient ofLastStart(Path path) {
    return open(Bookmark.OF_LOAD + id(("start/" + path).getBytes(UTF_8)));
  }

  /** See {@link LastTarget}. */
  BookmarkClient ofLastTarget(Path given) {
    return open(Bookmark.OF_LOAD + id(("target/" + given).getBytes(UTF_8)));
  }

  /** Exists if the follower of this feed has recorded its {@link LastTarget}, or needed none. */
  BookmarkClient ofRecordedFeed(String feed) {
    return open(Bookmark.OF_LOAD + unnamed().id(("feed/" + feed).getBytes(UTF_8)));
  }

  /** See {@link LastTarget}. */
  BookmarkClient ofLastQuestion(Path given) {
    return open(Bookmark.OF_LOAD + id(("question/" + given).getBytes(UTF_8)));
  }

  /**
   * Exists if a load with no name has saved this file, when it began with that encoded change. It
   * has no note, so that it never pushes out the bookmark of a named load.
   */
  BookmarkClient ofUnnamedLoad(Path file, byte[] first) throws IOException {
    byte[] subject = new Encoder().string(file.toRealPath().toString()).bytes(first).toBytes();
    return open("unnamed/" + unnamed().id(subject));
  }

  /** The path must have its folder's real path. */
  public BookmarkClient ofFollower(Path path) {
    return open(Bookmark.OF_FILE + id(path));
  }

  ChunkId id(Path path) {
    return id(path.toString().getBytes(UTF_8));
  }

  ChunkId id(byte[] subject) {
    return ChunkId.of(new Encoder().bytes(subject).string(name).toBytes());
  }
}
