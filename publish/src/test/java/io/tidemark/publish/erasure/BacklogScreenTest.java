package io.tidemark.publish.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.Feeds.Feed;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.publish.build.BuildSite;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class BacklogScreenTest {
  private static final Outcome DONE = new Outcome.Answered(1, new byte[0]);

  /** It has no log, so any look for erased keys fails. */
  private final BuildSite site =
      new BuildSite(null, null, null, null, null, new OneErasure(), null, null, null, null, null);

  private final List<Proposal> handedOn = new CopyOnWriteArrayList<>();

  private record OneErasure() implements ErasureLedger {
    @Override
    public Erasures state() {
      return new Erasures(null, 0, 0, 1, List.of());
    }

    @Override
    public CompletableFuture<?> list(Transfer list, long keys) {
      throw new UnsupportedOperationException();
    }
  }

  private CompletableFuture<Outcome> next(Proposal proposal) {
    handedOn.add(proposal);
    return CompletableFuture.completedFuture(DONE);
  }

  private static Proposal.Save write(String source, List<Write> parts) {
    var claim = new IdempotencyKey.Offsets(source, -1, 0, 0, "", FeedNotes.NONE);
    return new Proposal.Save(claim, parts, false, List.of());
  }

  @Test
  void aBacklogWaitsOffItsCallersThreadAndHoldsUpOnlyItsOwnSource() {
    Thread caller = Thread.currentThread();
    var majority = new CompletableFuture<Void>();
    Runnable catchUp =
        () -> {
          assertThat(Thread.currentThread()).isNotSameAs(caller);
          majority.join();
        };
    var feeds = List.of(new Feed("s", Set.of("s-0"), Moment.NONE));
    var screen = new BacklogScreen(site, () -> feeds, _ -> Long.MAX_VALUE, _ -> 0, null, catchUp);
    List<Write> parts = List.of(Write.of(List.of(Change.delete(new byte[1]))));

    var first = screen.pass(write("s-0", parts), this::next);
    var second = screen.pass(write("s-0", List.of()), this::next);
    assertThat(screen.pass(write("other", parts), this::next)).isCompleted();
    assertThat(second).isNotDone();

    majority.completeExceptionally(new IllegalStateException("no majority"));
    assertThatThrownBy(first::join).hasMessageContaining("no majority");
    assertThat(second.join()).isSameAs(DONE);
    assertThat(handedOn).hasSize(2).allMatch(Proposal.Save.class::isInstance);
  }

  @Test
  void anOriginThatIsBehindJudgesAFeedByTheProofsThatItHadMissed() {
    var feed = new AtomicReference<>(new Feed("s", Set.of("s-0"), new Moment(Map.of(1L, 0L))));
    long now = Duration.ofSeconds(5).toNanos();
    Runnable catchUp = () -> feed.set(new Feed("s", Set.of("s-0"), new Moment(Map.of(1L, now))));
    var screen =
        new BacklogScreen(
            site, () -> List.of(feed.get()), each -> each.lagNanos(1, now), _ -> 0, null, catchUp);
    Proposal.Save put = write("s-0", List.of(Write.of(List.of(Change.increment("k", "n", 1)))));

    assertThat(screen.pass(put, this::next).join()).isSameAs(DONE);
    assertThat(handedOn).containsExactly(put.screenedThrough(1));
  }
}
