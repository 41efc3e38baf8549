package io.tidemark.peers;

import io.tidemark.core.Change;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * A rebuilt table, sent as ordinary changes. Each row that the build changed is rolled forward over
 * the changes since the cut, and only the tags in which it then differs are sent. So readers end
 * with the table that Tidemark's publish gives, but show a mix of the two builds on the way.
 */
final class Refresh {
  private final Table rebuilt;
  private final Queue<String> unsent = new ArrayDeque<>();
  private final Map<String, List<Change>> sinceCut = new HashMap<>();

  /** Takes over a copy of the table at the cut. */
  Refresh(Table atCut) {
    rebuilt = atCut;
  }

  /** Rebuilds the rows. Another thread may call {@link #note} meanwhile. */
  void build(Workload workload, Churn churn) {
    for (int number = 0; number < workload.keys(); number++) {
      String key = workload.key(number);
      Map<String, String> row = rebuilt.tags(key);
      workload.rebuild(number, row, churn);
      if (rebuilt.has(key) && !row.equals(rebuilt.tags(key))) {
        rebuilt.apply(Change.put(key, row));
        unsent.add(key);
      }
    }
  }

  /** Notes a live change that follows the cut. */
  void note(Change change) {
    sinceCut.computeIfAbsent(Table.key(change), _ -> new ArrayList<>()).add(change);
  }

  boolean sent() {
    return unsent.isEmpty();
  }

  /** The changes that turn the next row, as readers have it, into the rebuilt one. */
  List<Change> nextRow(Table served) {
    String key = unsent.remove();
    sinceCut.getOrDefault(key, List.of()).forEach(rebuilt::apply);
    Map<String, String> before = served.tags(key);
    Map<String, String> after = rebuilt.tags(key);
    String[] gone =
        before.keySet().stream().filter(name -> !after.containsKey(name)).toArray(String[]::new);
    after.entrySet().removeIf(tag -> tag.getValue().equals(before.get(tag.getKey())));
    var changes = new ArrayList<Change>();
    if (!after.isEmpty()) {
      changes.add(Change.setTags(key, after));
    }
    if (gone.length > 0) {
      changes.add(Change.removeTags(key, gone));
    }
    return changes;
  }
}
