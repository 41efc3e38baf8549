package io.tidemark.follow;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Receipt;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Change;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Encoder;
import io.tidemark.core.RowEditor;
import io.tidemark.core.Tags;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.WholeLines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Erases keys in the followed cluster and puts their rows back, as they were at one of its
 * positions. Its connectors run on, so whatever they have changed since is put on top.
 *
 * <p>A write wipes out a change that slips in just before it, and is then made again. A bookmark
 * names each write until that is checked, so the next run can finish what a killed one left.
 */
public final class Rewrites {
  private static final int WRITE_KEYS = 10_000;
  private static final int WRITE_BYTES = 4 << 20;
  private static final int ROUNDS = 200;
  private static final String BOOKMARK = "erasures-back";

  private final Upstream upstream;
  private final long position;
  private final FarBookmark bookmark;
  private final Map<Key, List<Change>> pending = new HashMap<>();
  private long bytes;
  private int keys;

  Rewrites(Upstream upstream, long position) {
    this.upstream = upstream;
    this.position = position;
    bookmark = new FarBookmark(upstream, BOOKMARK);
  }

  /** Puts back what the last write of an earlier run may have wiped out. */
  public static void resume(Upstream upstream) throws IOException {
    new Rewrites(upstream, 0).resume();
  }

  public void resume() throws IOException {
    String note = bookmark.note();
    if (note.isEmpty()) {
      return;
    }
    long read = Long.parseLong(note.substring(0, note.indexOf(' ')));
    if (read < upstream.logAfter()) {
      bookmark.move(Bookmark.FINISHED, List.of());
      throw new Failure(
          "an earlier run was stopped after position %d of the followed log, which no longer reaches that far. A change that an erased key got just then may be lost. Run this again to go on"
              .formatted(read));
    }
    var write = new ArrayList<LoggedChange>();
    var found = new ArrayList<LoggedChange>();
    forEach(
        read,
        upstream.look().head(),
        logged -> {
          write.add(logged);
          if (logged.endsWrite()) {
            List<Change> changes = write.stream().map(LoggedChange::change).toList();
            if (found.isEmpty() && note.equals(note(read, changes))) {
              found.addAll(write);
            }
            write.clear();
          }
        });
    if (found.isEmpty()) {
      throw new Failure("the followed log lacks the write that its bookmark names: " + note);
    }
    for (LoggedChange each : found) {
      pending
          .computeIfAbsent(Key.of(each.change().key()), _ -> new ArrayList<>())
          .add(each.change().at(0));
    }
    pending.keySet().retainAll(gather(read, found.getFirst().position() - 1));
    settle(found.getLast().position());
  }

  /** Names a write, and the position up to which it has the log's changes. */
  private static String note(long read, List<Change> changes) {
    return read + " " + ChunkId.of(new Encoder().list(changes, Change::encode).toBytes()).a();
  }

  /**
   * @param row null if there is none
   */
  void add(Key key, @Nullable Tags row, boolean lifted) throws IOException {
    var changes = new ArrayList<>(List.of(Change.erase(key.bytes())));
    if (lifted) {
      changes.add(Change.unerase(key.bytes()));
    }
    if (row != null) {
      changes.add(Change.put(key.bytes(), row));
    }
    pending.put(key, changes);
    keys++;
    bytes += changes.stream().mapToLong(Change::size).sum();
    if (pending.size() == WRITE_KEYS || bytes >= WRITE_BYTES) {
      flush();
    }
  }

  /** Returns how many keys there were. */
  int finish() throws IOException {
    flush();
    return keys;
  }

  private void flush() throws IOException {
    settle(position);
    bytes = 0;
  }

  /** Saves the pending keys, which have the log's changes up to this position. */
  private void settle(long from) throws IOException {
    long read = from;
    for (int round = 0; !pending.isEmpty(); round++) {
      if (round == ROUNDS) {
        throw new Failure(
            "%,d erased keys keep changing in the followed cluster, and lack their latest changes there: pause its connectors, and run this again"
                .formatted(pending.size()));
      }
      long head = upstream.look().head();
      gather(read, head);
      List<Change> changes = pending.values().stream().flatMap(Rewrites::folded).toList();
      Receipt saved = bookmark.move(note(head, changes), changes);
      pending.keySet().retainAll(gather(head, saved.after()));
      read = saved.after() + saved.count();
    }
    if (!bookmark.note().isEmpty()) {
      bookmark.move(Bookmark.FINISHED, List.of());
    }
  }

  /**
   * A key's erasures, and then the row that its changes give at their own times. An increment that
   * was sent again would be saved later, and could find its counter expired.
   */
  static Stream<Change> folded(List<Change> changes) {
    byte[] key = changes.getFirst().key();
    var editor = new RowEditor().loadAbsent(key);
    changes.forEach(editor::apply);
    return Stream.concat(
        changes.stream().filter(change -> change.op().isListed()).map(change -> change.at(0)),
        Stream.ofNullable(editor.tags()).map(row -> Change.put(key, row)));
  }

  /** Adds the changes that this stretch of the log has for pending keys, and returns those keys. */
  private Set<Key> gather(long after, long through) throws IOException {
    var changed = new HashSet<Key>();
    forEach(
        after,
        through,
        logged -> {
          var key = Key.of(logged.change().key());
          List<Change> changes = pending.get(key);
          if (changes != null && !logged.isSweep()) {
            changes.add(logged.change());
            changed.add(key);
          }
        });
    return changed;
  }

  private void forEach(long after, long through, Consumer<LoggedChange> visitor)
      throws IOException {
    try (Reply log = upstream.log(upstream.look(), after, through)) {
      LoggedChange.forEach(WholeLines.exactly(through - after, log.body()), visitor);
    }
  }
}
