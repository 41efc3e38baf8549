package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * One moment, as the origins' monotonic clocks had it. A feed holds it as a token. It means the
 * same whoever leads, and nothing to a clock that it does not name, such as another cluster's.
 *
 * @param readings by the id of a clock, the least that it can have read
 */
public record Moment(Map<Long, Long> readings) {
  public static final Moment NONE = new Moment(Map.of());

  /** Room for the clocks of five origins, and for those of their former lives. */
  public static final int CLOCKS = 16;

  /** The later of the two on each clock. Clocks that have long gone unnamed are dropped. */
  Moment orLater(Moment other) {
    var merged = new LinkedHashMap<>(readings);
    other.readings.forEach((clock, nanos) ->
        merged.putLast(clock, Math.max(nanos, merged.getOrDefault(clock, nanos))));
    while (merged.size() > CLOCKS) {
      merged.pollFirstEntry();
    }
    return new Moment(Collections.unmodifiableMap(merged));
  }

  /** With a log's head as one more clock, which earlier releases keep as they do any other. */
  public Moment withPosition(UUID logId, long head) {
    var more = new LinkedHashMap<>(readings);
    more.put(logId.getMostSignificantBits(), head);
    return new Moment(Collections.unmodifiableMap(more));
  }

  /** The least that this log's head was; empty for a token of another log or an earlier release. */
  public OptionalLong position(UUID logId) {
    Long head = readings.get(logId.getMostSignificantBits());
    return head == null ? OptionalLong.empty() : OptionalLong.of(head);
  }

  /** The moment this long before. */
  public Moment before(long nanos) {
    var earlier = new LinkedHashMap<>(readings);
    earlier.replaceAll((_, reading) -> reading - nanos);
    return new Moment(Collections.unmodifiableMap(earlier));
  }

  void encode(Encoder out) {
    out.list(readings.entrySet(), (each, to) -> to.i64(each.getKey()).i64(each.getValue()));
  }

  /** Release 0.4.0 could commit more than {@link #CLOCKS}. */
  static Moment decode(Decoder in) {
    var readings = new LinkedHashMap<Long, Long>();
    for (int left = in.count(); left > 0; left--) {
      readings.put(in.i64(), in.i64());
    }
    return new Moment(Collections.unmodifiableMap(readings));
  }

  /** With a checksum, as a damaged reading could pass for a time in the future. */
  public String token() {
    var out = new Encoder();
    encode(out);
    var sum = new CRC32C();
    sum.update(out.toBytes());
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(out.varint(sum.getValue()).toBytes());
  }

  /** Throws {@link IllegalArgumentException} unless {@link #token} made it. */
  public static Moment fromToken(String token) {
    try {
      Moment moment = decode(new Decoder(Base64.getUrlDecoder().decode(token)));
      Decoder.require(moment.readings.size() <= CLOCKS, "it names too many clocks");
      Decoder.require(moment.token().equals(token), "its checksum is wrong");
      return moment;
    } catch (RuntimeException e) {
      throw new IllegalArgumentException("the token is not one that an origin gave", e);
    }
  }
}
