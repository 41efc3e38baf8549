package io.tidemark.publish.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.Feeds.Feed;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class BacklogScreenTest {
  private static Proposal write(String source, List<Write> parts) {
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
    var screen = new BacklogScreen(null, () -> feeds, _ -> Long.MAX_VALUE, _ -> 0, null, catchUp);
    List<Write> parts = List.of(Write.of(List.of(Change.delete(new byte[1]))));

    var first = screen.pass(write("s-0", parts), CompletableFuture::completedFuture);
    var second = screen.pass(write("s-0", List.of()), CompletableFuture::completedFuture);
    assertThat(screen.pass(write("other", parts), CompletableFuture::completedFuture))
        .isCompleted();
    assertThat(second).isNotDone();

    majority.completeExceptionally(new IllegalStateException("no majority"));
    assertThatThrownBy(first::join).hasMessageContaining("no majority");
    assertThat(second.join()).isInstanceOf(Proposal.Save.class);
  }

  @Test
  void anOriginThatIsBehindJudgesAFeedByTheProofsThatItHadMissed() {
    var feed = new AtomicReference<>(new Feed("s", Set.of("s-0"), new Moment(Map.of(1L, 0L))));
    long now = Duration.ofSeconds(5).toNanos();
    Runnable catchUp = () -> feed.set(new Feed("s", Set.of("s-0"), new Moment(Map.of(1L, now))));
    // With no site, any look for erasures fails.
    var screen =
        new BacklogScreen(
            null, () -> List.of(feed.get()), each -> each.lagNanos(1, now), _ -> 0, null, catchUp);
    Proposal put = write("s-0", List.of(Write.of(List.of(Change.increment("k", "n", 1)))));

    assertThat(screen.pass(put, CompletableFuture::completedFuture).join()).isSameAs(put);
  }
}
