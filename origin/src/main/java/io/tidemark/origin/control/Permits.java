package io.tidemark.origin.control;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The hosts that may be unready for a refresh, and what every later leader must know of the others
 * that were.
 *
 * @param serial counts the leaders' decisions, so that none is applied to a state that it did not
 *     see
 * @param usualMillis about how long recent hosts were away; 0 before any has returned
 * @param version the one that was going out at the last decision; 0 if none was
 * @param strikes how often permits have lapsed in that rollout, with no host back in between
 * @param struckMillis when the last of those was counted. The permits that were out by then count
 *     with it, as one deploy or outage can take all their hosts
 * @param anyBack whether a drained host has returned with that version
 */
public record Permits(
    long serial,
    List<Permit> held,
    long usualMillis,
    long version,
    int strikes,
    long struckMillis,
    boolean anyBack) {
  static final Permits NONE = new Permits(0, List.of(), 0, 0, 0, 0, false);

  /** A host that is silent for so long takes no place. One that is away for so long is late. */
  static final Duration LAPSE = Duration.ofMinutes(10);

  /** It is also late after so many times the usual, but never within a minute. */
  private static final int LATE_FACTOR = 3;

  public boolean isHeldBy(String host) {
    return held.stream().anyMatch(permit -> permit.host().equals(host));
  }

  /** The hosts that should have been back by now. */
  public List<String> late(long nowMillis) {
    long limitMillis =
        usualMillis == 0 ? LAPSE.toMillis() : Math.max(60_000, LATE_FACTOR * usualMillis);
    return held.stream()
        .filter(permit -> nowMillis - permit.grantedMillis() > limitMillis)
        .map(Permit::host)
        .toList();
  }

  /** As the fleet is told of them. */
  List<Long> requests() {
    return held.stream().map(Permit::request).toList();
  }

  /** Changes when one is given or ends, and not when its host only restarts. */
  Map<String, Long> turns() {
    return held.stream().collect(Collectors.toMap(Permit::host, Permit::grantedMillis));
  }

  /** A host that was forgotten takes no place. */
  Permits among(Set<String> counted) {
    List<Permit> kept = held.stream().filter(permit -> counted.contains(permit.host())).toList();
    return new Permits(serial, kept, usualMillis, version, strikes, struckMillis, anyBack);
  }

  void write(FieldWriter out) {
    out.uint(1, serial).messages(2, held, Permit::write).uint(3, usualMillis);
    out.uint(4, version).uint(5, strikes).uint(6, struckMillis).bool(7, anyBack);
  }

  static Permits read(FieldReader in) {
    return new Permits(
        in.uint(1),
        in.messages(2, Permit::read),
        in.uint(3),
        in.uint(4),
        in.upTo(5, Integer.MAX_VALUE),
        in.uint(6),
        in.bool(7));
  }
}
