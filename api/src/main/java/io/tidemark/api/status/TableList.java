package io.tidemark.api.status;

import io.tidemark.core.Restriction;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/tables}: those that the caller is granted, the default one first.
 */
public record TableList(List<Table> tables) {
  public static final String PATH = "/v1/tables";

  public static final String NO_RATE_OF_ZERO =
      "a rate of 0 is refused. To stop writes, use `tidemark table freeze` or `tidemark writers block`. To remove the cap, give none";

  /** Where the tickets for changes to the list are, whichever tables the caller may use. */
  public static final String TICKETS_PATH = "/v1/table-tickets";

  /**
   * One table.
   *
   * @param placed whether table servers hold its rows
   * @param placing whether they are copying them, while the origins still hold them
   * @param maxRate its cap in changes a second; 0 if it has none
   * @param maxWriterRate the same for each of its writers
   * @param position its head, as far as the origin that answers has applied it
   */
  public record Table(
      String name,
      UUID logId,
      boolean builds,
      long maxRate,
      long maxWriterRate,
      long position,
      @Nullable Boolean placed,
      @Nullable Boolean placing,
      List<Restriction> restrictions) {
    /** An earlier release does not say. */
    public Table {
      placed = Objects.requireNonNullElse(placed, false);
      placing = Objects.requireNonNullElse(placing, false);
      restrictions = List.copyOf(Objects.requireNonNullElse(restrictions, List.of()));
    }

    public boolean onTableServers() {
      return Boolean.TRUE.equals(placed);
    }

    public boolean movesToTableServers() {
      return Boolean.TRUE.equals(placing);
    }
  }
}
