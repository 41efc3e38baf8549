package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Unusable;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.Feeds.Feed;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.RecentErasures;
import io.tidemark.publish.erasure.BacklogScreen;
import io.tidemark.publish.erasure.Withholder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An erasure is saved between a write's screening and its turn in the log. */
class OvertakenWritesTest {
  private static final Outcome SAVED = new Outcome.Saved(new Receipt(0, 1, List.of()));
  private static final Feed FEED = new Feed("crm", Set.of("crm-0"), Moment.NONE);

  private final List<Proposal> proposed = new ArrayList<>();
  private TestOrigin origin;
  private volatile List<Feed> known = List.of(FEED);
  private long lagNanos = Long.MAX_VALUE;

  @BeforeEach
  void start(@TempDir Path dir) {
    origin = new TestOrigin(dir);
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private static Proposal.Save record(Unusable... bad) {
    var claim =
        new IdempotencyKey.Offsets(
            "crm-0", -1, 1, bad.length, "", FeedNotes.NONE.withUnusable(List.of(bad)));
    var write = new Write(List.of(Change.increment("ann", "n", 1)), "crm-0", List.of(1L));
    return new Proposal.Save(claim, List.of(write), false, List.of());
  }

  /** Sends it to a ledger that takes it only if no erasure has come since its screening. */
  private Outcome send(Proposal.Save save, IntFunction<List<Change>> aheadOfTry) {
    var screen =
        new BacklogScreen(
            origin.site,
            () -> known,
            _ -> lagNanos,
            _ -> 0,
            new Withholder(origin.site, () -> null, List::of),
            () -> known = List.of(FEED));
    return screen
        .pass(
            save,
            proposal -> {
              aheadOfTry.apply(proposed.size()).forEach(origin::write);
              proposed.add(proposal);
              boolean late =
                  proposal instanceof Proposal.Save sent
                      && sent.screenedThrough() < origin.state().last();
              return CompletableFuture.completedFuture(late ? RecentErasures.OVERTOOK : SAVED);
            })
        .join();
  }

  private Outcome sendBehindAnn(Proposal.Save save) {
    return send(save, tries -> tries == 0 ? List.of(Change.erase("ann")) : List.of());
  }

  private Proposal.Save lastTry() {
    return (Proposal.Save) proposed.getLast();
  }

  private boolean bringsData() {
    return lastTry().parts().getFirst().changes().getFirst().op().bringsData();
  }

  @Test
  void aBacklogsRecordIsScreenedAgainAndLeftOut() {
    assertThat(sendBehindAnn(record())).isEqualTo(SAVED);
    assertThat(proposed).hasSize(2);
    assertThat(bringsData()).isFalse();
  }

  @Test
  void soItIsAtAnOriginThatHadYetToHearOfTheFeed() {
    known = List.of();
    origin.write(Change.erase("ann"));
    assertThat(send(record(), _ -> List.of())).isEqualTo(SAVED);
    assertThat(bringsData()).isFalse();
  }

  @Test
  void aFeedThatKeepsUpIsSavedWhateverIsErased() {
    lagNanos = 0;
    assertThat(send(record(), _ -> List.of(Change.erase("ann")))).isEqualTo(SAVED);
    assertThat(bringsData()).isTrue();
  }

  @Test
  void aBacklogThatIsAlwaysOvertakenGivesUpItsCopiesAndThenIsToBeSentAgain() {
    var bad = new Unusable(0, 0, 1, "bad_json", "no", null, new byte[] {'{'});
    assertThat(send(record(bad), tries -> List.of(Change.erase("other" + tries))))
        .isEqualTo(RecentErasures.OVERTOOK);
    assertThat(proposed)
        .map(each -> ((Proposal.Save) each).mayQuote())
        .containsExactly(true, true, true, false);
  }

  @Test
  void aReplaySaysWhichErasuresItIsComparedWith() {
    origin.write(Change.erase("bob"));
    var replay = record().withClaim(new IdempotencyKey.Resolve("crm-0", List.of(1L)));
    assertThat(sendBehindAnn(replay)).isEqualTo(RecentErasures.OVERTOOK);
    assertThat(lastTry().screenedThrough()).isEqualTo(1);
  }
}
