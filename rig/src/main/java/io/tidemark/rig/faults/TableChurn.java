package io.tidemark.rig.faults;

import io.tidemark.core.TableName;
import io.tidemark.rig.fleet.Cluster;
import io.tidemark.rig.roles.Driver;
import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.Shape;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A campaign's named tables. One lasts, and the other is dropped and created again and again. */
final class TableChurn implements AutoCloseable {
  static final TableName LASTING = new TableName("ids");
  static final TableName PASSING = new TableName("ads");
  private static final int ROWS = 500;

  private final Campaign.Plan plan;
  private final Cluster cluster;
  private final Path out;
  private final Path work;
  private final NavigableMap<TableName, NamedTable> tables = new ConcurrentSkipListMap<>();
  private @Nullable NamedTable dropped;
  private int created;

  TableChurn(Campaign.Plan plan, Cluster cluster, Path out, Path work) {
    this.plan = plan;
    this.cluster = cluster;
    this.out = out;
    this.work = work;
  }

  /** The folder, beside a campaign's own, that has one of traces for each table. */
  static Path tracesBeside(Path out) {
    return out.resolveSibling(out.getFileName() + "-tables");
  }

  NamedTable create(TableName name) throws IOException {
    String label = name + "-" + ++created;
    var workload = new Workload(1000 * plan.seed() + created, ROWS, Shape.SEGMENTS, plan.expiry());
    var settings =
        new Driver.Settings(
            workload, Math.ceilDiv(plan.rate(), 3), 2, 0, 0, work.resolve(label), plan.patience());
    var table = new NamedTable(cluster, name, settings, tracesBeside(out).resolve(label));
    tables.put(name, table);
    table.fill(plan.thinning());
    return table;
  }

  Collection<NamedTable> all() {
    return tables.values();
  }

  /** What is to be done amid a round's faults: a creation, nothing, or a drop, in turn. */
  Callable<?> prepare(int round) {
    NamedTable passing = tables.get(PASSING);
    if (passing == null) {
      return () -> create(PASSING);
    } else if (round % 3 != 2) {
      return () -> passing;
    }
    passing.finish();
    dropped = tables.remove(PASSING);
    return Executors.callable(passing::drop);
  }

  /** Waits for a drop to reach every node, and names those that it has not. */
  List<String> awaitDrop() throws IOException {
    try (NamedTable gone = dropped) {
      dropped = null;
      return gone == null || Waits.until(plan.patience(), () -> gone.holders().isEmpty())
          ? List.of()
          : gone.holders();
    }
  }

  @Override
  public void close() throws IOException {
    try (NamedTable _ = dropped) {
      for (NamedTable table : tables.values()) {
        table.close();
      }
    }
  }
}
