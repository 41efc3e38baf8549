package io.tidemark.origin.control;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.stream.Report;

/**
 * One host's leave to be unready while it loads a version in the place of its rows.
 *
 * @param request see {@link io.tidemark.core.Health#drainRequest}
 * @param incarnation that of the host's latest process, which asked or first reported in this
 *     sequence
 * @param restarts how often the host has started again since it was granted
 * @param version the one that was going out then; 0 if none was
 */
public record Permit(
    String host,
    long request,
    long incarnation,
    long sequence,
    long grantedMillis,
    int restarts,
    long version) {
  private static final int MANY_RESTARTS = 3;

  static Permit answering(String host, Report asking, long nowMillis, long version) {
    return new Permit(
        host,
        asking.health().drainRequest(),
        asking.incarnation(),
        asking.sequence(),
        nowMillis,
        0,
        version);
  }

  /** A host that asks anew, as after a restart, goes on in the place that it has. */
  Permit renewedBy(Report later) {
    long asked = later.health().drainRequest();
    boolean restarted = later.incarnation() != incarnation;
    return (!restarted || keepsRestarting()) && (asked == 0 || asked == request)
        ? this
        : new Permit(
            host,
            asked == 0 ? request : asked,
            later.incarnation(),
            later.sequence(),
            grantedMillis,
            restarts + (restarted ? 1 : 0),
            version);
  }

  /** Such a host is not likely to return. It is away all the same, so it keeps its place. */
  boolean keepsRestarting() {
    return restarts >= MANY_RESTARTS;
  }

  /** Whether the host said this after it asked. A new leader may hold only an earlier report. */
  boolean precedes(Report report) {
    return report.incarnation() == incarnation
        ? report.sequence() > sequence
        : report.incarnation() > incarnation;
  }

  void write(FieldWriter out) {
    out.string(1, host).fixed(2, request).fixed(3, incarnation).uint(4, sequence);
    out.uint(5, grantedMillis).uint(6, restarts).uint(7, version);
  }

  static Permit read(FieldReader in) {
    return new Permit(
        in.string(1),
        in.fixed(2),
        in.fixed(3),
        in.uint(4),
        in.uint(5),
        in.upTo(6, Integer.MAX_VALUE),
        in.uint(7));
  }
}
