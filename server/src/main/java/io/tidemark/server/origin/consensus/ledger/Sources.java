package io.tidemark.server.origin.consensus.ledger;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.server.origin.consensus.ledger.Outcome.Reason;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every source's offset. A source is never forgotten. */
final class Sources {
  static final int CAP = 10_000;

  private final Map<String, Source> byName = new TreeMap<>();

  /** A refusal, or null if the source stands where the claim says. */
  @Nullable Outcome settle(Claim.Offsets claim) {
    Source source = byName.get(claim.source());
    if (source != null) {
      return source.offset() == claim.after()
          ? null
          : new Outcome.Refused(
              Reason.WRONG_OFFSET,
              "the source stands at offset "
                  + source.offset()
                  + ", not "
                  + claim.after()
                  + "; go on from there",
              source.offset());
    }
    if (byName.size() >= CAP) {
      return new Outcome.Refused(
          Reason.TOO_MANY_SOURCES, "the cap of " + CAP + " sources is reached");
    }
    // Taking any offset for a start would let a second write overtake the first and hide the gap.
    return claim.after() <= 0
        ? null
        : new Outcome.Refused(
            Reason.WRONG_OFFSET,
            "the source is new: send \"after\": -1, or 0 if its offsets start at 1",
            -1);
  }

  void advance(Claim.Offsets claim, long head, long nowMillis) {
    Source old = byName.get(claim.source());
    long setAside = claim.setAside() + (old == null ? 0 : old.setAside());
    byName.put(
        claim.source(), new Source(claim.source(), claim.through(), head, nowMillis, setAside));
  }

  List<Source> list() {
    return List.copyOf(byName.values());
  }

  void encode(Encoder out) {
    out.list(byName.values(), Source::encode);
  }

  static Sources decode(Decoder in) {
    var sources = new Sources();
    in.list(Source::decode).forEach(source -> sources.byName.put(source.name(), source));
    return sources;
  }
}
