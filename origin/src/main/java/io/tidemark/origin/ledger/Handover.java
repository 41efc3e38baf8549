package io.tidemark.origin.ledger;

import io.tidemark.api.write.Copy;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.SourcePast;
import io.tidemark.core.Unusable;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the followed cluster last said of its sources. That cluster answers for it while it is
 * followed, and this one from the moment that the follower is retired.
 */
record Handover(List<Copy.Standing> standings) {
  static final Handover NONE = new Handover(List.of());

  /**
   * @param moved hears of each source whose cursor may have changed
   */
  void takeOver(Sources sources, Feeds feeds, Consumer<String> moved) {
    for (Copy.Standing there : standings) {
      String name = there.source();
      if (!there.feed().isEmpty() && feeds.feedOf(name).isEmpty() && !sources.isRetired(name)) {
        feeds.take(new Proposal.Proof(there.feed(), List.of(name), Moment.NONE));
      }
      if (sources.offset(name) >= 0) {
        markGaps(there, sources);
        moved.accept(name);
      }
    }
  }

  private static void markGaps(Copy.Standing there, Sources sources) {
    String name = there.source();
    if (there.unresolved() > 0) {
      String message =
          "the followed cluster had set aside records in this range, and the table lacks them. Read them there, or from their feed";
      long last = sources.offset(name);
      mark(
          name,
          new Unusable(0, last, there.unresolved(), "set_aside_there", message, null, null),
          sources);
    }
    // After a rollback there, these are among its unresolved records.
    if (there.startedBy() > 0 && there.startedBy() != SourcePast.LACKING && there.floor() >= 0) {
      Coverage coverage = sources.coverage(name);
      coverage.passedUnread(there.floor());
      coverage.startedBy(sources.firstSince(there.startedBy()));
      if (coverage.restore(sources.build(), sources.version())) {
        mark(name, Admission.rolledBack(there.floor()), sources);
      }
    }
  }

  /** In place of the mark of an earlier takeover. */
  private static void mark(String name, Unusable gap, Sources sources) {
    List<Long> earlier =
        sources.kept(name).stream()
            .filter(kept -> kept.record().error().equals(gap.error()))
            .map(SetAside.Kept::id)
            .toList();
    sources.resolve(new Claim.Resolve(name, earlier));
    sources.setAside(name, gap);
  }

  void encode(Encoder out) {
    out.list(standings, Copy.Standing::encode);
  }

  static Handover decode(Decoder in) {
    return new Handover(in.list(Copy.Standing::decode));
  }
}
