package io.tidemark.bulk;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one manifest. Safe on any thread; every call may block.
 *
 * <ul>
 *   <li>{@code NAME.manifest} holds the manifest, which its name checks.
 *   <li>{@code NAME.chunks} holds chunks in the order they came. After each block comes its {@link
 *       Checksum}.
 *   <li>{@code NAME.index} holds a format byte, then a hash and an offset for each chunk.
 *   <li>{@code NAME.durable}, if it is there, holds how long the chunks' file was when it last had
 *       every chunk and was synced. What lies beyond may be readable and yet not on disk.
 * </ul>
 *
 * <p>Every read is checked, so writes need no order: a torn one costs only its own chunk.
 */
final class ChunkFile {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkFile.class);
  static final String CHUNKS = ".chunks";
  static final String INDEX = ".index";
  static final String MANIFEST = ".manifest";
  static final String DURABLE = ".durable";
  static final String REPLACEMENT = ".new";
  static final List<String> SUFFIXES = List.of(CHUNKS, INDEX, MANIFEST);
  private static final int ENTRY_BYTES = 40;
  private static final int MARK_BYTES = 2 * Long.BYTES;
  private static final int STORED_BLOCK_BYTES = Blocks.BYTES + Long.BYTES;

  /** One sync of a whole table would hold up every other on the disk, such as the Raft log's. */
  static final long FLUSH_BYTES = 8 << 20;

  private static final ThreadLocal<Encoder> STORED_BLOCK =
      ThreadLocal.withInitial(() -> new Encoder(STORED_BLOCK_BYTES));

  private record Handles(Disk.File chunks, Disk.File index, Checksum checksum) {}

  private final Disk disk;
  private final String name;
  private final Map<ChunkId, Long> offsets = new HashMap<>();
  private final Set<Manifest.Chunk> unreadable = ConcurrentHashMap.newKeySet();
  private final Object syncing = new Object();
  private @Nullable Handles handles;

  /**
   * The chunks' file as it was open before the last {@link #mend}. A read may still be using it.
   */
  private Disk.@Nullable File formerChunks;

  private long chunksEnd;
  private long syncedEnd;
  private long indexEnd;
  private long durableEnd;
  private boolean hasManifest;
  private boolean manifestUnreadable;
  private boolean handedOver;
  private boolean closed;

  ChunkFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  String name() {
    return name;
  }

  /** The manifest's bytes; null if they are missing or damaged. */
  synchronized byte @Nullable [] manifest() throws IOException {
    byte[] bytes = disk.readUnlessBad(name + MANIFEST, Limits.CHUNK_BYTES);
    manifestUnreadable = bytes == null;
    hasManifest = bytes != null && bytes.length > 0 && ChunkId.of(bytes).toString().equals(name);
    return hasManifest ? bytes : null;
  }

  synchronized void putManifest(byte[] bytes) throws IOException {
    if (!hasManifest) {
      open();
      if (manifestUnreadable) {
        replace(MANIFEST, bytes);
        manifestUnreadable = false;
      }
      try (Disk.File file = disk.open(name + MANIFEST)) {
        file.write(0, bytes, 0, bytes.length);
        file.truncate(bytes.length);
      }
      hasManifest = true;
    }
  }

  /**
   * Opens the files by name, as a restart would, and writes again whatever they lack of what is
   * open or in memory. Later reads see what the names lead to. Tells whether there was damage.
   */
  boolean mend(byte[] manifest) throws IOException {
    synchronized (syncing) {
      boolean damaged;
      synchronized (this) {
        damaged = mendChunks();
        damaged |= mendIndex();
        damaged |= manifest() == null;
      }
      if (damaged) {
        sync(manifest);
      }
      return damaged;
    }
  }

  private boolean mendChunks() throws IOException {
    Handles files = open();
    long size = files.chunks.size();
    Disk.File named = disk.open(name + CHUNKS);
    boolean gone;
    try {
      gone = named.size() < size;
      if (gone) {
        copy(files.chunks, named, size);
      }
    } catch (IOException e) {
      named.close();
      throw e;
    }
    try (Disk.File _ = formerChunks) {
      formerChunks = files.chunks;
      handles = new Handles(named, files.index, files.checksum);
    }
    return gone;
  }

  /** What cannot be copied is left out. Reads then find it missing, and it is fetched again. */
  private void copy(Disk.File from, Disk.File to, long size) throws IOException {
    try {
      for (long done = 0; done < size; done += STORED_BLOCK_BYTES) {
        byte[] step = from.read(done, (int) Math.min(STORED_BLOCK_BYTES, size - done));
        to.write(done, step, 0, step.length);
      }
      to.sync();
    } catch (IOException e) {
      LOG.warn("Could not put back the chunks of {}: {}", name, e.getMessage());
      to.truncate(0);
    }
  }

  private boolean mendIndex() throws IOException {
    Handles files = open();
    byte[] found = disk.readUnlessBad(name + INDEX, Limits.CHUNK_BYTES);
    boolean sound =
        found != null
            && found.length >= indexEnd
            && (indexEnd == 0 || found[0] == files.checksum.format)
            && entries(found).entrySet().containsAll(offsets.entrySet());
    long end = indexEnd;
    if (!sound) {
      var index = new Encoder().u8(files.checksum.format);
      offsets.forEach((id, offset) -> {
        id.encode(index);
        index.i64(offset);
      });
      replace(INDEX, index.toBytes());
      end = index.length();
    }
    handles = new Handles(files.chunks, disk.open(name + INDEX), files.checksum);
    indexEnd = end;
    files.index.close();
    return !sound;
  }

  /** Takes a new file, since a write to part of a bad sector fails too. */
  private void replace(String suffix, byte[] bytes) throws IOException {
    try (Disk.File file = disk.open(name + REPLACEMENT)) {
      file.truncate(0);
      file.write(0, bytes, 0, bytes.length);
      file.sync();
    }
    disk.rename(name + REPLACEMENT, name + suffix);
  }

  /** Which of the manifest's chunks seem to be here. */
  synchronized BitSet holds(Manifest manifest) throws IOException {
    open();
    var held = new BitSet();
    for (int i = 0; i < manifest.chunks().size(); i++) {
      held.set(i, offsetOf(manifest.chunks().get(i)) >= 0);
    }
    return held;
  }

  /** Called once the disk works again: a chunk that still cannot be read lies on a bad sector. */
  void forgetUnreadable() {
    for (Manifest.Chunk chunk : List.copyOf(unreadable)) {
      try {
        read(chunk);
      } catch (IOException e) {
        synchronized (this) {
          offsets.remove(chunk.id());
        }
      }
      unreadable.remove(chunk);
    }
  }

  /** Appends a chunk whose hash has been checked. */
  synchronized void add(ChunkId id, byte[] bytes) throws IOException {
    if (handedOver) {
      return;
    }
    Handles files = open();
    long end = chunksEnd;
    Encoder stored = STORED_BLOCK.get();
    for (int block = 0; block < Blocks.count(bytes.length); block++) {
      int start = block * Blocks.BYTES;
      int length = Blocks.length(bytes.length, block);
      long sum = files.checksum.of(id, block, bytes, start, length);
      stored.length(0).raw(bytes, start, length).i64(sum);
      files.chunks.write(end, stored.array(), 0, stored.length());
      end += stored.length();
    }
    var entry = new Encoder();
    if (indexEnd == 0) {
      entry.u8(files.checksum.format);
    }
    id.encode(entry);
    entry.i64(chunksEnd);
    files.index.write(indexEnd, entry.array(), 0, entry.length());
    offsets.put(id, chunksEnd);
    chunksEnd = end;
    indexEnd += entry.length();
  }

  /**
   * Gives this draft's files to a manifest that has none. The draft can still be read, and drops
   * whatever is added from now on.
   */
  synchronized boolean handOver(ChunkFile heir, List<String> suffixes) throws IOException {
    synchronized (heir) {
      if (handles == null || heir.handles != null || disk.exists(heir.name + CHUNKS)) {
        return false;
      }
      handedOver = true;
      disk.delete(heir.name + DURABLE);
      for (String suffix : suffixes) {
        disk.rename(name + suffix, heir.name + suffix);
      }
      return true;
    }
  }

  /** The chunks that seem to be here. */
  synchronized Set<ChunkId> chunks() {
    return Set.copyOf(offsets.keySet());
  }

  /** Pushes the chunks towards the disk. Only {@link #sync} is durable. */
  void flush() throws IOException {
    Handles files;
    synchronized (this) {
      files = open();
    }
    synchronized (syncing) {
      try {
        files.chunks.sync();
      } catch (IOException e) {
        forgetUnsynced();
        throw e;
      }
    }
  }

  /**
   * Checks chunks that an earlier user of the files left, and forgets the damaged ones. Those that
   * are not known to be durable are written again, as their sync may have failed.
   */
  void readBack(List<Manifest.Chunk> chunks) throws IOException {
    synchronized (syncing) {
      boolean rewritten = false;
      for (Manifest.Chunk chunk : chunks) {
        Handles files;
        long offset;
        boolean durable;
        synchronized (this) {
          files = open();
          offset = offsetOf(chunk);
          durable = offset < durableEnd;
        }
        if (!durable) {
          long stored = chunk.bytes() + (long) Blocks.count(chunk.bytes()) * Long.BYTES;
          files.chunks.rewrite(offset, Math.min(stored, files.chunks.size() - offset));
          rewritten = true;
        }
        read(chunk);
      }
      if (rewritten) {
        flush();
      }
    }
  }

  /** Notes that each of the manifest's chunks has been written or read back, and then synced. */
  void markDurable() throws IOException {
    synchronized (syncing) {
      long end;
      synchronized (this) {
        if (syncedEnd == durableEnd) {
          return;
        }
        end = syncedEnd;
      }
      // It needs no sync: to lose it costs only time.
      try (Disk.File file = disk.open(name + DURABLE)) {
        file.write(0, new Encoder().i64(end).i64(~end).toBytes(), 0, MARK_BYTES);
      }
      synchronized (this) {
        durableEnd = end;
      }
    }
  }

  private long readDurableEnd(long size) throws IOException {
    if (!disk.exists(name + DURABLE)) {
      return 0;
    }
    byte[] mark = disk.readUnlessBad(name + DURABLE, MARK_BYTES + 1);
    if (mark != null && mark.length == MARK_BYTES) {
      var in = new Decoder(mark);
      long end = in.i64();
      if (in.i64() == ~end && end <= size) {
        return end;
      }
    }
    disk.delete(name + DURABLE);
    return 0;
  }

  /** A whole chunk; null if it is missing or damaged. */
  byte @Nullable [] read(Manifest.Chunk chunk) throws IOException {
    var out = new Encoder(chunk.bytes());
    for (int block = 0; block < Blocks.count(chunk.bytes()); block++) {
      if (!read(chunk, block, out)) {
        return null;
      }
    }
    return out.array();
  }

  /** Adds one block to {@code out}, or forgets the chunk and returns false if it is damaged. */
  boolean read(Manifest.Chunk chunk, int block, Encoder out) throws IOException {
    Handles files;
    long offset;
    synchronized (this) {
      files = open();
      offset = offsetOf(chunk);
    }
    int length = Blocks.length(chunk.bytes(), block);
    long position = offset + (long) block * STORED_BLOCK_BYTES;
    if (offset >= 0 && position + length + Long.BYTES <= files.chunks.size()) {
      byte[] stored = STORED_BLOCK.get().array();
      try {
        files.chunks.read(position, stored, length + Long.BYTES);
      } catch (IOException e) {
        unreadable.add(chunk);
        throw e;
      }
      long expected = new Decoder(stored, length, Long.BYTES).i64();
      if (files.checksum.of(chunk.id(), block, stored, 0, length) == expected) {
        out.raw(stored, 0, length);
        return true;
      }
    }
    synchronized (this) {
      offsets.remove(chunk.id(), offset);
    }
    return false;
  }

  /** Makes the manifest and every chunk added so far durable. */
  void sync(byte[] manifest) throws IOException {
    synchronized (syncing) {
      putManifest(manifest);
      Handles files;
      long end;
      long doubtedIndex;
      synchronized (this) {
        files = open();
        end = chunksEnd;
        doubtedIndex = end == durableEnd ? 0 : indexEnd;
      }
      try (Disk.File file = disk.open(name + MANIFEST)) {
        if (doubtedIndex > 0) {
          // An earlier sync of these may have failed.
          files.index.rewrite(0, doubtedIndex);
          file.write(0, manifest, 0, manifest.length);
        }
        files.chunks.sync();
        files.index.sync();
        file.sync();
        disk.sync();
      } catch (IOException e) {
        forgetUnsynced();
        throw e;
      }
      synchronized (this) {
        syncedEnd = end;
      }
    }
  }

  /** After a failed sync, the kernel may drop the pages and report the next sync as a success. */
  private synchronized void forgetUnsynced() {
    offsets.values().removeIf(offset -> offset >= syncedEnd);
    hasManifest = false;
  }

  synchronized void close() {
    closed = true;
    Handles files = handles;
    handles = null;
    if (files != null) {
      try (Disk.File _ = files.chunks;
          Disk.File _ = formerChunks;
          Disk.File _ = files.index) {
        offsets.clear();
      } catch (IOException e) {
        LOG.debug("Could not close {}", name, e);
      }
    }
  }

  private long offsetOf(Manifest.Chunk chunk) {
    long offset = offsets.getOrDefault(chunk.id(), -1L);
    return offset <= chunksEnd - chunk.bytes() ? offset : -1;
  }

  private Handles open() throws IOException {
    if (closed) {
      throw new IOException("the files of " + name + " are closed");
    }
    if (handles == null) {
      byte[] bytes = disk.readUnlessBad(name + INDEX, Limits.CHUNK_BYTES);
      if (bytes == null) {
        LOG.warn("Fetching {} anew: its index cannot be read", name);
        bytes = new byte[0];
        disk.delete(name + INDEX);
      }
      Disk.File index = disk.open(name + INDEX);
      try {
        Checksum checksum = readIndex(index, bytes);
        handles = new Handles(disk.open(name + CHUNKS), index, checksum);
      } catch (IOException e) {
        index.close();
        throw e;
      }
      chunksEnd = -1;
    }
    if (chunksEnd < 0) {
      long size = handles.chunks.size();
      durableEnd = readDurableEnd(size);
      chunksEnd = size;
      syncedEnd = size;
    }
    return handles;
  }

  private Checksum readIndex(Disk.File index, byte[] bytes) throws IOException {
    var checksum = Checksum.CRCS;
    indexEnd = 0;
    try {
      if (bytes.length > 0) {
        checksum = Checksum.namedBy(bytes);
        offsets.putAll(entries(bytes));
        indexEnd = bytes.length - (bytes.length - 1L) % ENTRY_BYTES;
      }
    } catch (MalformedException e) {
      LOG.warn("Fetching {} anew: {}", name, e.getMessage());
      index.truncate(0);
    }
    return checksum;
  }

  private static Map<ChunkId, Long> entries(byte[] index) {
    var entries = new HashMap<ChunkId, Long>();
    for (int at = 1; at + ENTRY_BYTES <= index.length; at += ENTRY_BYTES) {
      var in = new Decoder(index, at, ENTRY_BYTES);
      entries.put(ChunkId.decode(in), in.i64());
    }
    return entries;
  }
}
