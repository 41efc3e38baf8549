package io.tidemark.origin.ledger;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Batch;
import io.tidemark.core.Decoder;
import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;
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

  void write(FieldWriter out) {
    out.messages(1, stated, Restart::write).optionalUint(2, unstated);
    out.map(3, processes, (process, to) -> to.fixed(2, process));
  }

  static Restarts read(FieldReader in) {
    var restarts = new Restarts();
    restarts.stated = in.messages(1, Restart::read);
    restarts.unstated = in.optionalUint(2);
    restarts.processes.putAll(in.map(3, each -> each.fixed(2)));
    return restarts;
  }

  /** As releases up to 0.3.0 stored it. */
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
