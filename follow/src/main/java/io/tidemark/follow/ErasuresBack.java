package io.tidemark.follow;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Copy;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Cursors;
import io.tidemark.core.Deadlines;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.WholeLines;
import io.tidemark.transfer.backup.ErasureTransfer;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives the followed cluster the erasures that were made here, and this cluster's rows for keys
 * that stand erased. No publish can bring either. A list has only hashes, so the keys are looked
 * for in this cluster's log and in both tables.
 */
public record ErasuresBack(Upstream upstream, Origins origins) {
  /**
   * @param sent how many keys were changed there
   * @param unknown how many may still differ, as only their hashes are left
   * @param trimmed how many went without their tags that have deadlines
   */
  public record Result(int sent, long unknown, int trimmed) {}

  public Result send() throws IOException {
    LogCursors head = new Upstream(origins).cursors();
    if (head.cursors().lastErasure() == null) {
      return new Result(0, 0, 0);
    }
    Upstream.Look look = upstream.look();
    long copied = copied(head.cursors(), look);
    long position = head.cursors().position();
    ErasureList ours = ErasureTransfer.fetch(origins, head.logId(), position);
    ErasureList theirs = ErasureTransfer.fetch(upstream.origins(), look.log(), null);
    KeyHash.Hasher ourHasher = ours.hasher();
    KeyHash.Hasher theirHasher = theirs.hasher();

    Predicate<byte[]> listed = key -> ours.find(ourHasher.of(key)) != null;
    Map<Key, Tags> here = rows(origins, position, listed);
    Map<Key, Tags> there = rows(upstream.origins(), copied, listed);
    Set<Key> keys = logged(position);
    keys.addAll(here.keySet());
    keys.addAll(there.keySet());

    var rewrites = new Rewrites(upstream, copied);
    rewrites.resume(); // Another run may have begun since this one.
    var found = new HashSet<KeyHash>();
    int trimmed = 0;
    for (Key key : keys) {
      KeyHash hash = ourHasher.of(key.bytes());
      found.add(hash);
      boolean erasedThere = stands(theirs, theirHasher.of(key.bytes()));
      Tags row = here.get(key);
      boolean lifted = !stands(ours, hash);
      boolean differs =
          lifted
              ? erasedThere && ours.find(hash) != null
              : !(erasedThere && Objects.equals(row, there.get(key)));
      if (differs) {
        if (look.isRelease3() && row != null && row.hasDeadlines()) {
          row = lasting(row);
          trimmed++;
        }
        rewrites.add(key, row, lifted);
      }
    }
    boolean comparable = ours.sharesSecret(theirs);
    long unknown =
        ours.entries()
            .filter(key -> !found.contains(key.hash()))
            .filter(key -> key.lifted() == (comparable && stands(theirs, key.hash())))
            .count();
    return new Result(rewrites.finish(), unknown, trimmed);
  }

  /** The tags that have no deadline; null if there is none. */
  static @Nullable Tags lasting(Tags row) {
    var kept = new Tags.Builder();
    for (TagCursor tag = row.cursor(); tag.next(); ) {
      if (tag.deadline() == Deadlines.NEVER) {
        kept.put(tag.name(), tag.value());
      }
    }
    Tags rest = kept.build();
    return rest.equals(Tags.EMPTY) ? null : rest;
  }

  private static boolean stands(ErasureList list, KeyHash key) {
    return list.erasedAt(key) != ErasureList.NOT_ERASED;
  }

  /** The position there that these cursors reflect. */
  private static long copied(Cursors cursors, Upstream.Look look) {
    Map<String, Long> theirs =
        look.sources().stream()
            .collect(Collectors.toMap(Upstream.Source::name, Upstream.Source::offset));
    long copied = 0;
    for (Cursors.Source source : cursors.sources()) {
      if (source.name().equals(Copy.SOURCE)) {
        copied = source.offset();
      } else if (Math.min(source.lastChange(), source.offset())
          > theirs.getOrDefault(source.name(), Long.MAX_VALUE)) {
        throw new Failure(
            "the source %s is further here than in the followed cluster, which would apply its records twice: stop its connector here, and let the one there catch up"
                .formatted(source.name()));
      }
    }
    return copied;
  }

  /** The keys of the erasures, and of their liftings, that this cluster's log still has. */
  private Set<Key> logged(long through) throws IOException {
    var own = new Upstream(origins);
    long after = Math.min(through, own.logAfter());
    var keys = new HashSet<Key>();
    try (Reply log = own.log(own.look(), after, through)) {
      LoggedChange.forEach(
          WholeLines.exactly(through - after, log.body()),
          logged -> {
            if (logged.change().op().isListed()) {
              keys.add(Key.of(logged.change().key()));
            }
          });
    }
    return keys;
  }

  private static Map<Key, Tags> rows(Origins cluster, long at, Predicate<byte[]> wanted)
      throws IOException {
    var rows = new HashMap<Key, Tags>();
    ExportedRows.at(cluster, at)
        .forEach((key, tags) -> {
          if (wanted.test(key)) {
            rows.put(Key.of(key), tags);
          }
        });
    return rows;
  }
}
