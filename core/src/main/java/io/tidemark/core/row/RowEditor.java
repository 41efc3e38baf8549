package io.tidemark.core.row;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to one encoded row at a time. They collect in a {@link RowDraft}, and the row is
 * written once for them all, when it is next read.
 *
 * <p>An encoded row is its key behind the key's length, then its {@link Tags}. The editor works in
 * two buffers that it reuses, so it belongs to one thread.
 */
public final class RowEditor {
  /** How a change went. All but the first are refused when the origin can foresee them. */
  public enum Outcome {
    APPLIED,
    /** The counter was not a 64-bit integer. */
    NOT_A_NUMBER,
    /** The sum is not one. */
    OVERFLOW,
    /** The row grew and is past its limit. */
    ROW_TOO_LARGE
  }

  private Encoder row = new Encoder(2048);
  private Encoder spare = new Encoder(2048);
  private int tagsOffset;
  private boolean exists;
  private @Nullable RowDraft draft;

  /** Starts from a row that does not exist. */
  public RowEditor loadAbsent(byte[] key) {
    tagsOffset = row.length(0).bytes(key).length();
    exists = false;
    draft = null;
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
    draft = null;
    return this;
  }

  /** Applies a change that is for the loaded row's key. */
  public Outcome apply(Change change) {
    if (draft == null) {
      draft = new RowDraft(row.array(), tagsOffset, row.length(), exists);
    }
    Outcome outcome = draft.apply(change, null);
    exists = draft.exists();
    return outcome;
  }

  private Encoder written() {
    if (draft != null) {
      Encoder next = spare;
      next.length(0).reserve(tagsOffset + draft.tagsBytes());
      draft.writeTo(next.raw(row.array(), 0, tagsOffset));
      draft = null;
      spare = row;
      row = next;
    }
    return row;
  }

  public boolean exists() {
    return exists;
  }

  /** The encoded row, from 0 to {@link #length()}. Valid until the next load or change. */
  public byte[] array() {
    return written().array();
  }

  public int length() {
    return written().length();
  }

  public long bufferBytes() {
    return Encoder.capacity(row, spare);
  }

  public int tagsOffset() {
    return tagsOffset;
  }

  /** A copy of the row's tags, or null if it does not exist. */
  public @Nullable Tags tags() {
    return exists ? Tags.fromEncoded(Arrays.copyOfRange(array(), tagsOffset, length())) : null;
  }
}
