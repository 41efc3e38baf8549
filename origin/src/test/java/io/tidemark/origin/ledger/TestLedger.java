package io.tidemark.origin.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Batch;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A ledger with what it has put out. */
public class TestLedger implements Ledger.Output, ReplicatedState {
  static final UUID LOG = new UUID(1, 2);

  public final Ledger ledger = new Ledger(3, this, this);
  public final List<Batch> batches = new ArrayList<>();
  final List<Tick> ticks = new ArrayList<>();
  final List<StateDigest> agreed = new ArrayList<>();
  long nowMillis = 1_000_000;
  List<String> featuresOn = List.of();

  public List<Outcome> apply(Proposal... proposals) {
    return apply(new Entry(LOG, nowMillis, 5, List.of(proposals)));
  }

  List<Outcome> apply(Entry entry) {
    var out = new Encoder();
    entry.encode(out);
    return ledger.apply(ledger.index() + 1, Decoder.whole(out.toBytes(), Entry::decode));
  }

  String open() {
    return new String(
        ((Outcome.Answered) apply(new Proposal.OpenWriter(0)).getFirst()).answer(), UTF_8);
  }

  Reason refusal(Proposal proposal) {
    return apply(proposal).getFirst() instanceof Outcome.Refused refused ? refused.reason() : null;
  }

  @Override
  public void batch(Batch batch) {
    batches.add(batch);
  }

  @Override
  public void tick(Proposal.Beat beat, Tick tick) {
    ticks.add(tick);
  }

  @Override
  public void agreed(StateDigest digest) {
    agreed.add(digest);
  }

  @Override
  public byte[] apply(byte[] command, Context context) {
    return new byte[] {(byte) context.head()};
  }

  @Override
  public byte[] snapshot() {
    return new byte[0];
  }

  @Override
  public void restore(byte[] snapshot) {}

  @Override
  public List<String> features() {
    return featuresOn;
  }

  @Override
  public long logAfter() {
    return 0;
  }
}
