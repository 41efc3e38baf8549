package io.tidemark.core;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.Objects;

/**
 * What a table allows. Hosts only carry its settings, for their backups. A rate of 0 is no cap.
 *
 * @param erasedThrough a table before this position lacks an erasure that is due, and may not be
 *     kept
 */
public record TablePolicy(
    boolean builds,
    long maxRate,
    long maxWriterRate,
    long erasedThrough,
    List<Restriction> restrictions) {
  public static final TablePolicy DEFAULT = new TablePolicy(true, 0, 0, 0);

  public TablePolicy {
    // The JSON of release 0.4.1 has none.
    restrictions = List.copyOf(Objects.requireNonNullElse(restrictions, List.of()));
  }

  public TablePolicy(boolean builds, long maxRate, long maxWriterRate, long erasedThrough) {
    this(builds, maxRate, maxWriterRate, erasedThrough, List.of());
  }

  public TablePolicy with(List<Restriction> others) {
    return new TablePolicy(builds, maxRate, maxWriterRate, erasedThrough, others);
  }

  public void write(FieldWriter out) {
    out.bool(1, !builds).uint(2, maxRate).uint(3, maxWriterRate).uint(4, erasedThrough);
    out.messages(5, restrictions, Restriction::write);
  }

  public static TablePolicy read(FieldReader in) {
    return new TablePolicy(
        !in.bool(1), in.uint(2), in.uint(3), in.uint(4), in.messages(5, Restriction::read));
  }
}
