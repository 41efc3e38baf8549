package io.tidemark.api.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.api.erasure.LastErasure;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * What a cluster remembers of the tables that were dropped.
 *
 * @param logs which nodes may delete
 * @param names not used again since, and for which no host waits
 * @param features those that the cluster had enabled, which an heir of release 0.4.1 needs to take
 *     these
 * @param restoredFrom in a backup of release 0.4.1, the log that each restored table came from, by
 *     the table's name. Later ones say that in each table's folder
 * @param erasures the last of each of those logs that had any. Releases before 0.5.1 noted none
 */
public record Drops(
    List<UUID> logs,
    List<String> names,
    List<String> features,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, UUID> restoredFrom,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<LastErasure> erasures) {
  public static final String PATH = "/v1/drops";
  public static final Drops NONE = new Drops(List.of(), List.of(), List.of());

  public Drops {
    logs = List.copyOf(logs);
    names = List.copyOf(names);
    features = List.copyOf(Objects.requireNonNullElse(features, List.of()));
    restoredFrom = Map.copyOf(Objects.requireNonNullElse(restoredFrom, Map.of()));
    erasures = List.copyOf(Objects.requireNonNullElse(erasures, List.of()));
  }

  public Drops(List<UUID> logs, List<String> names, List<String> features) {
    this(logs, names, features, Map.of(), List.of());
  }

  public Drops with(List<LastErasure> others) {
    return new Drops(logs, names, features, restoredFrom, others);
  }
}
