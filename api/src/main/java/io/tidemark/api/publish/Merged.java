package io.tidemark.api.publish;

import java.util.List;

/**
 * The job's lines of which a merge has made a build of changed rows.
 *
 * @param lines their digest, by which a retry is known once the cut is gone
 * @param replaced the prefixes under which a line also removes the tags that it does not name
 */
public record Merged(long lines, List<String> replaced) {
  public Merged {
    replaced = List.copyOf(replaced);
  }
}
