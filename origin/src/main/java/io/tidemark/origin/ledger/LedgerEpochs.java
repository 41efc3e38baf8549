package io.tidemark.origin.ledger;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Batch;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Point;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's record of epochs. Each batch states those that have begun since the batch before, so
 * that whoever holds the log also knows its history.
 */
final class LedgerEpochs {
  private EpochHistory history = EpochHistory.NONE;

  /** Those that batches have stated. Elections with no write between them push none out. */
  private List<Epoch> stated = List.of();

  // Release 0.3.0 stated the starts of origins, and its entries must make the same batches again.
  private final Map<String, Long> processes = new TreeMap<>();
  private @Nullable Long unstatedStart;

  /** Moves to an entry that follows this position, and tells whether it begins an epoch. */
  boolean enter(Point point, long after) {
    if (!point.hasEpoch()) {
      return false;
    }
    if (point.epoch() == history.head().epoch()) {
      history = history.reaching(point.index(), after);
      return false;
    }
    history = history.begin(new Epoch(point.epoch(), point.index(), after));
    processes.clear();
    unstatedStart = null;
    return true;
  }

  /** Notices by a beat in an entry with no epoch that an origin has started anew. */
  void heard(Proposal.Beat beat) {
    if (!history.hasIndex()
        && !Objects.equals(processes.put(beat.member().name(), beat.clockId()), beat.clockId())) {
      unstatedStart = beat.clockId();
    }
  }

  /** The contents of the batch between these positions. */
  Batch.Contents state(Batch.Contents contents, long after, long through) {
    if (unstatedStart != null) {
      history = history.begin(new Epoch(unstatedStart, 0, after));
      unstatedStart = null;
    }
    List<Epoch> epochs = history.epochs();
    if (epochs.isEmpty()) {
      return contents;
    }
    history = history.reaching(0, through);
    if (epochs.getLast().after() < after) {
      return contents;
    }
    List<Epoch> begun = epochs.stream().filter(epoch -> epoch.after() == after).toList();
    stated = EpochHistory.append(stated, begun);
    return new Batch.Contents(contents.writes(), contents.stated().withEpochs(begun));
  }

  /** Tells a writer or a source in which epoch its write was saved. */
  Outcome stamp(IdempotencyKey key, Outcome outcome) {
    if ((key instanceof IdempotencyKey.Numbered || key instanceof IdempotencyKey.Offsets)
        && outcome instanceof Outcome.Saved saved) {
      Receipt receipt = saved.receipt();
      return new Outcome.Saved(receipt, epochOf(receipt.after() + receipt.count()));
    }
    return outcome;
  }

  /** That of the change at a position; 0 if it is forgotten. */
  private long epochOf(long position) {
    for (Epoch epoch : stated.reversed()) {
      if (epoch.after() < position) {
        return epoch.id();
      }
    }
    return 0;
  }

  /** That of the last entry; none if an earlier release wrote it. */
  EpochHistory history() {
    return history.hasIndex() ? history : EpochHistory.NONE;
  }

  List<Epoch> stated() {
    return stated;
  }

  void write(FieldWriter out) {
    out.messages(1, stated, Epoch::write).optionalUint(2, unstatedStart);
    out.map(3, processes, (process, to) -> to.fixed(2, process)).message(4, history::write);
  }

  static LedgerEpochs read(FieldReader in) {
    var epochs = new LedgerEpochs();
    epochs.stated = in.messages(1, Epoch::read);
    epochs.unstatedStart = in.optionalUint(2);
    epochs.processes.putAll(in.map(3, each -> each.fixed(2)));
    epochs.history = in.message(4, EpochHistory::read);
    return epochs;
  }

  /** As release 0.3.0 stored it, in a ledger with this head. */
  static LedgerEpochs decode(Decoder in, long head) {
    var epochs = new LedgerEpochs();
    epochs.stated = in.list(Epoch::decodeStart);
    epochs.history = EpochHistory.ofChange(epochs.stated, head);
    epochs.unstatedStart = in.optional(Decoder::i64);
    for (int left = in.count(); left > 0; left--) {
      epochs.processes.put(in.string(), in.i64());
    }
    return epochs;
  }
}
