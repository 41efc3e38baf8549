package io.tidemark.bulk;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One manifest's files as the loop uses them: work goes to workers, failures to the disk's health.
 */
final class Shelf {
  private static final long CHECK_SLICE_BYTES = 16 << 20;

  enum Outcome {
    CORRUPT,
    STORED,
    NOT_STORED
  }

  /** A manifest, and the chunks of it that seem to be on disk. */
  record Found(Manifest manifest, byte[] bytes, BitSet chunks) {}

  private interface Work<T> {
    T on(ChunkFile file) throws IOException;
  }

  private final SwarmHost site;
  private final ChunkId id;

  /** Chunks that this process has written or read back whole. */
  private final Set<ChunkId> checked = new HashSet<>();

  private @Nullable ChunkFile file;

  /** Where the chunks are if this is an instalment, whose own files hold only its manifest. */
  private volatile @Nullable ChunkFile pooled;

  private long unflushedBytes;
  private boolean flushing;
  private boolean released;
  private boolean closed;
  private boolean sawDamage;

  Shelf(SwarmHost site, ChunkId id) {
    this.site = site;
    this.id = id;
  }

  /** Finds what is on disk, after saving the manifest if it is given. Null if there is nothing. */
  void scan(byte @Nullable [] known, Consumer<@Nullable Found> then) {
    run(
        files -> {
          byte[] bytes = known != null ? known : file().manifest();
          if (bytes == null) {
            return Optional.<Found>empty();
          }
          Manifest manifest = Manifest.fromBytes(bytes);
          file().putManifest(bytes);
          files.forgetUnreadable();
          return Optional.of(new Found(manifest, bytes, files.holds(manifest)));
        },
        found -> then.accept(found.orElse(null)),
        _ -> then.accept(null));
  }

  void mendFiles(byte[] bytes, Runnable ifDamaged) {
    run(
        _ -> file().mend(bytes),
        damaged -> {
          if (damaged) {
            ifDamaged.run();
          }
        },
        _ -> {});
  }

  /** Checks a chunk's hash, and stores it if told to. */
  void put(Manifest.Chunk chunk, byte[] bytes, boolean write, Consumer<Outcome> then) {
    var sound = new AtomicBoolean();
    run(
        files -> {
          sound.set(ChunkId.of(bytes).equals(chunk.id()));
          if (sound.get() && write) {
            files.add(chunk.id(), bytes);
          }
          return !sound.get() ? Outcome.CORRUPT : write ? Outcome.STORED : Outcome.NOT_STORED;
        },
        outcome -> {
          if (outcome == Outcome.STORED) {
            checked.add(chunk.id());
            flushBehind(bytes.length);
          }
          then.accept(outcome);
        },
        // On a disk that hangs, the work may never have begun.
        _ ->
            then.accept(
                sound.get() || ChunkId.of(bytes).equals(chunk.id())
                    ? Outcome.NOT_STORED
                    : Outcome.CORRUPT));
  }

  /** No chunk waits for this, so a slow disk does not slow the download. */
  private void flushBehind(int addedBytes) {
    unflushedBytes += addedBytes;
    if (unflushedBytes >= ChunkFile.FLUSH_BYTES && !flushing) {
      unflushedBytes = 0;
      flushing = true;
      run(
          files -> {
            files.flush();
            return true;
          },
          _ -> flushing = false,
          _ -> flushing = false);
    }
  }

  void read(Manifest.Chunk chunk, Consumer<byte @Nullable []> then) {
    run(
        files -> Optional.ofNullable(files.read(chunk)),
        bytes -> then.accept(bytes.orElse(null)),
        _ -> then.accept(null));
  }

  void readFrame(
      Manifest.Chunk chunk, BulkMessage.BlockId block, Consumer<byte @Nullable []> then) {
    Encoder frame = BulkWire.blockHeader(block, Blocks.length(chunk.bytes(), block.block()));
    site.offload(
        () -> chunks().read(chunk, block.block(), frame),
        sound -> then.accept(sound ? frame.array() : null),
        failure -> {
          report(failure);
          then.accept(null);
        });
  }

  /** Reads back the chunks that an earlier process left, a slice at a time, and then syncs. */
  void secure(
      Manifest manifest,
      byte[] bytes,
      BitSet chunks,
      IntConsumer lost,
      Consumer<@Nullable Exception> then) {
    checked.addAll(site.store.takeInherited(id));
    var slice = new BitSet();
    long sliceBytes = 0;
    for (int i = chunks.nextSetBit(0);
        i >= 0 && sliceBytes < CHECK_SLICE_BYTES;
        i = chunks.nextSetBit(i + 1)) {
      if (!checked.contains(manifest.chunks().get(i).id())) {
        slice.set(i);
        sliceBytes += manifest.chunks().get(i).bytes();
      }
    }
    run(
        files -> {
          files.readBack(slice.stream().mapToObj(manifest.chunks()::get).toList());
          if (!slice.isEmpty() || pooled != null) {
            return files.holds(manifest);
          }
          files.sync(bytes);
          BitSet held = files.holds(manifest);
          if (ChunkSets.both(chunks, held).cardinality() == manifest.chunks().size()) {
            files.markDurable();
          }
          return held;
        },
        held -> {
          ChunkSets.both(slice, held).stream()
              .forEach(i -> checked.add(manifest.chunks().get(i).id()));
          ChunkSets.minus(chunks, held).stream().forEach(lost);
          if (slice.isEmpty()) {
            then.accept(
                ChunkSets.minus(chunks, held).isEmpty()
                    ? null
                    : new IOException("a chunk was lost while it was synced"));
          } else {
            secure(manifest, bytes, ChunkSets.both(chunks, held), lost, then);
          }
        },
        then);
  }

  boolean isFirstDamage() {
    // A draft that has been handed over drops late chunks, which is no damage.
    boolean first = !sawDamage && pooled == null;
    sawDamage = true;
    return first;
  }

  void close() {
    closed = true;
    site.env.workers().execute(this::release);
  }

  private <T> void run(Work<T> work, Consumer<T> then, Consumer<Exception> failed) {
    site.disk.call(
        () -> work.on(chunks()),
        value -> {
          if (!closed) {
            then.accept(value);
          }
        },
        failure -> {
          report(failure);
          if (!closed) {
            failed.accept(failure);
          }
        });
  }

  private void report(Exception failure) {
    if (!closed) {
      site.disk.failed(failure);
    }
  }

  private synchronized ChunkFile file() throws IOException {
    if (released) {
      throw new IOException("closed");
    }
    if (file == null) {
      file = site.store.acquire(id);
    }
    return file;
  }

  private synchronized ChunkFile chunks() throws IOException {
    ChunkFile own = file();
    if (pooled == null) {
      pooled = site.store.acquirePooled(id);
    }
    return Objects.requireNonNullElse(pooled, own);
  }

  private synchronized void release() {
    released = true;
    if (pooled != null) {
      site.store.release(pooled);
    }
    if (file != null) {
      site.store.release(file);
    }
  }
}
