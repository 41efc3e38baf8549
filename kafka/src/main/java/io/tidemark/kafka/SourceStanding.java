package io.tidemark.kafka;

import io.tidemark.api.write.Epochs;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Replies;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a source stands, as the origins tell it.
 *
 * @param offset the last that is saved
 * @param generation how often it was rewound
 * @param mark its {@link Epochs}, or {@link Epochs#ADRIFT}
 */
record SourceStanding(long offset, long generation, String mark, String identity, boolean retired) {
  /** Every source, by name. */
  static Map<String, SourceStanding> ofAll(Origins origins) {
    var all = new TreeMap<String, SourceStanding>();
    for (var source : Replies.tree(origins.call(Call.get("/v1/sources"))).path("sources")) {
      all.put(
          source.path("name").asString(),
          new SourceStanding(
              source.path("offset").asLong(),
              source.path("generation").asLong(),
              source.path("mark").asString(""),
              source.path("identity").asString(""),
              source.path("retired").asBoolean()));
    }
    return all;
  }

  boolean adrift() {
    return Epochs.isAdrift(mark);
  }
}
