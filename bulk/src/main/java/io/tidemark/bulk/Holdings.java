package io.tidemark.bulk;

import io.tidemark.core.Groups;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What this node has of one manifest, on disk or in memory, and what it still wants of it. */
final class Holdings {
  private static final Logger LOG = LoggerFactory.getLogger(Holdings.class);
  private static final int MAX_WITHOUT_DISK = 8;

  /**
   * Such a delta would fill a host's link, and be over before the stream's delay had slowed it. So
   * it comes a chunk at a time, unless that takes too long.
   */
  private static final long SMALL_DELTA_BYTES = 16 << 20;

  private static final Duration ONE_AT_A_TIME = Duration.ofSeconds(1);

  /** Hears of chunks that come on offer or go. */
  interface Listener {
    void onScanned();

    void onGained(int chunk);

    void onLost(int chunk);
  }

  private final SwarmHost site;
  private final ChunkId id;
  private final Listener listener;
  private final Shelf shelf;
  private final List<OpenDownload> downloads = new ArrayList<>();
  private final BitSet stored = new BitSet();

  /** Being hashed or written. */
  private final BitSet landing = new BitSet();

  /** Lost to damage, which an origin makes good unasked. */
  private final BitSet damaged = new BitSet();

  /** All that its children have asked a relay of a placed table for. */
  private final BitSet forChildren = new BitSet();

  /** The chunks of {@link #keptGroups}. */
  private final BitSet kept = new BitSet();

  private @Nullable Groups keptGroups;

  /** Chunks that the disk would not take, oldest first. */
  private final LinkedHashMap<Integer, byte[]> unstored = new LinkedHashMap<>();

  private @Nullable Manifest manifest;
  private byte[] manifestBytes = new byte[0];
  private Chunks.@Nullable Fetch wantAll;
  private int meanChunkBytes;
  private long landingBytes;
  private long oneAtATimeUntil = Long.MIN_VALUE;
  private boolean loaded;

  Holdings(SwarmHost site, ChunkId id, Listener listener) {
    this.site = site;
    this.id = id;
    this.listener = listener;
    this.shelf = new Shelf(site, id);
    rescan();
  }

  /** Whether the disk has been looked at. */
  boolean isLoaded() {
    return loaded;
  }

  boolean hasManifest() {
    return manifest != null;
  }

  byte[] manifestBytes() {
    return manifestBytes;
  }

  int size() {
    return manifest == null ? 0 : manifest.chunks().size();
  }

  int meanChunkBytes() {
    return meanChunkBytes;
  }

  Manifest.Chunk chunk(int index) {
    Decoder.require(index < size(), "no such chunk");
    return Objects.requireNonNull(manifest).chunks().get(index);
  }

  /** The chunks on disk. Not to be changed. */
  BitSet stored() {
    return stored;
  }

  /** The chunks that a download could be handed now. */
  BitSet atHand() {
    BitSet result = ChunkSets.copy(stored);
    unstored.keySet().forEach(result::set);
    return result;
  }

  void add(OpenDownload download) {
    downloads.add(download);
    site.wake();
    changed();
  }

  void remove(OpenDownload download) {
    downloads.remove(download);
    site.wake();
  }

  boolean hasDownloads() {
    return !downloads.isEmpty();
  }

  void wantAll(Chunks.@Nullable Fetch urgency) {
    wantAll = urgency;
    site.wake();
  }

  void wantForChildren(BitSet chunks) {
    forChildren.or(chunks);
    site.wake();
  }

  void forgetChildren() {
    forChildren.clear();
  }

  /** The chunks of {@link SwarmHost#kept}. Not to be changed. */
  private BitSet kept() {
    Groups groups = site.kept();
    if (manifest != null && !groups.equals(keptGroups)) {
      keptGroups = groups;
      for (int i = 0; i < size(); i++) {
        kept.set(i, groups.isAll() || groups.overlaps(chunk(i)));
      }
    }
    return kept;
  }

  /** An origin has no room for a placed table's rows, so what it reads goes through its memory. */
  boolean passesThrough() {
    return site.self.role() == Role.ORIGIN
        && site.isPlaced()
        && manifest != null
        && manifest.table() != null;
  }

  private boolean stores() {
    return site.disk.works() && !passesThrough();
  }

  /** Chunks that only pass through are of no use to a download that nobody reads. */
  private Stream<OpenDownload> takers() {
    return downloads.stream().filter(download -> !passesThrough() || download.isRead());
  }

  Chunks.Fetch urgency() {
    Chunks.Fetch most = wantAll == null ? Chunks.Fetch.BACKGROUND : wantAll;
    for (OpenDownload download : downloads) {
      most = download.isRemote() ? most.atLeast(download.urgency()) : most;
    }
    return most;
  }

  /** Whether anything is still to come from other nodes. */
  boolean wantsMore() {
    if (manifest == null) {
      return wantAll != null || downloads.stream().anyMatch(OpenDownload::isRemote);
    }
    // A reader takes a chunk at a time, and must not have to find its sources again for each.
    return !missing(false).isEmpty()
        || (passesThrough()
            && downloads.stream().anyMatch(each -> each.isRemote() && !each.untaken().isEmpty()));
  }

  /** The groups that it has more to fetch of: all, unless the manifest is here and a table's. */
  Groups wantedGroups() {
    return manifest == null || manifest.table() == null
        ? Groups.ALL
        : missing(false).stream()
            .mapToObj(index -> Groups.of(chunk(index)))
            .reduce(Groups.NONE, Groups::or);
  }

  /** The chunks to request now, as a set of the caller's own. */
  BitSet needed() {
    BitSet result = missing(unstored.size() >= MAX_WITHOUT_DISK);
    result.andNot(landing);
    return result;
  }

  /** Without a disk, whoever takes the chunks sets the pace. */
  boolean hasRoomBeside(int chunksUnderWay) {
    return site.now() < oneAtATimeUntil
        ? chunksUnderWay == 0
        : stores() || chunksUnderWay < MAX_WITHOUT_DISK;
  }

  int chunksInMemory() {
    return landing.cardinality();
  }

  long bytesInMemory() {
    return landingBytes + unstored.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  /** Takes the manifest from another node, once its hash has been checked. */
  void receiveManifest(byte[] bytes) {
    Manifest received = Manifest.fromBytes(bytes);
    boolean delta = received.table() != null && received.table().base() != 0;
    if (delta && received.bytes() <= SMALL_DELTA_BYTES && site.self.role() == Role.SUBSCRIBER) {
      oneAtATimeUntil = site.now() + ONE_AT_A_TIME.toNanos();
    }
    hold(received, bytes);
    rescan();
    changed();
  }

  /** Takes a chunk from another node. */
  void receive(int index, byte[] bytes, Runnable ifCorrupt) {
    if (stored.get(index) || landing.get(index)) {
      return;
    }
    landing.set(index);
    landingBytes += bytes.length;
    shelf.put(
        chunk(index),
        bytes,
        stores(),
        outcome -> {
          landing.clear(index);
          landingBytes -= bytes.length;
          switch (outcome) {
            case CORRUPT -> ifCorrupt.run();
            case STORED -> gain(index);
            case NOT_STORED -> unstored.put(index, bytes);
          }
          if (outcome != Shelf.Outcome.CORRUPT) {
            List.copyOf(downloads).forEach(download -> download.offer(index, bytes));
          }
          changed();
        });
  }

  /** Reads a chunk that is at hand. The result is null if it turns out to be lost. */
  void read(int index, Consumer<byte @Nullable []> then) {
    byte[] inMemory = unstored.get(index);
    if (inMemory != null) {
      site.later(Duration.ZERO, () -> then.accept(inMemory));
    } else {
      shelf.read(chunk(index), bytes -> then.accept(orLose(index, bytes)));
    }
  }

  /** Reads a block as a frame. The result is null if it is not here. */
  void readBlock(BulkMessage.BlockId block, Consumer<byte @Nullable []> then) {
    if (stored.get(block.chunk())) {
      shelf.readFrame(
          chunk(block.chunk()), block, frame -> then.accept(orLose(block.chunk(), frame)));
    } else {
      then.accept(null);
    }
  }

  /** Checks stored chunks and syncs them. Some may be lost by it, even if it reports no failure. */
  void secure(BitSet chunks, Consumer<@Nullable Exception> then) {
    shelf.secure(Objects.requireNonNull(manifest), manifestBytes, chunks, this::lose, then);
  }

  void mendFiles() {
    if (manifest != null) {
      shelf.mendFiles(
          manifestBytes, () -> LOG.warn("A file of {} was damaged on disk, and is mended", id));
    }
  }

  /** Looks at the disk again, as it has recovered or been written to. */
  void rescan() {
    shelf.scan(
        manifest == null ? null : manifestBytes,
        found -> {
          loaded = true;
          listener.onScanned();
          if (found != null) {
            hold(found.manifest(), found.bytes());
            ChunkSets.minus(found.chunks(), stored).stream().forEach(this::gain);
          }
          changed();
        });
  }

  /** Lets the downloads see what is new. */
  void changed() {
    if (stores() && !unstored.isEmpty()) {
      var waiting = new LinkedHashMap<>(unstored);
      unstored.clear();
      waiting.forEach((index, bytes) -> receive(index, bytes, () -> {}));
    }
    if (loaded) {
      if (manifest == null || stored.cardinality() < size()) {
        BitSet absent = ChunkSets.copy(stored);
        absent.flip(0, size());
        site.incomplete.put(id, new Lack(absent));
      } else {
        site.incomplete.remove(id);
      }
      if (manifest != null && ChunkSets.minus(kept(), stored).isEmpty()) {
        site.whole.add(id);
      } else {
        site.whole.remove(id);
      }
      List.copyOf(downloads).forEach(download -> download.advance(manifest));
    }
    trimUnstored();
    if (!stores() || site.intake.isShortOfMemory() || (landing.isEmpty() && !wantsMore())) {
      site.wake();
    }
  }

  void close() {
    List.copyOf(downloads).forEach(OpenDownload::abandon);
    shelf.close();
    site.manifests.remove(id);
    site.whole.remove(id);
    site.incomplete.remove(id);
  }

  private void hold(Manifest found, byte[] bytes) {
    manifest = found;
    site.manifests.put(id, found);
    manifestBytes = bytes;
    meanChunkBytes = (int) (found.bytes() / Math.max(1, size()));
  }

  private BitSet missing(boolean awaitedOnly) {
    var result = new BitSet();
    if (stores()) {
      result.or(damaged);
      if (wantAll != null) {
        result.or(kept());
        result.or(forChildren);
      }
    }
    for (OpenDownload download : passesThrough() ? takers().toList() : downloads) {
      if (download.isRemote() && (!awaitedOnly || download.isAwaited())) {
        result.or(stores() ? download.wanted() : download.untaken());
      }
    }
    result.andNot(atHand());
    return result;
  }

  /** Drops what everyone has taken, and what one download has left lying while others went on. */
  private void trimUnstored() {
    unstored
        .keySet()
        .removeIf(index -> takers().noneMatch(download -> download.untaken().get(index)));
    while (unstored.size() > 2 * MAX_WITHOUT_DISK) {
      unstored.pollFirstEntry();
    }
  }

  private void gain(int index) {
    stored.set(index);
    damaged.clear(index);
    unstored.remove(index);
    listener.onGained(index);
  }

  private byte @Nullable [] orLose(int index, byte @Nullable [] bytes) {
    if (bytes == null) {
      lose(index);
    }
    return bytes;
  }

  private void lose(int index) {
    if (stored.get(index)) {
      if (site.disk.works() && shelf.isFirstDamage()) {
        LOG.warn("A chunk of {} is damaged on disk", id);
      }
      stored.clear(index);
      damaged.set(index, site.self.role().isRoot());
      listener.onLost(index);
      site.wake();
      site.later(Duration.ZERO, this::changed);
    }
  }
}
