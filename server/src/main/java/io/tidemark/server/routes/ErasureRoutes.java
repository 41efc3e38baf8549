package io.tidemark.server.routes;

import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.core.HeapShare;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.erasure.ListKeeper;
import io.tidemark.publish.erasure.ListRepair;
import io.tidemark.publish.erasure.StoredErasures;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a backup the list of erased keys, and takes one for an empty cluster or in place of a lost
 * one.
 */
public final class ErasureRoutes {
  /** Each takes the whole list into memory. */
  private static final int AT_ONCE = 2;

  private static final Duration FIRST_LIST_WAIT = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(50);

  private final BuildSite site;
  private final ListKeeper keeper;
  private final Supplier<@Nullable RestorePoint> seed;
  private final Semaphore room = new Semaphore(AT_ONCE);

  public ErasureRoutes(BuildSite site, ListKeeper keeper, Supplier<@Nullable RestorePoint> seed) {
    this.keeper = keeper;
    this.site = site;
    this.seed = seed;
  }

  public void register(HttpServer http) {
    http.post("/v1/erasures", Permission.ADMIN, this::repair);
    http.get("/v1/erasures", Permission.PUBLISH, this::list);
    http.post("/v1/seed/erasures", Permission.ADMIN, this::startRestore);
  }

  private Response list(Request request) {
    long head = ControlAnswers.await(site.versions().sync());
    long position = request.queryLong("at", head);
    if (position < 0 || position > head) {
      throw ApiException.badRequest("at must be from 0 to the head, " + head);
    }
    awaitSecret();
    return Response.streaming(
        Response.BINARY,
        out ->
            work(job -> {
              try (var _ = new LogLease(site, job)) {
                withBacklogsEnded(
                        new StoredErasures(site, job)
                            .watched(site.erasures().state(), position, _ -> {}))
                    .writeTo(out);
              }
            }));
  }

  /** The next log must not wait again for the seed's backlogs that have ended in this one. */
  private ErasureList withBacklogsEnded(ErasureList list) {
    ErasureHistory history = list.erasureHistory();
    return list.with(history.with(history.withheld().withBacklogsEnded(site.sources().caughtUp())));
  }

  /** Until the leader has stored the first list, each one would draw a secret of its own. */
  private void awaitSecret() {
    long deadline = System.nanoTime() + FIRST_LIST_WAIT.toNanos();
    while (site.erasures().state().any() && site.erasures().state().list() == null) {
      if (System.nanoTime() - deadline > 0) {
        throw ApiException.busy("the leader has not yet stored its first list of erased keys");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private Response startRestore(Request request) {
    String id = request.requiredQuery("id");
    ControlAnswers.await(site.versions().sync());
    RestorePoint started = seed.get();
    if (started == null || !started.id().equals(id)) {
      throw new ApiException(404, "no_such_seed", "no seed with that id was started here");
    } else if (!started.finished()) {
      work(job -> new StoredErasures(site, job).replace(asSeed(read(request))));
    }
    return Response.json(Json.object("erased_keys", site.erasures().state().keys()));
  }

  private Response repair(Request request) {
    var rebuilt = new AtomicBoolean();
    work(job -> rebuilt.set(new ListRepair(site, keeper, job).from(read(request))));
    return Response.json(
        Json.object("rebuilt", rebuilt.get(), "erased_keys", site.erasures().state().keys()));
  }

  /** Positions become 0, or 1 for an erasure that the seed's table does not reflect. */
  private ErasureList asSeed(ErasureList list) {
    return list.carriedTo(site.catalog().logId(), erased -> erased > list.position() ? 1 : 0);
  }

  private static ErasureList read(Request request) throws IOException {
    try {
      // No list may be so large that reading it would take the origin's heap.
      return ErasureList.read(request.stream(HeapShare.BUILDS.bytes()));
    } catch (MalformedException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  private interface Work {
    void run(Job job) throws IOException;
  }

  private void work(Work work) {
    if (!room.tryAcquire()) {
      throw ApiException.busy("this origin is working on " + AT_ONCE + " lists already");
    }
    try {
      work.run(new Job());
    } catch (IOException | RuntimeException e) {
      throw Errors.explain(e);
    } finally {
      room.release();
    }
  }
}
