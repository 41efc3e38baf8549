package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Unusable;
import java.util.List;

/**
 * Where a feed with offsets of its own stands.
 *
 * @param offset the last offset that the log reflects
 * @param position the head just after its latest write
 * @param contactMillis the ledger's time at its latest write, even an empty one
 * @param setAside how many of its records the feed has ever been unable to use
 * @param identity the first {@link IdempotencyKey.Offsets#identity} that it was given, or empty
 * @param retired whether an operator has said, since its latest write, that no more are expected
 * @param kept what is set aside and waits for an operator, oldest first
 */
public record Source(
    String name,
    long offset,
    long position,
    long contactMillis,
    long setAside,
    String identity,
    boolean retired,
    Timeline timeline,
    FieldCounts passedOver,
    List<SetAside.Kept> kept) {
  /** A source that has had no write. */
  static Source unused(String name) {
    return new Source(name, -1, 0, 0, 0, "", false, Timeline.FIRST, FieldCounts.NONE, List.of());
  }

  /** How many records wait for an operator. */
  public long unresolved() {
    return kept.stream().mapToLong(each -> each.record().records()).sum();
  }

  /** Whether any record that its feed set aside has since been replayed or dismissed. */
  boolean anyResolved() {
    return setAside
        > kept.stream()
            .map(SetAside.Kept::record)
            .filter(record -> !record.error().equals(Unusable.TRUNCATED))
            .mapToLong(Unusable::records)
            .sum();
  }

  Source retire() {
    return with(true, timeline, kept);
  }

  Source revive() {
    return with(false, timeline, kept);
  }

  Source keeping(List<SetAside.Kept> records) {
    return with(retired, timeline, records);
  }

  Source marked(String mark) {
    return with(retired, timeline.marked(mark), kept);
  }

  Source with(Timeline next) {
    return with(retired, next, kept);
  }

  private Source with(boolean isRetired, Timeline next, List<SetAside.Kept> records) {
    return new Source(
        name,
        offset,
        position,
        contactMillis,
        setAside,
        identity,
        isRetired,
        next,
        passedOver,
        records);
  }

  void write(FieldWriter out) {
    out.string(1, name).uint(2, offset, -1).uint(3, position).uint(4, contactMillis);
    out.uint(5, setAside).string(6, identity).bool(7, retired);
    out.message(8, timeline, Timeline::write).message(9, passedOver, FieldCounts::write);
    out.messages(10, kept, SetAside.Kept::write);
  }

  static Source read(FieldReader in) {
    return new Source(
        in.string(1),
        in.uint(2, -1),
        in.uint(3),
        in.uint(4),
        in.uint(5),
        in.string(6),
        in.bool(7),
        in.message(8, Timeline::read),
        in.message(9, FieldCounts::read),
        in.messages(10, SetAside.Kept::read));
  }

  /**
   * @param old whether release 0.1 wrote it
   */
  static Source decode(Decoder in, boolean old) {
    return new Source(
        in.string(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.string(),
        in.bool(),
        old ? Timeline.FIRST : Timeline.decode(in),
        old ? FieldCounts.NONE : FieldCounts.decode(in),
        old ? List.of() : in.list(SetAside.Kept::decode));
  }
}
