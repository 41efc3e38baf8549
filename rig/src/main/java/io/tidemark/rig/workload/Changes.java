package io.tidemark.rig.workload;

import io.tidemark.core.Change;

/** Generated operations as the product's changes. */
public final class Changes {
  private Changes() {}

  /** The workload's operation with this number. */
  public static Change of(Workload workload, long number) {
    Operation operation = workload.operation(number);
    String key = workload.key(operation.key());
    String[] names = operation.tags().keySet().toArray(String[]::new);
    return switch (operation.kind()) {
      case PUT -> Change.put(key, operation.tags());
      case DELETE -> Change.delete(key);
      case SET_TAGS -> Change.setTags(key, operation.tags());
      case REMOVE_TAGS -> Change.removeTags(key, names);
      case INCREMENT -> Change.increment(key, names[0], operation.by());
    };
  }
}
