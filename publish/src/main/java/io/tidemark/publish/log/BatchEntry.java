package io.tidemark.publish.log;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.WriteHead;
import io.tidemark.core.codec.Encoder;
import java.util.function.Consumer;

/** One change of a batch, as it lies there. */
record BatchEntry(BatchIndex batch, int index, WriteHead write) implements LazyLogged {
  /** Visits those of a batch's changes that a range wants. */
  static void forEach(Batch whole, Log.Range range, Consumer<LazyLogged> visitor) {
    var batch = BatchIndex.of(whole);
    for (int i = 0; i < batch.size(); i++) {
      if ((range.keys().test(batch.keyHash(i)) || batch.op(i) == Change.Op.SWEEP)
          && batch.position(i) > range.after()
          && batch.position(i) <= range.through()) {
        visitor.accept(new BatchEntry(batch, i, batch.write(i)));
      }
    }
  }

  @Override
  public long position() {
    return batch.position(index);
  }

  @Override
  public String source() {
    return write.source();
  }

  @Override
  public long offset() {
    return source().isEmpty() ? position() : batch.offset(index);
  }

  @Override
  public boolean late() {
    return !source().isEmpty() && offset() < write.firstOffset() - write.gap();
  }

  @Override
  public long keyHash() {
    return batch.keyHash(index);
  }

  @Override
  public long time() {
    return batch.time(index);
  }

  @Override
  public boolean isSweep() {
    return batch.op(index) == Change.Op.SWEEP;
  }

  @Override
  public void encodeSaved(Encoder out) {
    batch.encodeSaved(index, out);
  }

  @Override
  public Logged decoded() {
    return new Logged(position(), source(), offset(), late(), batch.change(index));
  }
}
