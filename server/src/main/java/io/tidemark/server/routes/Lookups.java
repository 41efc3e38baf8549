package io.tidemark.server.routes;

import io.tidemark.core.Failures;
import io.tidemark.core.io.Clock;
import io.tidemark.node.ReadJson;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Versions;
import io.tidemark.origin.tables.ReadState;
import io.tidemark.origin.tables.TableRows;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.ViewExpiredException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** {@code POST /v1/read} at an origin, which shows every change saved before the request came. */
public record Lookups(Versions versions, TableRows tables, Consensus member, Clock clock) {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(1);

  public Response read(Request request) throws IOException, InterruptedException {
    ReadJson.Query query = ReadJson.query(request);
    long askedNanos = clock.nanos();
    long head = ControlAnswers.await(versions.sync());
    // A proof that was applied since may rest on later changes, so the view must show those too.
    Long feedLagMillis = FeedRoutes.millis(member.proofs().lagNanos());
    head = Math.max(head, member.head());
    try (ReadState view = openLiveAt(head, query.keys())) {
      long tookMillis = Math.ceilDiv(clock.nanos() - askedNanos, 1_000_000);
      Long stalenessMillis =
          feedLagMillis == null || member.lacksTime() ? null : feedLagMillis + tookMillis;
      return ReadJson.answerWithTags(
          request, view.version(), view.position(), stalenessMillis, view::time, query, view::rows);
    } catch (DivergedException | NotReadyException | ViewExpiredException e) {
      throw ApiException.unavailable(Failures.describe(e));
    }
  }

  private ReadState openLiveAt(long head, List<byte[]> keys) throws InterruptedException {
    long deadline = clock.nanos() + PATIENCE.toNanos();
    while (clock.nanos() < deadline) {
      if (versions.history().live().isEmpty()) {
        throw new ApiException(409, "no_version", "no table has been published yet");
      }
      Optional<ReadState> state = ControlAnswers.await(tables.read(keys, head));
      if (state.isPresent()) {
        return state.get();
      }
      Thread.sleep(POLL);
    }
    throw ApiException.unavailable(
        "this origin's table is loading, behind or being repaired: ask another");
  }
}
