package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.Encoder;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the followed files start, by which a copy of one is known under any name, or with none. A
 * file's first line leads to its follower's {@link Place}. For a copy that is shorter than that, or
 * older, its prints at 256 bytes, 512 and so on are listed too.
 */
public final class Openings {
  private static final long SHORTEST_BYTES = 256;

  /** A script may well send this many lines twice, or fewer. */
  private static final int COMMAND_LINES = 7;

  private final RunIndex runs;
  private final Directory directory;

  public Openings(RunIndex runs) {
    this.runs = runs;
    directory = new Directory("openings/", runs.markers());
  }

  /** Call it before the bytes between these offsets are saved. */
  void add(String follower, OpenFeed feed, long from, long to) throws IOException {
    if (from == 0 && to > 0) {
      put(key(0, feed.firstLine(to)), follower);
    }
    for (long offset = SHORTEST_BYTES; offset <= to; offset *= 2) {
      if (offset > from && isListed(feed, offset)) {
        put(key(offset, feed.print(offset)), follower);
      }
    }
  }

  private void put(long key, String word) {
    directory.put(key, word, there -> !word.equals(there));
  }

  /**
   * Throws if the input starts with lines that a follower has saved.
   *
   * @param id null for a pipe
   * @param load whether it is a whole input that is meant once. Any other may start like another
   *     feed of the same few lines
   * @param own the bookmark of the follower that asks, if one does
   */
  public void requireNoCopy(OpenFeed input, @Nullable FileId id, boolean load, @Nullable String own)
      throws IOException {
    long size = input.size();
    for (String follower : followers(input)) {
      String note = follower.equals(own) ? null : runs.markers().apply(follower).read().place();
      if (note == null || Bookmark.lastSure(note).isEmpty()) {
        continue;
      }
      for (Mark mark : Place.fromNote(Bookmark.lastSure(note)).marks().reversed()) {
        if (mark.state() != Mark.State.EARLIER
            && mark.offset() > 0
            && input.holds(mark)
            && ((id != null && id.mayBe(mark.file()))
                || input.isUnmistakable(mark.offset())
                || (load && mark.telling())
                || (size == mark.offset() && (load || mark.line() > COMMAND_LINES)))) {
          throw refusal("the lines up to " + mark.line());
        }
      }
    }
    long most = Long.highestOneBit(size);
    String follower = isListed(input, most) ? directory.get(key(most, input.print(most))) : null;
    if (follower != null && !follower.equals(own)) {
      throw refusal("most of these lines");
    }
  }

  /** Those of the files that start alike. Each key leads only to the last of them. */
  private Set<String> followers(OpenFeed input) throws IOException {
    var found = new LinkedHashSet<String>();
    Stream.ofNullable(directory.get(key(0, input.firstLine(input.size())))).forEach(found::add);
    for (long offset = SHORTEST_BYTES; offset <= input.size() && !found.isEmpty(); offset *= 2) {
      if (isListed(input, offset)) {
        String follower = directory.get(key(offset, input.print(offset)));
        if (follower == null) {
          break;
        }
        found.add(follower);
      }
    }
    return found;
  }

  private static boolean isListed(OpenFeed feed, long offset) throws IOException {
    return offset >= SHORTEST_BYTES && feed.isUnmistakable(offset);
  }

  private long key(long offset, long hash) {
    return runs.key(new Encoder().varint(offset).i64(hash).toBytes());
  }

  private static Failure refusal(String lines) {
    return new Failure(
        "nothing was saved: %s are those of a file that `write --follow` has read. If this is a copy of it, let that follower save the rest, or write only the lines that are not saved, with --again. To save all of it, add --again"
            .formatted(lines));
  }
}
