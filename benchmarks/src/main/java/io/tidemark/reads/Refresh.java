package io.tidemark.reads;

import io.tidemark.core.RowChunk;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A delta's way into a table, in slices on the writer's thread: stage, replay, switch and fold. */
final class Refresh implements BooleanSupplier {
  private static final int REPLAY_CHANGES = 500;

  final CompletableFuture<Void> done = new CompletableFuture<>();
  private final Table table;
  private final Iterator<RowChunk> chunks;
  private final Traffic traffic;
  private @Nullable Stage stage;
  private long peakBytes;

  Refresh(Table table, List<RowChunk> delta, Traffic traffic) {
    this.table = table;
    this.chunks = delta.iterator();
    this.traffic = traffic;
  }

  @Override
  public boolean getAsBoolean() {
    if (table.version() > 1) {
      // The writer comes here only when the table has no work left.
      done.complete(null);
      return false;
    }
    if (stage == null) {
      stage = table.stage(2, 0);
    }
    if (chunks.hasNext()) {
      stage.overlay(chunks.next());
    } else if (stage.position() < table.position()) {
      int through = (int) Math.min(table.position(), stage.position() + REPLAY_CHANGES);
      stage.replay(traffic.applied().subList((int) stage.position(), through), through);
    } else {
      peakBytes = table.memoryBytes();
      stage.switchOver();
    }
    return true;
  }

  long peakBytes() {
    return peakBytes;
  }
}
