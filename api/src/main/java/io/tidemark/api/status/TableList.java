package io.tidemark.api.status;

import java.util.List;
import java.util.UUID;

/**
 * The answer to {@code GET /v1/tables}: those that the caller is granted, the default one first.
 */
public record TableList(List<Table> tables) {
  public static final String PATH = "/v1/tables";

  /** Where the tickets for changes to the list are, whichever tables the caller may use. */
  public static final String TICKETS_PATH = "/v1/table-tickets";

  /**
   * One table.
   *
   * @param maxRate its cap in changes a second; 0 if it has none
   * @param maxWriterRate the same for each of its writers
   * @param position its head, as far as the origin that answers has applied it
   */
  public record Table(
      String name, UUID logId, boolean builds, long maxRate, long maxWriterRate, long position) {}
}
