package io.tidemark.rig.harder;

import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.rig.roles.HeldTable;
import io.tidemark.rig.workload.Shape;
import io.tidemark.rig.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that choose the tables and their traffic. */
final class Tables {
  static final TableName IDS = new TableName("ids");
  static final TableName QUIET = new TableName("campaigns");

  /** The large table, if it is placed: the default table cannot be created so. */
  private static final TableName USERS = new TableName("users");

  private static final int LEAST = 4;
  private static final int SMALL_ROWS = 1000;
  private static final int QUIET_RATE = 20;

  /** A larger table's last round of sweeps would outlast the driver's wait for it. */
  private static final int MOST_EXPIRING_ROWS = 20_000;

  /** A busy table's trace has the longest wait of so many spans a second. */
  private static final int STRIDES_A_SECOND = 4;

  /** One table, of which each host holds one of so many slices. */
  record Table(TableName name, Workload workload, int rate, int slices, boolean placed) {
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

  @Option(names = "--rows", description = "Rows of 1 KB in the large table.")
  private int rows = 100_000;

  @Option(names = "--small-rows", description = "Rows of 40 bytes in another. By default as many.")
  private @Nullable Integer smallRows;

  @Option(
      names = "--large-idle",
      description = "So many of the idle tables are as large as the first.")
  private int largeIdle;

  @Option(names = "--placed", description = "The large tables are on table servers.")
  boolean placed;

  @Option(names = "--rate", description = "Changes a second to the three busy tables together.")
  private int rate = 20_000;

  @Option(names = "--tables", description = "How many. Those past four are nearly idle.")
  private int count = 10;

  @Option(names = "--slices", description = "A host holds one of so many of each large table.")
  private int slices = 2;

  @Option(names = "--slice-caps", description = "It holds that slice of the expiring table too.")
  private boolean sliceCaps;

  /** The large one first, and the quiet one last. */
  List<Table> all() {
    if (count < LEAST || rate < 10 || rows < 1 || slices < 1) {
      throw new IllegalArgumentException(
          "it needs at least 4 tables, 10 changes a second, a row and a slice");
    }
    var all = new ArrayList<Table>();
    all.add(
        large(
            placed ? USERS : TableName.DEFAULT, new Workload(seed, rows), rate - 2 * (rate / 10)));
    all.add(
        large(
            IDS,
            new Workload(seed + 1, Objects.requireNonNullElse(smallRows, rows), Shape.SMALL),
            rate / 10));
    var expiring = new Workload(seed + 2, Math.min(rows, MOST_EXPIRING_ROWS), Shape.SEGMENTS, true);
    all.add(new Table(new TableName("caps"), expiring, rate / 10, sliceCaps ? slices : 1, false));
    for (int i = 1; i <= count - LEAST; i++) {
      var name = new TableName("idle-" + i);
      all.add(
          i <= largeIdle
              ? large(name, new Workload(seed + 3 + i, rows), 1)
              : new Table(name, new Workload(seed + 3 + i, SMALL_ROWS), 1, 1, false));
    }
    all.add(new Table(QUIET, new Workload(seed + 3, SMALL_ROWS), QUIET_RATE, 1, false));
    return all;
  }

  private Table large(TableName name, Workload workload, int changesPerSecond) {
    return new Table(name, workload, changesPerSecond, slices, placed);
  }

  /** Those on table servers. */
  List<Table> placed() {
    return all().stream().filter(Table::placed).toList();
  }

  /** Those of a host. Each region begins at another slice, so that few hosts cover them all. */
  List<HeldTable> heldBy(int region, int inRegion) {
    int host = inRegion + region * Math.ceilDiv(slices, Plan.REGIONS.size());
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
