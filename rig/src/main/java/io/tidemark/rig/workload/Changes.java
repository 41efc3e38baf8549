package io.tidemark.rig.workload;

import io.tidemark.core.Change;
import java.time.Duration;

/** Generated operations as the product's changes. */
public final class Changes {
  private Changes() {}

  /** The workload's operation with this number. */
  public static Change of(Workload workload, long number) {
    Operation operation = workload.operation(number);
    String key = workload.key(operation.key());
    String[] names = operation.tags().keySet().toArray(String[]::new);
    Change change =
        switch (operation.kind()) {
          case PUT -> Change.put(key, operation.tags());
          case DELETE -> Change.delete(key);
          case SET_TAGS -> Change.setTags(key, operation.tags());
          case REMOVE_TAGS -> Change.removeTags(key, names);
          case INCREMENT -> Change.increment(key, names[0], operation.by());
        };
    int ttl = workload.ttl(number);
    return ttl == 0 ? change : change.withTtl(Duration.ofSeconds(ttl));
  }
}
