package io.tidemark.core.row;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowEditor.Outcome;
import io.tidemark.core.row.TagEdits.Edit;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row's tags with changes laid over them: the one total, deterministic function behind every
 * state. The tags underneath are never written to, so any number of changes cost their own size,
 * and the row's size once.
 */
public final class RowDraft {
  private static final byte[] NO_BYTES = {};

  private TagIndex base;
  private TagEdits edits = new TagEdits();
  private int tagsBytes;
  private boolean exists;

  /** The tags underneath that have expired by this time are removed. */
  private long sweptTo;

  /** No edit has an earlier deadline. */
  private long earliestEdited = Deadlines.NEVER;

  RowDraft(byte[] array, int from, int to, boolean exists) {
    this.base = new TagIndex(array, from, to);
    this.tagsBytes = to - from;
    this.exists = exists;
  }

  public static RowDraft absent() {
    return new RowDraft(NO_BYTES, 0, 0, false);
  }

  /** A row with these encoded tags, which it keeps. */
  public static RowDraft of(byte[] tags) {
    return of(tags, tags.length);
  }

  /** As {@link #of(byte[])}, for the start of an array. */
  public static RowDraft of(byte[] tags, int length) {
    return new RowDraft(tags, 0, length, true);
  }

  /**
   * Applies a change.
   *
   * @param undo gains at its front the steps that take the change back, when run from the front
   */
  public Outcome apply(Change change, @Nullable Deque<Runnable> undo) {
    int before = tagsBytes;
    if (undo != null) {
      undo.push(restorer());
    }
    boolean sweeps = change.sweeps();
    if (sweeps) {
      sweep(change.time(), undo);
    }
    Outcome outcome = Outcome.APPLIED;
    switch (change.op()) {
      case PUT -> replace(change.tags().encoded());
      case DELETE, ERASE -> replace(NO_BYTES);
      case SET_TAGS, REMOVE_TAGS, INCREMENT, UNERASE, SWEEP -> {
        for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
          outcome = edit(change, tag, undo);
        }
      }
    }
    exists =
        switch (change.op()) {
          case DELETE, ERASE -> false;
          case REMOVE_TAGS, UNERASE, SWEEP -> exists;
          case PUT, SET_TAGS, INCREMENT -> true;
        };
    if (sweeps) {
      sweep(change.time(), undo);
    }
    return tagsBytes > before && tagsBytes > Limits.ROW_BYTES ? Outcome.ROW_TOO_LARGE : outcome;
  }

  /** Removes what has expired. A row that loses its last tag that way is absent. */
  private void sweep(long time, @Nullable Deque<Runnable> undo) {
    int before = tagsBytes;
    if (earliestEdited <= time) {
      earliestEdited = Deadlines.NEVER;
      for (Edit edit : edits.all()) {
        TagValue value = edit.value;
        if (value != null && value.deadline <= time) {
          set(edit, null, undo);
        } else if (value != null) {
          earliestEdited = Math.min(earliestEdited, value.deadline);
        }
      }
    }
    if (sweptTo < time && base.earliestDeadline() <= time) {
      sweptTo = time;
      for (var tag = new TagCursor().reset(base.array, base.from, base.to - base.from);
          tag.next(); ) {
        if (tag.deadline() <= time && edits.get(tag, TagEdits.hash(tag)) == null) {
          set(edits.add(unedited(tag.name(), TagEdits.hash(tag), tag)), null, undo);
        }
      }
    }
    exists &= tagsBytes > 0 || before == 0;
  }

  private Runnable restorer() {
    TagIndex oldBase = base;
    TagEdits oldEdits = edits;
    int oldBytes = tagsBytes;
    boolean existed = exists;
    long oldSweptTo = sweptTo;
    long oldEarliest = earliestEdited;
    return () -> {
      base = oldBase;
      edits = oldEdits;
      tagsBytes = oldBytes;
      exists = existed;
      sweptTo = oldSweptTo;
      earliestEdited = oldEarliest;
    };
  }

  private void replace(byte[] tags) {
    base = new TagIndex(tags, 0, tags.length);
    edits = new TagEdits();
    tagsBytes = tags.length;
    sweptTo = 0;
  }

  private Outcome edit(Change change, TagCursor given, @Nullable Deque<Runnable> undo) {
    Edit edit = find(given);
    Outcome outcome = Outcome.APPLIED;
    TagValue value = change.op() == Change.Op.SET_TAGS ? new TagValue(given) : null;
    if (change.op() == Change.Op.INCREMENT) {
      TagValue live =
          edit.value == null || edit.value.deadline <= Made.windowTime(change) ? null : edit.value;
      long deadline = live == null ? given.deadline() : live.deadline;
      outcome = live == null || live.isCounter() ? outcome : Outcome.NOT_A_NUMBER;
      try {
        value =
            new TagValue(Math.addExact(live == null ? 0 : live.counter(), change.by()), deadline);
      } catch (ArithmeticException e) {
        outcome = Outcome.OVERFLOW;
        value = new TagValue(change.by() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE, deadline);
      }
      if (live != null && outcome != Outcome.APPLIED && change.exact()) {
        value = new TagValue(ExactSum.of(live.text(), change.by()), deadline);
      }
    }
    set(edit, value, undo);
    return outcome;
  }

  private void set(Edit edit, @Nullable TagValue value, @Nullable Deque<Runnable> undo) {
    TagValue old = edit.value;
    edit.value = value;
    if (value != null) {
      earliestEdited = Math.min(earliestEdited, value.deadline);
    }
    tagsBytes += bytes(edit.name, value) - bytes(edit.name, old);
    if (undo != null) {
      undo.push(() -> edit.value = old);
    }
  }

  /** The edit of the name at the cursor, which at first leaves its tag as it is. */
  private Edit find(TagCursor named) {
    int hash = TagEdits.hash(named);
    Edit edit = edits.get(named, hash);
    if (edit != null) {
      return edit;
    }
    byte[] name = named.name();
    TagCursor tag = base.find(name);
    return edits.add(
        tag == null
            ? new Edit(name, hash, base.start(), base.start(), null)
            : unedited(name, hash, tag));
  }

  private static Edit unedited(byte[] name, int hash, TagCursor tag) {
    int end = tag.valueOffset() + tag.valueLength();
    return new Edit(name, hash, tag.start(), end, new TagValue(tag));
  }

  private static int bytes(byte[] name, @Nullable TagValue value) {
    return value == null
        ? 0
        : withPrefix(name.length)
            + withPrefix(value.length)
            + (value.deadline == Deadlines.NEVER ? 0 : Deadlines.BYTES);
  }

  private static int withPrefix(int length) {
    return length + Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length | 1), 7);
  }

  /**
   * Lets go of all but what decides the outcomes of these changes, so that many wide rows can be
   * tried at once. Only they may be applied afterwards.
   */
  public void narrowTo(List<Change> changes) {
    var kept = new TagEdits();
    for (Change change : changes) {
      for (TagCursor tag = change.tags().cursor(); change.op() != Change.Op.PUT && tag.next(); ) {
        Edit edit = find(tag);
        if (kept.get(tag, edit.hash) == null) {
          kept.add(edit);
        }
        TagValue value = edit.value;
        if (value != null && change.op() == Change.Op.INCREMENT) {
          value.isCounter();
          value.isRead |= change.exact();
        }
      }
    }
    for (Edit edit : kept.all()) {
      if (edit.value != null && !edit.value.isRead) {
        edit.value.forgetText();
      }
    }
    base = new TagIndex(NO_BYTES, 0, 0);
    edits = kept;
  }

  /** Whether it has the tag that this cursor names. */
  public boolean has(TagCursor named) {
    return find(named).value != null;
  }

  public boolean exists() {
    return exists;
  }

  /** The size of the encoded tags. */
  public int tagsBytes() {
    return tagsBytes;
  }

  /** Appends the encoded tags. Not for a draft that was narrowed. */
  public void writeTo(Encoder out) {
    int copied = base.from;
    for (Edit edit : edits.sorted()) {
      out.raw(base.array, copied, edit.start - copied);
      if (edit.value != null) {
        edit.value.writeTo(out.bytes(edit.name));
      }
      copied = edit.end;
    }
    out.raw(base.array, copied, base.to - copied);
  }
}
