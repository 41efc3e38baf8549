package io.tidemark.rig.harder;

import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.rig.roles.HeldTable;
import io.tidemark.rig.workload.Shape;
import io.tidemark.rig.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags that choose the tables and their traffic. */
final class Tables {
  static final TableName IDS = new TableName("ids");
  static final TableName QUIET = new TableName("campaigns");

  private static final int LEAST = 4;
  private static final int SMALL_ROWS = 1000;
  private static final int QUIET_RATE = 20;

  /** A larger table's last round of sweeps would outlast the driver's wait for it. */
  private static final int MOST_EXPIRING_ROWS = 20_000;

  /** A busy table's trace has the longest wait of so many spans a second. */
  private static final int STRIDES_A_SECOND = 4;

  /** One table, of which each host holds one of so many slices. */
  record Table(TableName name, Workload workload, int rate, int slices) {
    int stride() {
      return rate > QUIET_RATE ? rate / STRIDES_A_SECOND : 1;
    }

    /** Sweeps take positions too, and go on after the writes have ended. */
    int steadyRate() {
      return workload.expiring() ? HeldTable.UNSTEADY : rate;
    }
  }

  @Option(names = "--seed", description = "Chooses the rows and the changes.")
  private long seed = 1;

  @Option(
      names = "--rows",
      description = "Rows of 1 KB in the large table, and of 40 bytes in another.")
  private int rows = 100_000;

  @Option(names = "--rate", description = "Changes a second to the three busy tables together.")
  private int rate = 20_000;

  @Option(names = "--tables", description = "How many. Those past four are small and nearly idle.")
  private int count = 10;

  @Option(
      names = "--slices",
      description = "A host holds one of so many of each of the two large tables.")
  private int slices = 2;

  /** The large one first, and the quiet one last. */
  List<Table> all() {
    if (count < LEAST || rate < 10 || rows < 1 || slices < 1) {
      throw new IllegalArgumentException(
          "it needs at least 4 tables, 10 changes a second, a row and a slice");
    }
    var all = new ArrayList<Table>();
    all.add(new Table(TableName.DEFAULT, new Workload(seed, rows), rate - 2 * (rate / 10), slices));
    all.add(new Table(IDS, new Workload(seed + 1, rows, Shape.SMALL), rate / 10, slices));
    var expiring = new Workload(seed + 2, Math.min(rows, MOST_EXPIRING_ROWS), Shape.SEGMENTS, true);
    all.add(new Table(new TableName("caps"), expiring, rate / 10, 1));
    for (int i = 1; i <= count - LEAST; i++) {
      all.add(new Table(new TableName("idle-" + i), new Workload(seed + 3 + i, SMALL_ROWS), 1, 1));
    }
    all.add(new Table(QUIET, new Workload(seed + 3, SMALL_ROWS), QUIET_RATE, 1));
    return all;
  }

  /** Those of the host with this number in its region. */
  List<HeldTable> heldBy(int host) {
    return all().stream()
        .map(table ->
            new HeldTable(
                table.name(),
                new Slice(host % table.slices(), table.slices()),
                table.workload(),
                table.stride(),
                table.steadyRate()))
        .toList();
  }
}
