package io.tidemark.api.status;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/origins}: the members as one origin sees them.
 *
 * @param changing whether that origin does not yet know these members to be agreed
 */
public record OriginList(UUID logId, boolean changing, List<Origin> origins) {
  public static final String PATH = "/v1/origins";

  /**
   * One member.
   *
   * @param url null until it has first caught up
   * @param problem why it is not healthy, or null
   */
  public record Origin(
      String name,
      String address,
      @Nullable String url,
      boolean voter,
      boolean leader,
      @Nullable String problem) {}
}
