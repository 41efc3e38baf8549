package io.tidemark.rig.roles;

import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.rig.workload.Shape;
import io.tidemark.rig.workload.Workload;
import picocli.CommandLine.ITypeConverter;

/**
 * A table that a subscriber holds and records.
 *
 * @param stride the changes to each that is recorded, as in {@link VisibleLog}
 * @param rate its changes a second, or {@link #UNSTEADY}
 */
public record HeldTable(TableName name, Slice slice, Workload workload, int stride, int rate) {
  public static final int UNSTEADY = 0;

  /** As the product's flags spell it. */
  public String nameAndSlice() {
    return name + ":" + slice;
  }

  @Override
  public String toString() {
    return "%s:%s:%s:%s:%s:%s:%s"
        .formatted(
            nameAndSlice(),
            workload.seed(),
            workload.rows(),
            workload.shape(),
            workload.expiring(),
            stride,
            rate);
  }

  /** Reads what {@link HeldTable#toString} wrote. */
  static final class Converter implements ITypeConverter<HeldTable> {
    @Override
    public HeldTable convert(String text) {
      String[] words = text.split(":", -1);
      return new HeldTable(
          new TableName(words[0]),
          Slice.parse(words[1]),
          new Workload(
              Long.parseLong(words[2]),
              Integer.parseInt(words[3]),
              Shape.valueOf(words[4]),
              Boolean.parseBoolean(words[5])),
          Integer.parseInt(words[6]),
          Integer.parseInt(words[7]));
    }
  }
}
