package io.tidemark.core.row;

import io.tidemark.core.TagCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The edits of a {@link RowDraft}, by name. They are sorted only when the row is written. */
final class TagEdits {
  /** Up to so many are searched in turn. */
  private static final int FEW = 8;

  /** What takes the place of a range of the tags underneath. A removal has no value. */
  static final class Edit {
    final byte[] name;
    final int hash;
    final int start;
    final int end;
    @Nullable TagValue value;

    Edit(byte[] name, int hash, int start, int end, @Nullable TagValue value) {
      this.name = name;
      this.hash = hash;
      this.start = start;
      this.end = end;
      this.value = value;
    }

    private boolean isFor(TagCursor tag, int tagHash) {
      return hash == tagHash && tag.compareName(name, 0, name.length) == 0;
    }
  }

  private final List<Edit> all = new ArrayList<>();

  /** Probed linearly, and at most half full. Empty while there are few. */
  private @Nullable Edit[] slots = {};

  static int hash(TagCursor tag) {
    return NameTable.hash(tag.array(), tag.nameOffset(), tag.nameLength());
  }

  @Nullable Edit get(TagCursor tag, int hash) {
    if (slots.length == 0) {
      for (int i = 0; i < all.size(); i++) {
        if (all.get(i).isFor(tag, hash)) {
          return all.get(i);
        }
      }
      return null;
    }
    for (int at = hash & (slots.length - 1); ; at = (at + 1) & (slots.length - 1)) {
      Edit edit = slots[at];
      if (edit == null || edit.isFor(tag, hash)) {
        return edit;
      }
    }
  }

  /** For a name that has none. */
  Edit add(Edit edit) {
    all.add(edit);
    if (all.size() > Math.max(FEW, slots.length / 2)) {
      slots = new Edit[8 * Integer.highestOneBit(all.size())];
      all.forEach(this::insert);
    } else if (slots.length > 0) {
      insert(edit);
    }
    return edit;
  }

  private void insert(Edit edit) {
    int at = edit.hash & (slots.length - 1);
    while (slots[at] != null) {
      at = (at + 1) & (slots.length - 1);
    }
    slots[at] = edit;
  }

  /** In no order. */
  List<Edit> all() {
    return all;
  }

  /** In the order of their names, which their places mostly show. */
  List<Edit> sorted() {
    all.sort((one, other) ->
        one.start != other.start
            ? one.start - other.start
            : Arrays.compareUnsigned(one.name, other.name));
    return all;
  }
}
