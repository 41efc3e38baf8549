package io.tidemark.publish.audit;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.publish.log.Logged;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log says that one spot holds under the stamp and under each rival, and what the build
 * holds there. It keeps no history, so the hottest counter costs no more than any other spot.
 */
final class Trace {
  /** How a value came about. A pipeline may keep one kind and compute another afresh. */
  enum Kind {
    SET,
    COUNTER,
    REMOVED,
    DELETED
  }

  /** A spot's value under one stamp. */
  static final class Value {
    /** Null while the log does not show it. */
    @Nullable Kind kind;

    @Nullable String text;

    /** The position of the last change that altered it. */
    long position;

    /** Whether a change has overwritten it, so that it no longer rests on what came before. */
    private boolean absolute;

    private long sum;

    private void write(Kind how, @Nullable String given, long at) {
      position = absolute && Objects.equals(text, given) ? position : at;
      kind = how;
      text = given;
      absolute = true;
      sum = 0;
    }

    private void add(long by, long at) {
      position = by == 0 ? position : at;
      sum += by;
      kind = absolute ? Kind.COUNTER : null;
    }

    private void settle(@Nullable Long base) {
      Long start = absolute ? Objects.requireNonNullElse(number(text), 0L) : base;
      if (start != null && (kind == Kind.COUNTER || !absolute)) {
        kind = Kind.COUNTER;
        text = Long.toString(start + sum);
      }
    }
  }

  final Spot spot;

  /** Under the stamp, and then under each rival. */
  final Value[] values;

  /** For each of those, how many changes to the spot it and the stamp disagree about. */
  final long[] disputed;

  /** By axis, the sum of the increments that the stamp claims. */
  final Map<String, Long> claimedSums = new HashMap<>();

  /** How many of its changes the stamp claims. */
  long claimed;

  @Nullable String built;

  /** The share of the build's other rows that hold the same there. */
  double common;

  private final Expiring expiring = new Expiring();
  private final Value live = new Value();

  Trace(Spot spot, int stamps) {
    this.spot = spot;
    values = Stream.generate(Value::new).limit(stamps).toArray(Value[]::new);
    disputed = new long[stamps];
  }

  /** A counter's value, where a missing tag counts as 0; null if it is no number. */
  static @Nullable Long number(@Nullable String text) {
    return text == null
        ? Long.valueOf(0)
        : text.matches("-?[0-9]{1,18}") ? Long.valueOf(text) : null;
  }

  /**
   * Takes the next change to the spot, or to its whole row.
   *
   * @param own the change's tag of the spot's name, if it has one
   * @param lacking a bit for the stamp and for each rival that lacks the change
   */
  void follow(Logged logged, @Nullable TagCursor own, String axis, int lacking) {
    Change change = logged.change();
    Change.Op op = change.op().effect();
    if (spot.isRow()) {
      if (op == Change.Op.REMOVE_TAGS) {
        return;
      }
      for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
        noteDeadline(change, tag);
      }
    } else if (own != null) {
      noteDeadline(change, own);
    }
    boolean adds = op == Change.Op.INCREMENT && !spot.isRow();
    String given = adds || Spot.removes(change) ? null : valueOf(own);
    for (int i = 0; i <= values.length; i++) {
      Value value = i < values.length ? values[i] : live;
      boolean lacks = (lacking >> i & 1) == 1;
      if (i < values.length && lacks != ((lacking & 1) == 1)) {
        disputed[i]++;
      }
      if (lacks) {
        continue;
      } else if (adds) {
        value.add(change.by(), logged.position());
      } else {
        value.write(given == null ? Kind.REMOVED : Kind.SET, given, logged.position());
      }
      if (spot.isRow()) {
        // That a row exists shows nothing.
        value.kind = given == null ? Kind.DELETED : null;
      }
    }
    if ((lacking & 1) == 0) {
      claimed++;
      if (adds) {
        claimedSums.merge(axis, change.by(), Long::sum);
      }
    }
  }

  private void noteDeadline(Change change, TagCursor tag) {
    if (Expiring.mayBe(change, tag)) {
      expiring.see(change, tag);
    }
  }

  /** In a row that exists. */
  private @Nullable String valueOf(@Nullable TagCursor tag) {
    return spot.isRow() ? "" : tag == null ? null : RowHistory.value(tag);
  }

  /** Ends the trace. A counter that nothing overwrote is counted back from the live table's tag. */
  void settle(@Nullable TagCursor tag) {
    String liveValue = valueOf(tag);
    expiring.live = tag == null ? Expiring.ABSENT : tag.deadline();
    Long now = liveValue == null || live.absolute ? null : number(liveValue);
    for (Value value : values) {
      if (!spot.isRow()) {
        value.settle(now == null ? null : now - live.sum);
      }
    }
  }

  /** Takes the build's tag, or null for its row. */
  void lookUp(@Nullable TagCursor tag) {
    built = valueOf(tag);
    expiring.built = tag == null ? Expiring.ABSENT : tag.deadline();
  }

  /** See {@link Expiring}. */
  boolean isExpiring() {
    return expiring.provesNothing(live.absolute);
  }

  /** Whether only increments touched it, and its values are known. */
  boolean isPlainCounter() {
    return !live.absolute && stamped().kind == Kind.COUNTER;
  }

  /** Whether the log altered the spot again after it took this value. */
  boolean changesAfter(Value value) {
    return live.position > value.position;
  }

  Value stamped() {
    return values[0];
  }

  /** Whether the build holds this value. */
  boolean shows(Value value) {
    return value.kind != null
        && (Objects.equals(value.text, built)
            || (value.kind == Kind.COUNTER && built == null && "0".equals(value.text)));
  }
}
