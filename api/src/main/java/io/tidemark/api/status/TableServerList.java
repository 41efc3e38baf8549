package io.tidemark.api.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/table-servers}: one line for each server of each placed table.
 *
 * @param idle while no table is placed, the names of those that are running
 */
public record TableServerList(List<Server> servers, List<String> idle) {
  /** The parameter in which a server gives its name when it lists the tables. */
  public static final String CALLER = "table_server";

  /** The parameter in which it then states its build, in hexadecimal. */
  public static final String BUILD = "build";

  public static final String PATH = "/v1/table-servers";

  /**
   * Where a server tells of a table's former log that it keeps, and is told whether to delete it.
   */
  public static final String FORMER_PATH = "/v1/former-folder";

  /**
   * One server, as one origin hears it.
   *
   * @param groups those of the table that it holds, from 0 to 63
   * @param joining those that it is copying, to take another server's place
   * @param full whether it has no room for more of the table
   * @param keepsRows whether it has no group, but may have rows on its disk; null before 0.5.1
   * @param problem why it is not healthy, or null
   */
  public record Server(
      String name,
      String table,
      String region,
      String zone,
      String url,
      List<Integer> groups,
      List<Integer> joining,
      boolean full,
      boolean removed,
      @Nullable Boolean keepsRows,
      @Nullable String problem) {}
}
