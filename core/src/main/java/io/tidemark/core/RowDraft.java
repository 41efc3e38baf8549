package io.tidemark.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.RowEditor.Outcome;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A row's tags with changes laid over them: the one total, deterministic function behind every
 * state. The tags underneath are never written to, so any number of changes cost their own size,
 * and the row's size once.
 */
public final class RowDraft {
  private static final byte[] NO_BYTES = {};

  /** What takes the place of a range of the tags underneath. A removal has no value. */
  private record Edit(int start, int end, @Nullable Value value) {}

  private TagIndex base;
  private NavigableMap<byte[], Edit> edits = noEdits();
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

  private static NavigableMap<byte[], Edit> noEdits() {
    return new TreeMap<>(Arrays::compareUnsigned);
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
      for (var entry : edits.entrySet()) {
        Value value = entry.getValue().value;
        if (value != null && value.deadline <= time) {
          set(entry.getKey(), entry.getValue(), null, undo);
        } else if (value != null) {
          earliestEdited = Math.min(earliestEdited, value.deadline);
        }
      }
    }
    if (sweptTo < time && base.earliestDeadline() <= time) {
      sweptTo = time;
      for (var tag = new TagCursor().reset(base.array, base.from, base.to - base.from);
          tag.next(); ) {
        if (tag.deadline() <= time && !edits.containsKey(tag.name())) {
          set(tag.name(), unedited(tag), null, undo);
        }
      }
    }
    exists &= tagsBytes > 0 || before == 0;
  }

  private Runnable restorer() {
    TagIndex oldBase = base;
    NavigableMap<byte[], Edit> oldEdits = edits;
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
    edits = noEdits();
    tagsBytes = tags.length;
    sweptTo = 0;
  }

  private Outcome edit(Change change, TagCursor given, @Nullable Deque<Runnable> undo) {
    byte[] name = given.name();
    Edit old = find(name);
    Outcome outcome = Outcome.APPLIED;
    Value value = change.op() == Change.Op.SET_TAGS ? new Value(given) : null;
    if (change.op() == Change.Op.INCREMENT) {
      Value live =
          old.value == null || old.value.deadline <= Made.windowTime(change) ? null : old.value;
      long deadline = live == null ? given.deadline() : live.deadline;
      Long counter = live == null ? Long.valueOf(0) : live.number();
      outcome = counter == null ? Outcome.NOT_A_NUMBER : outcome;
      try {
        value = new Value(Math.addExact(counter == null ? 0 : counter, change.by()), deadline);
      } catch (ArithmeticException e) {
        outcome = Outcome.OVERFLOW;
        value = new Value(change.by() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE, deadline);
      }
      if (live != null && outcome != Outcome.APPLIED && change.exact()) {
        value = new Value(ExactSum.of(live.text(), change.by()), deadline);
      }
    }
    set(name, old, value, undo);
    return outcome;
  }

  private void set(byte[] name, Edit old, @Nullable Value value, @Nullable Deque<Runnable> undo) {
    edits.put(name, new Edit(old.start, old.end, value));
    if (value != null) {
      earliestEdited = Math.min(earliestEdited, value.deadline);
    }
    tagsBytes += bytes(name, value) - bytes(name, old.value);
    if (undo != null) {
      undo.push(() -> edits.put(name, old));
    }
  }

  private Edit find(byte[] name) {
    Edit edit = edits.get(name);
    if (edit != null) {
      return edit;
    }
    TagCursor tag = base.find(name);
    return tag == null ? new Edit(base.start(), base.start(), null) : unedited(tag);
  }

  private static Edit unedited(TagCursor tag) {
    return new Edit(tag.start(), tag.valueOffset() + tag.valueLength(), new Value(tag));
  }

  private static int bytes(byte[] name, @Nullable Value value) {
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
    NavigableMap<byte[], Edit> kept = noEdits();
    for (Change change : changes) {
      for (TagCursor tag = change.tags().cursor(); change.op() != Change.Op.PUT && tag.next(); ) {
        Value value = kept.computeIfAbsent(tag.name(), this::find).value;
        if (value != null && change.op() == Change.Op.INCREMENT) {
          value.number();
          value.isRead |= change.exact();
        }
      }
    }
    for (Edit edit : kept.values()) {
      if (edit.value != null && !edit.value.isRead) {
        edit.value.array = NO_BYTES;
      }
    }
    base = new TagIndex(NO_BYTES, 0, 0);
    edits = kept;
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
    for (Map.Entry<byte[], Edit> entry : edits.entrySet()) {
      Edit edit = entry.getValue();
      out.raw(base.array, copied, edit.start - copied);
      if (edit.value != null) {
        Deadlines.append(out.bytes(entry.getKey()), edit.value.deadline)
            .bytes(edit.value.array, edit.value.offset, edit.value.length);
      }
      copied = edit.end;
    }
    out.raw(base.array, copied, base.to - copied);
  }

  /** A tag's value, in place. */
  private static final class Value {
    final int offset;
    final int length;
    final long deadline;
    byte[] array;

    /** Whether a change needs its text, so that a narrowed draft must keep that. */
    boolean isRead;

    private boolean parsed;
    private @Nullable Long number;

    Value(TagCursor tag) {
      array = tag.array();
      offset = tag.valueOffset();
      length = tag.valueLength();
      deadline = tag.deadline();
    }

    Value(String text, long deadline) {
      this.deadline = deadline;
      array = text.getBytes(ISO_8859_1);
      offset = 0;
      length = array.length;
    }

    Value(long counter, long deadline) {
      this(Long.toString(counter), deadline);
      parsed = true;
      number = counter;
    }

    /** One character for each byte. */
    String text() {
      return new String(array, offset, length, ISO_8859_1);
    }

    /** The counter that it spells, or null. */
    @Nullable Long number() {
      if (!parsed) {
        parsed = true;
        try {
          // Latin-1 has no digits but ASCII's, which parseLong would otherwise accept.
          number = Long.parseLong(text());
        } catch (NumberFormatException e) {
          number = null;
        }
      }
      return number;
    }
  }
}
