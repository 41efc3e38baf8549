package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Write;
import io.tidemark.core.source.Unusable;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A feed's write is not saved behind an erasure of its key that it was not screened against. */
class RecentErasuresTest {
  private static final class Site extends TestLedger {
    private long lastErasure;

    Site() {
      featuresOn = Features.supported();
    }

    @Override
    public void erased(long after, Context context) {
      lastErasure = context.head();
    }

    @Override
    public Long lastErasure() {
      return lastErasure;
    }
  }

  private final Site site = new Site();
  private long seq;

  @BeforeEach
  void declare() {
    site.apply(new Proposal.Proof("crm", List.of("crm-0"), Moment.NONE));
  }

  private Proposal.Save erase(String... keys) {
    var claim = new IdempotencyKey.Offsets("clerk", seq - 1, seq, 0, "");
    List<Change> changes = List.of(keys).stream().map(Change::erase).toList();
    var write = new Write(changes, "clerk", Collections.nCopies(keys.length, seq++));
    return new Proposal.Save(claim, List.of(write), false, List.of());
  }

  private Proposal.Save next(String source, Change change, long screenedThrough) {
    long offset = site.ledger.offset(source) + 1;
    var claim = new IdempotencyKey.Offsets(source, offset - 1, offset, 0, "");
    var write = new Write(List.of(change), source, List.of(offset));
    return new Proposal.Save(claim, List.of(write), false, List.of())
        .screenedThrough(screenedThrough);
  }

  private Proposal.Save record(String key, long screenedThrough) {
    return next("crm-0", Change.increment(key, "n", 1), screenedThrough);
  }

  private void isSentBack(Proposal.Save save) {
    assertThat(site.apply(save)).containsExactly(RecentErasures.OVERTOOK);
  }

  private void isSaved(Proposal.Save save) {
    assertThat(site.apply(save).getFirst()).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void onlyAWriteThatMissedAnErasureOfItsOwnKeyIsSentBack() {
    site.apply(erase("ann"));
    site.apply(erase("bob"));

    isSentBack(record("ann", 0));
    isSentBack(record("bob", 1));
    isSaved(record("ann", 1));
    isSaved(record("cy", 0));
    isSaved(next("crm-0", Change.delete("bob"), 0));
    isSaved(next("of-no-feed", Change.increment("bob", "n", 1), 0));
  }

  @Test
  void theOrderWithinOneEntryCountsAndARetryIsToldThatItWasSaved() {
    Proposal.Save early = record("ann", 0);
    assertThat(site.apply(early, erase("ann"))).allMatch(Outcome.Saved.class::isInstance);
    assertThat(site.refusal(early)).isEqualTo(Outcome.Reason.WRONG_OFFSET);

    assertThat(site.apply(erase("bob"), record("bob", site.lastErasure)).getLast())
        .isEqualTo(RecentErasures.OVERTOOK);
  }

  @Test
  void aSnapshotKeepsThem() {
    site.apply(erase("ann", "bob"));
    var restarted = new Site();
    restarted.lastErasure = site.lastErasure;
    restarted.ledger.restore(site.ledger.snapshot());

    assertThat(restarted.apply(record("bob", 0))).containsExactly(RecentErasures.OVERTOOK);
    assertThat(restarted.refusal(record("cy", 0))).isNull();
  }

  @Test
  void anErasureThatIsForgottenMayBeOfAnyKey() {
    site.apply(erase("ann"));
    site.nowMillis += RecentErasures.KEPT.toMillis() + 1;
    isSentBack(record("cy", 0));
    site.apply(erase("bob"));
    isSentBack(record("cy", 0));
    isSaved(record("cy", 1));

    long before = site.lastErasure;
    String[] many = IntStream.range(0, 1 << 14).mapToObj(i -> "u" + i).toArray(String[]::new);
    for (int left = RecentErasures.CAP / many.length; left > 0; left--) {
      site.apply(erase(many));
    }
    isSentBack(record("cy", before));
    isSaved(record("cy", site.lastErasure - many.length));
  }

  @Test
  void aCopyOfABadRecordMayNameAnyKey() {
    site.apply(erase("ann"));
    var bad = new Unusable(0, 0, 1, "bad_json", "no", null, new byte[] {'a', 'n', 'n'});
    var claim =
        new IdempotencyKey.Offsets(
            "crm-0", -1, 0, 1, "", FeedNotes.NONE.withUnusable(List.of(bad)));
    var save = new Proposal.Save(claim, List.of(), false, List.of());

    isSentBack(save.screenedThrough(0));
    isSaved(save.screenedThrough(1));
  }

  @Test
  void theRuleWaitsForItsFeatureAndThenDoubtsWhatCameBefore() {
    site.featuresOn = List.of(Features.TABLES, Features.STRICT_RULES, Features.RELEASE_5);
    site.apply(erase("ann"));
    isSaved(record("ann", 0));

    site.featuresOn = Features.supported();
    isSentBack(record("ann", 0));
    isSaved(record("ann", 1));
  }
}
