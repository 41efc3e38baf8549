package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something that an operator has stopped in one table. Setting one replaces the last with its
 * {@linkplain #hasTargetOf target}.
 *
 * @param writer the name that is blocked; empty for the other kinds
 * @param maxBytes the most memory that the table may take on a host; 0 for the other kinds
 * @param sinceMs when it was set, in Unix milliseconds
 * @param untilMs when the leader lifts it; 0 if only an operator does
 */
public record Restriction(
    Kind kind, String writer, long maxBytes, long sinceMs, long untilMs, String reason) {
  /** Every host of a table is sent them all. */
  public static final int MOST = 200;

  private static final int TEXT_BYTES = 256;

  /** What it stops. */
  public enum Kind {
    /** One writer's writes, erasures and builds. */
    WRITER("writer_blocked"),
    /** All writes but erasures. */
    WRITES("table_frozen"),
    /** All builds but rollbacks and reverts. */
    BUILDS("table_frozen"),
    /** The writes and builds that would grow the table past a size. */
    SIZE("table_full");

    private final String code;

    Kind(String code) {
      this.code = code;
    }

    /** That of its refusals. */
    public String code() {
      return code;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Restriction {
    if (kind == null || writer == null || reason == null || sinceMs < 0 || untilMs < 0) {
      throw new IllegalArgumentException(
          "a restriction needs a kind, a writer, a reason and times");
    } else if (writer.isEmpty() == (kind == Kind.WRITER)) {
      throw new IllegalArgumentException("a block, and nothing else, names a writer");
    } else if (kind == Kind.SIZE ? maxBytes <= 0 : maxBytes != 0) {
      throw new IllegalArgumentException("a limit of size, and nothing else, has a size above 0");
    }
    Limits.check("a writer's name", writer.getBytes(UTF_8).length, TEXT_BYTES);
    Limits.check("a reason", reason.getBytes(UTF_8).length, TEXT_BYTES);
  }

  /** The first of this kind, or null. */
  public static @Nullable Restriction find(List<Restriction> all, Kind kind) {
    for (Restriction each : all) {
      if (each.kind == kind) {
        return each;
      }
    }
    return null;
  }

  /** The blocks and freezes among these. */
  public static List<Restriction> stops(List<Restriction> all) {
    return all.stream().filter(each -> each.kind != Kind.SIZE).toList();
  }

  /** Whether both limit a table to the same size until the same time, or neither limits it. */
  public static boolean limitAlike(List<Restriction> some, List<Restriction> others) {
    return limits(some).equals(limits(others));
  }

  private static List<List<Long>> limits(List<Restriction> all) {
    return all.stream()
        .filter(each -> each.kind == Kind.SIZE)
        .map(each -> List.of(each.maxBytes, each.untilMs))
        .toList();
  }

  /** Whether a refusal with this code lasts until an operator lifts a restriction. */
  public static boolean isCode(String code) {
    return Stream.of(Kind.values()).anyMatch(kind -> kind.code.equals(code));
  }

  public boolean hasTargetOf(Restriction other) {
    return kind == other.kind && writer.equals(other.writer);
  }

  public boolean blocks(String name) {
    return kind == Kind.WRITER && writer.equals(name);
  }

  /** What it stops, until when and why. */
  public String describe() {
    String what =
        switch (kind) {
          case WRITER -> "the writer " + writer + " is blocked";
          case WRITES, BUILDS -> "the table's " + kind + " are frozen";
          case SIZE ->
              "the table is limited to "
                  + (maxBytes < 1_000_000
                      ? maxBytes + " B"
                      : String.format(Locale.ROOT, "%,.1f MB", maxBytes / 1e6));
        };
    return what
        + (untilMs == 0 ? "" : " until " + Instant.ofEpochSecond(untilMs / 1000))
        + (reason.isEmpty() ? "" : " (" + reason + ")");
  }

  /** For whoever it stops. */
  public String refusal() {
    return describe()
        + switch (kind) {
          case WRITER -> ". An operator ends that with `tidemark writers unblock`";
          case WRITES, BUILDS -> ". An operator ends that with `tidemark table unfreeze`";
          case SIZE ->
              ", and this would grow it past that. Delete rows, or raise the limit with `tidemark table limit`";
        };
  }

  public void write(FieldWriter out) {
    out.constant(1, kind).string(2, writer).uint(3, maxBytes).uint(4, sinceMs).uint(5, untilMs);
    out.string(6, reason);
  }

  public static Restriction read(FieldReader in) {
    try {
      return new Restriction(
          in.constant(1, Kind.values()),
          in.string(2),
          in.uint(3),
          in.uint(4),
          in.uint(5),
          in.string(6));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("a restriction is malformed: " + e.getMessage());
    }
  }
}
