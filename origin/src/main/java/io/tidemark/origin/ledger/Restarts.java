package io.tidemark.origin.ledger;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Batch;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Restart;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Notices by its beats that an origin has started anew, and has the next batch say so. */
final class Restarts {
  private final Map<String, Long> processes = new TreeMap<>();
  private List<Restart> stated = List.of();
  private @Nullable Long unstated;

  void heard(Proposal.Beat beat) {
    if (!Objects.equals(processes.put(beat.member().name(), beat.clockId()), beat.clockId())) {
      unstated = beat.clockId();
    }
  }

  /** The contents of the batch after this position. */
  Batch.Contents state(Batch.Contents contents, long after) {
    if (unstated == null) {
      return contents;
    }
    List<Restart> one = List.of(new Restart(after, unstated));
    unstated = null;
    stated = Restart.append(stated, one);
    return new Batch.Contents(contents.writes(), contents.stated().withRestarts(one));
  }

  /** Tells a generated id which history has saved its write. */
  Outcome stamp(IdempotencyKey claim, Outcome outcome) {
    if (claim instanceof IdempotencyKey.Numbered numbered
        && numbered.isGenerated()
        && outcome instanceof Outcome.Saved saved) {
      Receipt receipt = saved.receipt();
      return new Outcome.Saved(receipt, Restart.before(stated, receipt.after() + receipt.count()));
    }
    return outcome;
  }

  List<Restart> stated() {
    return stated;
  }

  void encode(Encoder out) {
    out.list(stated, Restart::encode).optional(unstated, (process, to) -> to.i64(process));
    out.list(processes.entrySet(), (each, to) -> to.string(each.getKey()).i64(each.getValue()));
  }

  static Restarts decode(Decoder in) {
    var restarts = new Restarts();
    restarts.stated = in.list(Restart::decode);
    restarts.unstated = in.optional(Decoder::i64);
    for (int left = in.count(); left > 0; left--) {
      restarts.processes.put(in.string(), in.i64());
    }
    return restarts;
  }
}
