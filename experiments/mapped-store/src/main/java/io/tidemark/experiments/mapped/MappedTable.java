package io.tidemark.experiments.mapped;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.RowEditor;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;

/** One thread loads, applies and compacts; each reader has a {@link Reader} of its own. */
public final class MappedTable implements AutoCloseable {
  private static final int SHARDS_PER_PART = 16;
  private static final int PARTS = Shards.COUNT / SHARDS_PER_PART;

  /** A replaced file stays mapped this long for the readers that are still in it. */
  private static final long GRACE_NANOS = 20_000_000;

  private record Part(Segment segment, Overlay overlay) {}

  private record State(long step, Part[] parts) {}

  private record Replaced(Segment segment, long atNanos) {}

  private final Path folder;
  private final double overlayShare;
  private final Segment.Builder builder = new Segment.Builder();
  private final RowEditor editor = new RowEditor();
  private final Encoder prefix = new Encoder();
  private final Deque<Replaced> replaced = new ArrayDeque<>();
  private volatile State state = new State(0, new Part[PARTS]);

  /** Kept although nothing asks for it, as the product's store pays for its digest too. */
  private Digest digest = Digest.ZERO;

  private long files;
  private long mappedBytes;
  private long overlayBytes;
  private long rewrittenBytes;

  /** Compaction keeps the overlays within {@code overlayShare} of the files' size. */
  public MappedTable(Path folder, double overlayShare) {
    this.folder = folder;
    this.overlayShare = overlayShare;
  }

  /** Takes the next of a snapshot's chunks, which must come in order with one shard each. */
  public void load(RowChunk chunk) {
    byte[] entries = chunk.entries();
    for (var at = chunk.cursor(); at.next(); ) {
      long hash = Shards.hash(entries, at.keyOffset(), at.keyLength());
      builder.add((int) hash, MemorySegment.ofArray(entries), at.rowOffset(), at.rowLength());
      digest = digest.plus(Digest.ofRow(entries, at.rowOffset(), at.rowLength()));
    }
    if (chunk.endShard() % SHARDS_PER_PART == 0) {
      state.parts[chunk.firstShard() / SHARDS_PER_PART] = writePart();
    }
  }

  private Part writePart() {
    Segment segment = builder.write(folder.resolve("segment-" + files++));
    mappedBytes += segment.bytes();
    return new Part(segment, new Overlay());
  }

  /** Shows all the changes at once. */
  public void apply(List<Change> changes) {
    var byKey = new LinkedHashMap<ByteBuffer, List<Change>>();
    changes.forEach(change ->
        byKey.computeIfAbsent(ByteBuffer.wrap(change.key()), _ -> new ArrayList<>()).add(change));
    byKey.values().forEach(this::applyToRow);
    state = new State(state.step + 1, state.parts);
  }

  private void applyToRow(List<Change> changes) {
    byte[] key = changes.getFirst().key();
    long hash = Shards.hash(key, 0, key.length);
    Part part = state.parts[Shards.of(hash) / SHARDS_PER_PART];
    prefix.length(0).bytes(key);
    Overlay.Image image = part.overlay.find((int) hash, prefix.array(), prefix.length());
    int row = image != null ? -1 : part.segment.find((int) hash, prefix.array(), prefix.length());
    if (image != null && image.exists) {
      editor.load(image.row, 0, image.row.length);
    } else if (row >= 0) {
      int length = part.segment.length(row);
      part.segment.copy(row, editor.buffer(length), length);
      editor.loaded(length);
    } else {
      editor.loadAbsent(key);
    }
    digest = digest.minus(editedDigest());
    changes.forEach(editor::apply);
    digest = digest.plus(editedDigest());
    overlayBytes += part.overlay.put(new Overlay.Image((int) hash, state.step + 1, editor, image));
  }

  private Digest editedDigest() {
    return editor.exists() ? Digest.ofRow(editor.array(), 0, editor.length()) : Digest.ZERO;
  }

  /** Rewrites at most one file, and says whether it did. */
  public boolean compact() {
    while (!replaced.isEmpty() && System.nanoTime() - replaced.element().atNanos > GRACE_NANOS) {
      Segment segment = replaced.remove().segment;
      mappedBytes -= segment.bytes();
      segment.delete();
    }
    if (overlayBytes <= (double) mappedBytes * overlayShare) {
      return false;
    }
    Part[] parts = state.parts.clone();
    int fullest = 0;
    for (int i = 1; i < PARTS; i++) {
      fullest = parts[i].overlay.bytes() > parts[fullest].overlay.bytes() ? i : fullest;
    }
    Part old = parts[fullest];
    var shadowed = new HashSet<Integer>();
    old.overlay.forEach(image -> {
      shadowed.add(old.segment.find(image.hash, image.row, image.tagsOffset));
      if (image.exists) {
        builder.add(image.hash, MemorySegment.ofArray(image.row), 0, image.row.length);
      }
    });
    old.segment.copyTo(builder, shadowed);
    parts[fullest] = writePart();
    state = new State(state.step, parts);
    overlayBytes -= old.overlay.bytes();
    rewrittenBytes += parts[fullest].segment.bytes();
    replaced.add(new Replaced(old.segment, System.nanoTime()));
    return true;
  }

  public long memoryBytes() {
    return mappedBytes + overlayBytes;
  }

  /** What compaction has written to files. */
  public long rewrittenBytes() {
    return rewrittenBytes;
  }

  public Reader reader() {
    return new Reader();
  }

  /** Reads each row from the newest whole state. */
  public final class Reader {
    private static final int TOO_OLD = -2;
    private final Encoder wanted = new Encoder();

    /** Returns the length of the row's tags or -1, and copies them if they fit. */
    public int read(byte[] key, byte[] into) {
      long hash = Shards.hash(key, 0, key.length);
      wanted.length(0).bytes(key);
      int length;
      do {
        length = read(state, hash, into);
      } while (length == TOO_OLD);
      return length;
    }

    private int read(State view, long hash, byte[] into) {
      Part part = view.parts[Shards.of(hash) / SHARDS_PER_PART];
      Overlay.Image image = part.overlay.find((int) hash, wanted.array(), wanted.length());
      while (image != null && image.step > view.step) {
        Overlay.Image previous = image.previous;
        if (previous == null && !image.first) {
          return TOO_OLD;
        }
        image = previous;
      }
      if (image == null) {
        return read(part.segment, (int) hash, into);
      }
      int length = image.row.length - image.tagsOffset;
      if (length <= into.length) {
        System.arraycopy(image.row, image.tagsOffset, into, 0, length);
      }
      return image.exists ? length : -1;
    }

    private int read(Segment segment, int hash, byte[] into) {
      try {
        int row = segment.find(hash, wanted.array(), wanted.length());
        int length = row < 0 ? -1 : segment.length(row) - wanted.length();
        if (length >= 0 && length <= into.length) {
          segment.copy(row + wanted.length(), into, length);
        }
        return length;
      } catch (IllegalStateException unmapped) {
        return TOO_OLD;
      }
    }
  }

  @Override
  public void close() {
    replaced.forEach(old -> old.segment.delete());
    Arrays.stream(state.parts).forEach(part -> part.segment.delete());
  }
}
