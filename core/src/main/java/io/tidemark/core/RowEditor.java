package io.tidemark.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to one row at a time: the one total, deterministic function behind every state.
 *
 * <p>An encoded row is its key behind the key's length, then its {@link Tags}. The editor works in
 * two buffers that it reuses, so it belongs to one thread.
 */
public final class RowEditor {
  /** How a change went. All but the first are refused when the origin can foresee them. */
  public enum Outcome {
    APPLIED,
    /** The counter was not a number, and counted as 0. */
    NOT_A_NUMBER,
    /** The sum saturated. */
    OVERFLOW,
    /** The row grew and is past its limit. */
    ROW_TOO_LARGE
  }

  private final TagCursor old = new TagCursor();
  private final TagCursor given = new TagCursor();
  private Encoder row = new Encoder(2048);
  private Encoder spare = new Encoder(2048);
  private int tagsOffset;
  private boolean exists;
  private Outcome outcome = Outcome.APPLIED;

  /** Starts from a row that does not exist. */
  public RowEditor loadAbsent(byte[] key) {
    tagsOffset = row.length(0).bytes(key).length();
    exists = false;
    return this;
  }

  /** Starts from a copy of an encoded row. */
  public RowEditor load(byte[] encodedRow, int offset, int length) {
    System.arraycopy(encodedRow, offset, buffer(length), 0, length);
    return loaded(length);
  }

  /** An array to copy an encoded row into, from its start, before calling {@link #loaded}. */
  public byte[] buffer(int length) {
    return row.length(0).reserve(length);
  }

  /** Starts from the encoded row that was copied into {@link #buffer}. */
  public RowEditor loaded(int length) {
    var in = new Decoder(row.length(length).array(), 0, length);
    in.skip(in.count());
    tagsOffset = in.offset();
    exists = true;
    return this;
  }

  /** Applies a change that is for the loaded row's key. */
  public Outcome apply(Change change) {
    int before = row.length();
    outcome = Outcome.APPLIED;
    switch (change.op()) {
      case PUT -> row.length(tagsOffset).raw(change.tags().encoded());
      case DELETE -> row.length(tagsOffset);
      case SET_TAGS, REMOVE_TAGS, INCREMENT -> merge(change);
    }
    exists =
        switch (change.op()) {
          case DELETE -> false;
          case REMOVE_TAGS -> exists;
          case PUT, SET_TAGS, INCREMENT -> true;
        };
    boolean tooLarge = row.length() > before && row.length() - tagsOffset > Limits.ROW_BYTES;
    return tooLarge ? Outcome.ROW_TOO_LARGE : outcome;
  }

  /** Copies the row to the spare buffer in runs, stopping at each name that the change gives. */
  private void merge(Change change) {
    byte[] source = row.array();
    byte[] names = change.tags().encoded();
    old.reset(source, tagsOffset, row.length() - tagsOffset);
    given.reset(names, 0, names.length);
    spare.length(0);
    int copied = 0;
    boolean more = old.next();
    while (given.next()) {
      int order = 1;
      while (more && (order = old.compareName(given)) < 0) {
        more = old.next();
      }
      boolean present = more && order == 0;
      spare.raw(source, copied, old.start() - copied);
      if (change.op() == Change.Op.SET_TAGS) {
        given.copyTo(spare);
      } else if (change.op() == Change.Op.INCREMENT) {
        spare.bytes(names, given.nameOffset(), given.nameLength());
        spare.string(Long.toString(sum(present ? counter() : 0, change.by())));
      }
      if (present) {
        more = old.next();
      }
      copied = old.start();
    }
    Encoder merged = spare.raw(source, copied, row.length() - copied);
    spare = row;
    row = merged;
  }

  private long counter() {
    try {
      // Latin-1 has no digits but ASCII's, which parseLong would otherwise accept.
      return Long.parseLong(
          new String(old.array(), old.valueOffset(), old.valueLength(), ISO_8859_1));
    } catch (NumberFormatException e) {
      outcome = Outcome.NOT_A_NUMBER;
      return 0;
    }
  }

  private long sum(long counter, long by) {
    try {
      return Math.addExact(counter, by);
    } catch (ArithmeticException e) {
      outcome = Outcome.OVERFLOW;
      return by < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
  }

  public boolean exists() {
    return exists;
  }

  /** The encoded row, from 0 to {@link #length()}. Valid until the next load or change. */
  public byte[] array() {
    return row.array();
  }

  public int length() {
    return row.length();
  }

  public int tagsOffset() {
    return tagsOffset;
  }

  /** A copy of the row's tags, or null if it does not exist. */
  public @Nullable Tags tags() {
    return exists ? Tags.fromEncoded(Arrays.copyOfRange(array(), tagsOffset, length())) : null;
  }
}
