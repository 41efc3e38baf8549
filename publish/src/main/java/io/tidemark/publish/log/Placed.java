package io.tidemark.publish.log;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.WriteHead;
import java.util.function.Consumer;

/**
 * Where the changes of one write lie on the axes of a {@link Stamp} with offsets. None is decoded.
 *
 * @param first the number of its first change in the batch
 */
record Placed(BatchIndex batch, WriteHead head, int first) {
  /** Visits the writes of a whole batch that have changes. */
  static void forEach(Batch batch, Consumer<Placed> visitor) {
    forEach(BatchIndex.of(batch), visitor);
  }

  static void forEach(BatchIndex index, Consumer<Placed> visitor) {
    long after = index.batch().after();
    for (WriteHead head : index.writes()) {
      if (head.count() > 0) {
        visitor.accept(new Placed(index, head, (int) (head.firstPosition() - after - 1)));
      }
    }
  }

  String axis() {
    return head.source();
  }

  int count() {
    return head.count();
  }

  long position(int i) {
    return head.firstPosition() + i;
  }

  long place(int i) {
    return axis().isEmpty() ? position(i) : batch.offset(first + i);
  }

  /** The place of the change before it on its axis. */
  long previous() {
    return place(0) - 1 - head.gap();
  }

  boolean isSweep(int i) {
    return batch.op(first + i) == Change.Op.SWEEP;
  }

  /** Sweeps, and erasures with no source, reach every build wherever its stamp lies. */
  boolean needsNoPlace(int i) {
    return isSweep(i) || (axis().isEmpty() && batch.op(first + i).isListed());
  }
}
