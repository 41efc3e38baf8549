package io.tidemark.origin.ledger;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Restriction;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.Locale;

/** How a proposal ended. */
public sealed interface Outcome {
  /** Why a proposal did nothing, or may have done nothing. */
  enum Reason {
    SKIPPED_NUMBER(409),
    REUSED_NUMBER(409),
    NUMBER_TOO_OLD(409),
    WRITER_EXPIRED(409),
    TOO_MANY_WRITERS(409),
    WRONG_OFFSET(409),
    TOO_MANY_SOURCES(409),
    NOT_A_NUMBER(400),
    OVERFLOW(400),
    ROW_TOO_LARGE(400),
    BUSY(429),
    TABLE_BEHIND(429),
    DISK_FULL(507),
    /** The member asked is not the leader, and proposed nothing. */
    NO_LEADER(503),
    /** The proposal may yet be committed, or may have been. */
    UNKNOWN_OUTCOME(503),
    WRONG_IDENTITY(409),
    NO_SUCH_SOURCE(404),
    SEEDING(429),
    NOT_EMPTY(409),
    IDENTITY_TAKEN(409),
    NOT_SET_ASIDE(404),
    ALREADY_BUILT(409),
    TICKET_ENDED(409),
    KEY_ERASED(409),
    FOLLOWED_TWICE(409),
    COPY_BEHIND(429),
    WRITER_NOT_COPIED(409),
    TABLE_EXISTS(409),
    TOO_MANY_TABLES(409),
    RATE_LIMITED(429),
    TAKEN_OVER(409),
    TIMESTAMP_SPELLING(409),
    OUTDATED_WRITE(409),
    RESENT_LATE(409),
    WRITER_BLOCKED(403),
    TABLE_FROZEN(409),
    TABLE_FULL(409);

    private final int status;

    Reason(int status) {
      this.status = status;
    }

    /** The HTTP status. */
    public int status() {
      return status;
    }

    public String code() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * A write is in the log, by this attempt or an earlier one.
   *
   * @param epoch for a writer or a source, that of its last position; 0 for others, or if unknown
   */
  record Saved(Receipt receipt, long epoch) implements Outcome {
    public Saved(Receipt receipt) {
      this(receipt, 0);
    }
  }

  /** The answer to anything but a write, from the Raft entry at this index. */
  record Answered(long index, byte[] answer) implements Outcome {}

  /**
   * A refusal.
   *
   * @param number the change at fault, the writer's next number or the source's offset
   * @param faults for a source's write, the first change at fault in each of its records
   */
  record Refused(Reason reason, String message, long number, List<Receipt.Fault> faults)
      implements Outcome {
    /** This many fit in the megabyte that a client reads of a refusal. */
    public static final int NAMED_FAULTS = 5_000;

    public Refused(Reason reason, String message, long number) {
      this(reason, message, number, List.of());
    }

    public Refused(Reason reason, String message) {
      this(reason, message, 0);
    }

    public static Refused by(Restriction restriction) {
      return new Refused(
          Reason.valueOf(restriction.kind().code().toUpperCase(Locale.ROOT)),
          restriction.refusal());
    }

    public static Refused secondSpelling(String table, String tag, String source) {
      return new Refused(
          Reason.TIMESTAMP_SPELLING,
          "%s has timestamps in the tag \"%s\" as text, and the source %s would set it to a number. Map the field as ${FIELD:iso}, or publish a build that casts the column to that number"
              .formatted(table, tag, source));
    }

    void writeFields(FieldWriter out) {
      out.constant(1, reason).string(2, message).uint(3, number);
      out.values(4, faults, Receipt.Fault::encode);
    }

    static Refused readFields(FieldReader in) {
      return new Refused(
          in.constant(1, Reason.values()),
          in.string(2),
          in.uint(3),
          in.values(4, Receipt.Fault::decode));
    }

    /** As release 0.3.0 stored it. */
    static Refused decodeFields(Decoder in) {
      Refused head = decodeWithoutFaults(in);
      return new Refused(head.reason, head.message, head.number, in.list(Receipt.Fault::decode));
    }

    /** As entries before format 4 hold it. */
    static Refused decodeWithoutFaults(Decoder in) {
      return new Refused(in.constant(Reason.values()), in.string(), in.varint());
    }
  }

  default void write(FieldWriter out) {
    switch (this) {
      case Saved o ->
          out.message(1, to -> to.message(1, o.receipt, Receipt::write).fixed(2, o.epoch));
      case Answered o -> out.message(2, to -> to.uint(1, o.index).bytes(2, o.answer));
      case Refused o -> out.message(3, o::writeFields);
    }
  }

  static Outcome read(FieldReader in) {
    return in.oneOf(
        "outcome",
        (kind, fields) ->
            switch (kind) {
              case 1 -> new Saved(fields.message(1, Receipt::read), fields.fixed(2));
              case 2 -> new Answered(fields.uint(1), fields.bytes(2));
              case 3 -> Refused.readFields(fields);
              default -> null;
            });
  }
}
