package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.ErasureWatch;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.api.erasure.Screen;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Cursors;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.log.Authors;
import io.tidemark.publish.work.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Notes where sources and named writers stand after new erasures, and which of them have changed
 * those keys since.
 */
record Watcher(BuildSite site, Job job) {
  /**
   * Each watch holds every source's offset for good. So the last one is continued, unless that
   * means reading more changes than this.
   */
  private static final long MAX_BRIDGED = 32_000_000;

  private record Later(KeyHash key, String source, long offset) {}

  /** The list, with a watch on its erasures after a position from which the log is held. */
  ErasureList watch(ErasureList list, long listedAt) {
    // In this order, the offsets are past the erasures and proofs, and the head is past the
    // offsets.
    job.await(site.versions().sync());
    Map<String, Long> behind = behind(list);
    var offsets = new HashMap<>(site.sources().offsets());
    offsets.remove(Copy.SOURCE);
    site.sources()
        .cursors()
        .writers()
        .forEach(writer -> offsets.put(Screen.ofWriter(writer.name()), writer.seq()));
    long head = job.await(site.versions().sync());

    var watches = new ArrayList<>(list.erasureHistory().watches());
    ErasureWatch before =
        !watches.isEmpty() && continues(watches.getLast(), listedAt)
            ? watches.removeLast()
            : new ErasureWatch(listedAt, listedAt, listedAt, new Screen(Map.of(), Map.of()));
    for (ErasureWatch earlier : watches) {
      earlier
          .seen()
          .through()
          .forEach((name, end) -> {
            if (Screen.isWriter(name)) {
              offsets.remove(name, end);
            }
          });
    }
    var keys = new HashMap<>(before.seen().keys());
    keys.keySet().removeIf(key -> erasedAt(list, key) > before.through());
    site.workers()
        .eachStretch(
            job,
            site.log(),
            Math.min(before.read(), listedAt),
            head,
            batches -> find(batches, list, before.after()),
            found -> found.forEach(later -> note(later, keys)));
    watches.add(new ErasureWatch(before.after(), list.position(), head, new Screen(offsets, keys)));
    watches.replaceAll(watch -> watch.withBacklogs(behind, offsets));
    return list.with(list.erasureHistory().withWatches(watches));
  }

  /** The same for a list with no new erasures, whose feeds may have come further since. */
  ErasureList watchBacklogs(ErasureList list) {
    var watches = new ArrayList<>(list.erasureHistory().watches());
    if (watches.isEmpty()) {
      return list;
    } else if (!list.erasureHistory().behind().isEmpty()
        && continues(watches.getLast(), job.await(site.versions().sync()))) {
      return watch(list, watches.getLast().read());
    }
    Map<String, Long> behind = behind(list);
    Map<String, Long> offsets = site.sources().offsets();
    watches.replaceAll(watch -> watch.withBacklogs(behind, offsets));
    return list.with(list.erasureHistory().withWatches(watches));
  }

  private Map<String, Long> behind(ErasureList list) {
    return site.sources().behind(Math.min(list.position(), site.erasures().state().last()));
  }

  private boolean continues(ErasureWatch last, long listedAt) {
    return listedAt - last.read() <= MAX_BRIDGED
        && last.read() >= Math.max(site.log().after(), site.catalog().logAfter());
  }

  private static long erasedAt(ErasureList list, KeyHash key) {
    ErasureList.Entry entry = list.find(key);
    return entry == null ? 0 : entry.position();
  }

  private static void note(Later later, Map<KeyHash, Map<String, Long>> keys) {
    var firsts = new HashMap<>(keys.getOrDefault(later.key(), Map.of()));
    firsts.merge(later.source(), later.offset(), Math::min);
    keys.put(later.key(), firsts);
  }

  private static List<Later> find(List<Batch> batches, ErasureList list, long erasedAfter) {
    KeyHash.Hasher hasher = list.hasher();
    var found = new ArrayList<Later>();
    for (Batch batch : batches) {
      long after = batch.after();
      Batch.Contents contents = batch.contents();
      Authors authors = null;
      for (Write write : contents.writes()) {
        boolean plain = write.source().isEmpty();
        boolean counts = plain ? !contents.stated().writers().isEmpty() : !isReplay(write);
        for (int i = 0; counts && i < write.changes().size(); i++) {
          KeyHash key = hasher.of(write.changes().get(i).key());
          long erased = erasedAt(list, key);
          if (erased <= erasedAfter || erased > after + i) {
            continue;
          }
          if (wasLeftOut(write.changes().get(i))) {
            if (!plain) {
              found.add(new Later(key, Screen.leftOutOf(write.source()), write.offsets().get(i)));
            }
          } else if (plain) {
            authors = authors == null ? new Authors(contents) : authors;
            found.addAll(byWriters(key, authors.of(write), contents.stated().writers()));
          } else {
            found.add(new Later(key, write.source(), write.offsets().get(i)));
          }
        }
        after += write.changes().size();
      }
    }
    return found;
  }

  /** It stands for a change that may have been older than the erasure. */
  private static boolean wasLeftOut(Change change) {
    return change.op() == Change.Op.REMOVE_TAGS && change.tags().encoded().length == 0;
  }

  /** A write with no known author may be any of these writers', under any number so far. */
  private static List<Later> byWriters(
      KeyHash key, Cursors.@Nullable Writer author, List<Cursors.Writer> stated) {
    if (author != null) {
      return List.of(new Later(key, Screen.ofWriter(author.name()), author.seq()));
    }
    var found = new ArrayList<Later>();
    for (Cursors.Writer writer : stated) {
      String sender = Screen.ofWriter(writer.name());
      found.add(new Later(key, sender, writer.seq() + 1));
      found.add(new Later(key, Screen.doubtOf(sender), writer.seq()));
    }
    return found;
  }

  /** Its old offset says nothing of the records that follow it in the source. */
  private static boolean isReplay(Write write) {
    return write.gap() < 0
        && !write.offsets().isEmpty()
        && write.offsets().getFirst().equals(write.offsets().getLast());
  }
}
