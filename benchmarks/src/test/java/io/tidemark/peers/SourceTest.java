package io.tidemark.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.rig.check.Evidence;
import io.tidemark.rig.check.Promise;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceTest {
  @TempDir private Path folder;

  @Test
  void refreshesUnderTrafficEndInTheModelsTableAndOneLostChangeIsCaught() throws IOException {
    Setup setup = Setups.of(folder, "--rows 200 --readers 2 --pace 2000");
    var writes = new CopyOnWriteArrayList<Source.Write>();
    try (var trace = new Recorder(folder, "driver", "driver")) {
      Source.Sink sink = write -> CompletableFuture.completedFuture(writes.add(write));
      var source = new Source(setup, sink, trace);
      for (boolean whole : List.of(true, false)) {
        source.build(0.5, whole);
        int atCut = writes.size();
        Tasks.await("changes after the cut", () -> writes.size() > atCut + 5);
        source.publish();
      }
      source.finish();
    }
    assertThat(writes.getLast().mark().version()).isEqualTo(3);
    read(setup, "right", writes);
    Source.Write last = writes.removeLast();
    writes.add(new Source.Write(last.mark(), last.changes().subList(1, last.changes().size())));
    read(setup, "wrong", writes);

    assertThat(Promise.WHOLE_STATES.violations(Evidence.of(History.read(folder))))
        .singleElement()
        .asString()
        .startsWith("wrong at")
        .endsWith("has the wrong contents");
  }

  private static void read(Setup setup, String name, List<Source.Write> writes) throws IOException {
    var seen = new Sightings(setup.trace(Trace.SUBSCRIBER, name));
    Table table = Table.initial(setup.workload());
    for (Source.Write write : writes) {
      write.changes().forEach(table::apply);
      seen.reached(write.mark());
    }
    seen.end(table.hash(), 1);
  }

  @Test
  void aRefreshSendsOnlyTheTagsThatDifferAndKeepsLaterChanges() {
    var workload = new Workload(1, 100);
    Table served = Table.initial(workload);
    var refresh = new Refresh(served.copy());
    refresh.build(workload, new Churn(1, 1, false));
    Change later = Change.setTags(workload.key(0), Map.of("later", "1"));
    refresh.note(later);
    served.apply(later);

    var sent = new ArrayList<Change>();
    while (!refresh.sent()) {
      sent.addAll(refresh.nextRow(served));
    }
    sent.forEach(served::apply);

    // A rebuild removes one tag from a row and sets two to six.
    assertThat(sent).allSatisfy(each -> assertThat(each.tags().toMap()).hasSizeBetween(1, 6));
    assertThat(sent.stream().map(Table::key).distinct()).hasSize(100);
    assertThat(served.tags(workload.key(0))).containsEntry("later", "1");
  }
}
