package io.tidemark.rig.workload;

import java.util.Map;

/**
 * One generated change.
 *
 * @param key the key's number in its {@link Workload}
 * @param tags the tags to put or set; for the other kinds the names, with empty values
 * @param by what an increment adds
 */
public record Operation(Kind kind, int key, Map<String, String> tags, long by) {
  /** What an operation does. */
  public enum Kind {
    PUT,
    DELETE,
    SET_TAGS,
    REMOVE_TAGS,
    INCREMENT
  }
}
