package io.tidemark.reads;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.row.RowEditor;
import io.tidemark.reads.stores.Contender;
import io.tidemark.reads.stores.Rows;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What changed rows should come to, worked out apart from the store. */
final class Expected {
  private final Workload workload;
  private final Churn churn;
  private final RowEditor editor = new RowEditor();
  private final Map<Integer, Optional<byte[]>> rows = new HashMap<>();

  Expected(Workload workload, Churn churn) {
    this.workload = workload;
    this.churn = churn;
  }

  void apply(int key, Change change) {
    byte[] before = rows.computeIfAbsent(key, this::initial).orElse(null);
    rows.put(key, Optional.ofNullable(Rows.edit(editor, before, change)));
  }

  private Optional<byte[]> initial(int key) {
    Optional<Map<String, String>> row = Optional.ofNullable(workload.initialRow(key));
    row.ifPresent(tags -> workload.rebuild(key, tags, churn));
    return row.map(tags -> Tags.of(tags).encoded());
  }

  void check(Contender.Reader reader) throws Exception {
    var buffer = new byte[Contender.BUFFER_BYTES];
    for (var row : rows.entrySet()) {
      int length = reader.row(workload.key(row.getKey()).getBytes(UTF_8), buffer);
      byte[] found = length < 0 ? null : Arrays.copyOf(buffer, length);
      if (!Arrays.equals(found, row.getValue().orElse(null))) {
        throw new AssertionError("a changed row is wrong");
      }
    }
  }
}
