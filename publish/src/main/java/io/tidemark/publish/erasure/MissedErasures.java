package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureEvent;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.source.Unusable;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Erasures;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.work.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The keys that other senders have erased since one feed last proved. Safe on any thread. */
final class MissedErasures {
  /** Bounds the memory for the keys themselves. Each counts with {@link #KEY_OVERHEAD_BYTES}. */
  private static final long MAX_KEY_BYTES = 2 << 20;

  private static final int KEY_OVERHEAD_BYTES = 64;

  /** Bounds what one write spends on keys that are known only by their hashes. */
  private static final long MAX_HASHES = 200_000;

  /** The feed has saved all that it had when the log stood here. */
  final long after;

  private final BuildSite site;
  private final Withholder restore;

  /** A followed file's changes have no source, so its own erasures are counted by their keys. */
  private final Map<ChunkId, Integer> own = new HashMap<>();

  private @Nullable ErasureList keys;
  private long read;
  private final Mentions mentions = new Mentions();
  private long keyBytes;
  private boolean someOnlyHashed;

  MissedErasures(BuildSite site, Withholder restore, long after) {
    this.restore = restore;
    this.site = site;
    this.after = after;
  }

  synchronized void expectOwn(byte[] key) {
    own.merge(ChunkId.of(key), 1, Integer::sum);
  }

  /** For an erasure that was expected, and has not been saved. */
  synchronized void withdrawOwn(byte[] key) {
    takeOwn(key);
  }

  /** Blocks while it reads what has been erased since the last call. */
  synchronized ErasureList keys(Set<String> ownSources) {
    Erasures state = site.erasures().state();
    ErasureList known = keys != null ? keys : listed(state, ownSources);
    long from = keys != null ? read : Math.max(after, state.listedAt());
    var found = new ArrayList<ErasureList.Entry>();
    find(from, state.last(), known.hasher(), ownSources, found);
    read = Math.max(from, state.last());
    keys = found.isEmpty() ? known : known.with(found, read);
    return keys;
  }

  /** Tells, for one write, which of its unusable records may name one of the {@link #keys}. */
  Predicate<Unusable> namedBy(ErasureList erased) {
    var hashed = new HashedMentions(erased, MAX_HASHES);
    return record -> {
      synchronized (this) {
        if (!someOnlyHashed) {
          return mentions.names(record);
        }
      }
      return hashed.mayName(record);
    };
  }

  private void seek(byte[] key) {
    keyBytes += key.length + KEY_OVERHEAD_BYTES;
    someOnlyHashed |= keyBytes > MAX_KEY_BYTES;
    if (!someOnlyHashed) {
      mentions.seek(key);
    }
  }

  /** Whether the log has dropped what it has yet to read. */
  synchronized boolean isOvertaken() {
    return keys != null && read < Math.min(site.log().after(), site.erasures().state().last());
  }

  private ErasureList listed(Erasures state, Set<String> ownSources) {
    if (state.list() == null || state.listedAt() <= after) {
      return ErasureList.empty(site.catalog().logId());
    }
    ErasureList all = new StoredErasures(site, new Job()).at(state, 0, _ -> {});
    long dropped = Math.max(site.log().after(), all.erasureHistory().since());
    long followed = site.sources().followedFeedsPassed();
    long copied =
        all.erasureHistory().events().stream()
            .filter(event -> event.followed() != ErasureEvent.NOT_COPIED)
            .mapToLong(ErasureEvent::through)
            .filter(through -> through <= followed)
            .reduce(after, Math::max);
    var found = new ArrayList<ErasureList.Entry>();
    all.entries()
        .filter(entry -> entry.position() > copied && entry.position() <= dropped)
        .forEach(found::add);
    someOnlyHashed = !found.isEmpty();
    long from = Math.max(after, dropped);
    KeyHash.Hasher hasher = all.hasher();
    for (ErasureEvent event : all.erasureHistory().events()) {
      find(Math.max(from, event.after()), event.through(), hasher, ownSources, found);
    }
    return all.withoutKeys().with(found, state.listedAt());
  }

  private void find(
      long from,
      long through,
      KeyHash.Hasher hasher,
      Set<String> ownSources,
      List<ErasureList.Entry> found) {
    site.log()
        .range(from, through)
        .forEachRemaining(batch -> {
          var erasures = new ArrayList<Logged>();
          Logged.forEach(
              batch,
              from,
              through,
              logged -> {
                if (logged.change().op() == Change.Op.ERASE && !isOwn(logged, ownSources)) {
                  erasures.add(logged);
                }
              });
          if (!erasures.isEmpty() && !wasPassedOnThePrimary(batch)) {
            Set<Long> repeats = after == 0 ? restore.repeatsIn(batch) : Set.of();
            erasures.removeIf(erasure -> repeats.contains(erasure.position()));
            for (Logged erasure : erasures) {
              byte[] key = erasure.change().key();
              found.add(new ErasureList.Entry(hasher.of(key), erasure.position()));
              seek(key);
            }
          }
        });
  }

  private boolean wasPassedOnThePrimary(Batch batch) {
    return batch.through() <= site.sources().followedFeedsPassed()
        && StoredErasures.followed(batch.contents()) != ErasureEvent.NOT_COPIED;
  }

  private boolean isOwn(Logged erasure, Set<String> ownSources) {
    if (!erasure.source().isEmpty()) {
      return ownSources.contains(erasure.source());
    }
    return takeOwn(erasure.change().key());
  }

  private boolean takeOwn(byte[] erased) {
    ChunkId key = ChunkId.of(erased);
    boolean expected = own.containsKey(key);
    own.computeIfPresent(key, (_, count) -> count > 1 ? count - 1 : null);
    return expected;
  }
}
