package io.tidemark.replica;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The content of a subscriber's file {@code served}.
 *
 * @param version the last that was served, or was about to be
 * @param steps the snapshot and deltas that were taken since the checkpoint, in order
 */
record ServedNote(UUID logId, long version, List<Step> steps) {
  private static final int FORMAT = 2;

  /** Each step keeps its chunks on a disk that has evidently failed to take a checkpoint. */
  private static final int MOST_STEPS = 32;

  static ServedNote blank(UUID logId) {
    return new ServedNote(logId, 0, List.of());
  }

  /** A step on the way back to the last version does not make an earlier one the last. */
  ServedNote after(Step step, Manifest.Table to) {
    if (to.version() <= version) {
      return this;
    }
    var taken = new ArrayList<>(step.whole() ? List.of() : steps);
    if (taken.size() < MOST_STEPS) {
      taken.add(step);
    }
    return new ServedNote(logId, to.version(), List.copyOf(taken));
  }

  ServedNote serving(long served) {
    return new ServedNote(logId, served, steps).keeping(step -> step.version() <= served);
  }

  ServedNote keeping(Predicate<Step> needed) {
    return new ServedNote(logId, version, steps.stream().filter(needed).toList());
  }

  byte[] toBytes() {
    var out = new Encoder().u8(FORMAT).uuid(logId).varint(version);
    out.list(steps, (step, to) -> step.transfer().encode(to.varint(step.version())));
    return out.toBytes();
  }

  static ServedNote fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in -> {
          int format = in.format("served", 1, FORMAT);
          UUID logId = in.uuid();
          long version = in.varint();
          if (format == 1) {
            in.varint(); // The last veto, which no longer matters: every load is reviewed.
          }
          return new ServedNote(logId, version, in.list(ServedNote::step));
        });
  }

  private static Step step(Decoder in) {
    long version = in.varint();
    Transfer transfer = Transfer.decode(in);
    return transfer.base() == 0 ? Step.snapshot(version, transfer) : Step.delta(version, transfer);
  }
}
