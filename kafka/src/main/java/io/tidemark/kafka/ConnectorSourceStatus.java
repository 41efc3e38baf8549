package io.tidemark.kafka;

import io.tidemark.api.write.Epochs;
import io.tidemark.core.source.Elections;
import io.tidemark.transfer.Replies;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * Where a source stands, as the origins tell it.
 *
 * @param offset the last that is saved
 * @param generation how often it was rewound
 * @param startedHere whether a build started it at that offset
 * @param mark its {@link Epochs}, or {@link Epochs#ADRIFT}
 */
record ConnectorSourceStatus(
    long offset,
    long generation,
    boolean startedHere,
    String mark,
    String identity,
    boolean retired,
    Elections elections) {
  /** Every source in the answer of {@code GET /v1/sources}, by name. */
  static Map<String, ConnectorSourceStatus> ofAll(JsonNode answer) {
    var all = new TreeMap<String, ConnectorSourceStatus>();
    for (var source : answer.path("sources")) {
      all.put(
          source.path("name").asString(),
          new ConnectorSourceStatus(
              source.path("offset").asLong(),
              source.path("generation").asLong(),
              source.path("started_by").asLong(0) != 0
                  && source.path("started_at").asLong(-1) == source.path("offset").asLong(),
              source.path("mark").asString(""),
              source.path("identity").asString(""),
              source.path("retired").asBoolean(),
              Replies.elections(source)));
    }
    return all;
  }

  /** Whether it stands where a stamp with no epoch put it, and no connector has accepted that. */
  boolean isUnchecked() {
    // Origins note such a stamp only under release-5. Any connector's write leaves an identity.
    boolean untouched = startedHere && (adrift() || (identity.isEmpty() && mark.isEmpty()));
    return offset >= 0
        && (elections.uncheckedAfterMillis() > 0 || untouched)
        && elections.leaderEpoch() < 0
        && Epochs.parse(mark).latest().isEmpty();
  }

  boolean adrift() {
    return Epochs.isAdrift(mark);
  }
}
