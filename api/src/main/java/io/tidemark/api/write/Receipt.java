package io.tidemark.api.write;

import io.tidemark.core.Limits;
import io.tidemark.core.Restriction;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.row.RowEditor;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What one numbered write saved: {@code count} changes, at the positions after {@code after}.
 *
 * @param faults the parts of a {@link Submission} that were left out, in order
 */
public record Receipt(long after, int count, List<Fault> faults) {
  private static final int FORMAT = 1;

  /**
   * The first change of a part that cannot be saved. Both are counted from 0.
   *
   * @param restriction what stops it, if its row could take it
   */
  public record Fault(
      int part, int change, RowEditor.Outcome outcome, Restriction.@Nullable Kind restriction) {
    /** The byte of a restriction's kind counts from here, well past those of the outcomes. */
    private static final int RESTRICTED = 64;

    public Fault(int part, int change, RowEditor.Outcome outcome) {
      this(part, change, outcome, null);
    }

    public static Fault restricted(int part, Restriction.Kind kind) {
      return new Fault(part, 0, RowEditor.Outcome.APPLIED, kind);
    }

    public Fault inPart(int place) {
      return new Fault(place, change, outcome, restriction);
    }

    /**
     * Its row could take it, but it may be older than its key's erasure. A writer of release 0.2.0
     * reads that as a refusal too.
     */
    public static Fault keyErased(int part, int change) {
      return new Fault(part, change, RowEditor.Outcome.APPLIED);
    }

    public void encode(Encoder out) {
      out.varint(part)
          .varint(change)
          .u8(restriction == null ? outcome.ordinal() : RESTRICTED + restriction.ordinal());
    }

    public static Fault decode(Decoder in) {
      int part = in.upTo(Submission.MAX_PARTS);
      int change = in.upTo(Limits.WRITE_CHANGES);
      int cause = in.u8();
      if (cause >= RESTRICTED && cause < RESTRICTED + Restriction.Kind.values().length) {
        return restricted(part, Restriction.Kind.values()[cause - RESTRICTED]);
      }
      Decoder.require(cause < RowEditor.Outcome.values().length, "unknown constant");
      return new Fault(part, change, RowEditor.Outcome.values()[cause]);
    }

    /** The status for HTTP. */
    public int status() {
      return outcome == RowEditor.Outcome.APPLIED ? 409 : 400;
    }

    /** The error code for HTTP. */
    public String code() {
      if (restriction != null) {
        return restriction.code();
      }
      return outcome == RowEditor.Outcome.APPLIED
          ? "key_erased"
          : outcome.name().toLowerCase(Locale.ROOT);
    }

    /** Names the change and says what is wrong with it. */
    public String message() {
      return "changes[" + change + "]: " + problem() + "; nothing of this write was saved";
    }

    private String problem() {
      if (restriction != null) {
        return restriction == Restriction.Kind.SIZE
            ? "it would grow the table past its limit of size"
            : "the table's writes are frozen";
      }
      return switch (outcome) {
        case NOT_A_NUMBER -> "it increments a tag that is not a number";
        case OVERFLOW -> "the counter would overflow 64 bits";
        case ROW_TOO_LARGE -> "the row would pass its limit of " + Limits.ROW_BYTES + " bytes";
        case APPLIED ->
            "its key was erased after the backup that was restored, and this change may be older than that";
      };
    }
  }

  public void write(FieldWriter out) {
    // A writer of release 0.4.1 knows no restrictions, and hears of a row that would be too large.
    List<Fault> plain =
        faults.isEmpty()
            ? faults
            : faults.stream()
                .map(each ->
                    each.restriction == null
                        ? each
                        : new Fault(each.part, 0, RowEditor.Outcome.ROW_TOO_LARGE))
                .toList();
    out.uint(1, after).uint(2, count).values(3, plain, Fault::encode);
    out.values(4, plain.equals(faults) ? List.of() : faults, Fault::encode);
  }

  public static Receipt read(FieldReader in) {
    return new Receipt(
        in.uint(1), in.upTo(2, Limits.WRITE_CHANGES), in.values(in.has(4) ? 4 : 3, Fault::decode));
  }

  /** As a bookmarked write is answered, and as releases up to 0.3.0 stored it. */
  public void encode(Encoder out) {
    out.u8(FORMAT).varint(after).varint(count).list(faults, Fault::encode);
  }

  public static Receipt decode(Decoder in) {
    return new Receipt(
        in.format("receipt", FORMAT).varint(),
        in.upTo(Limits.WRITE_CHANGES),
        in.list(Fault::decode));
  }
}
