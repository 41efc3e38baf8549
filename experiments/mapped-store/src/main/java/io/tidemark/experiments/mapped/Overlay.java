package io.tidemark.experiments.mapped;

import io.tidemark.core.row.RowEditor;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows that changed since a segment was written: an open hash table that one thread fills. */
final class Overlay {
  /** The heap that an image takes beside its row: the object, the array's header and its slots. */
  private static final int IMAGE_BYTES = 64;

  /** A row as of a step. It keeps one image before it, so a view may lag by one change to a row. */
  static final class Image {
    final int hash;
    final long step;
    final byte[] row;
    final int tagsOffset;
    final boolean exists;
    final boolean first;
    volatile @Nullable Image previous;

    Image(int hash, long step, RowEditor editor, @Nullable Image previous) {
      this.hash = hash;
      this.step = step;
      this.previous = previous;
      row = Arrays.copyOf(editor.array(), editor.length());
      tagsOffset = editor.tagsOffset();
      exists = editor.exists();
      first = previous == null;
    }
  }

  private volatile AtomicReferenceArray<@Nullable Image> slots = new AtomicReferenceArray<>(16);
  private int count;
  private long bytes;

  @Nullable Image find(int hash, byte[] prefix, int prefixLength) {
    var table = slots;
    for (int position = hash; ; position++) {
      Image image = table.get(position & (table.length() - 1));
      if (image == null
          || (image.hash == hash
              && Arrays.equals(image.row, 0, image.tagsOffset, prefix, 0, prefixLength))) {
        return image;
      }
    }
  }

  /** Makes an image its row's newest, and returns the bytes that this adds. */
  long put(Image image) {
    Image replaced = image.previous;
    long added = (long) image.row.length + IMAGE_BYTES;
    if (replaced == null && ++count * 2 > slots.length()) {
      var larger = new AtomicReferenceArray<@Nullable Image>(slots.length() * 2);
      forEach(each -> place(larger, each, null));
      slots = larger;
    }
    place(slots, image, replaced);
    Image dropped = replaced == null ? null : replaced.previous;
    if (replaced != null && dropped != null) {
      added -= dropped.row.length + IMAGE_BYTES;
      replaced.previous = null;
    }
    bytes += added;
    return added;
  }

  @SuppressWarnings("ReferenceEquality")
  private static void place(
      AtomicReferenceArray<@Nullable Image> table, Image image, @Nullable Image replaced) {
    int position = image.hash;
    while (table.get(position & (table.length() - 1)) != replaced) {
      position++;
    }
    table.set(position & (table.length() - 1), image);
  }

  void forEach(Consumer<Image> visitor) {
    for (int i = 0; i < slots.length(); i++) {
      Image image = slots.get(i);
      if (image != null) {
        visitor.accept(image);
      }
    }
  }

  long bytes() {
    return bytes;
  }
}
