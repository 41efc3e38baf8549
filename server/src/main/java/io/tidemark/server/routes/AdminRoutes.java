package io.tidemark.server.routes;

import io.tidemark.api.seed.AdoptionCost;
import io.tidemark.core.Features;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.Handler;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.Adoption;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Rollbacks;
import io.tidemark.origin.control.Wave;
import io.tidemark.origin.fleet.FleetWatch;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.origin.placed.PlacementStatus;
import io.tidemark.publish.past.UndoneReverts;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes by which operators steer. Each is safe to repeat, and takes a ticket. */
public record AdminRoutes(
    ControlState state,
    CommandSender proposer,
    Rollbacks rollbacks,
    UndoneReverts undoneReverts,
    FleetWatch watch,
    Supplier<@Nullable RestorePoint> seed,
    LongSupplier copied,
    Supplier<Optional<PlacementStatus>> servers,
    FormerFolders folders) {

  private static final long ANSWER_SECONDS = 2;

  public void register(HttpServer http) {
    post(http, "/v1/rollout/pause", request -> steer(request, true));
    post(http, "/v1/rollout/resume", request -> steer(request, false));
    post(http, "/v1/rollback", this::rollback);
    post(
        http,
        "/v1/forget",
        request ->
            new Forgetting(
                    state.control(),
                    state.applied().catalog(),
                    watch.survey(),
                    servers.get(),
                    sender(request))
                .answer(request));
    post(http, "/v1/adopt", this::adopt);
    http.get("/v1/adopt", Permission.OBSERVE, _ -> weighAdoption());
  }

  private void post(HttpServer http, String path, Handler handler) {
    http.post(
        path,
        Permission.ADMIN,
        request -> {
          ControlAnswers.await(sender(request).sync());
          try {
            return handler.handle(request);
          } catch (NotAllowedException e) {
            throw ControlAnswers.refused(e);
          }
        });
  }

  private CommandSender sender(Request request) {
    return proposer.under(TicketRoutes.of(request));
  }

  /** A request that names its version cannot reach a later rollout, however late it is read. */
  private Response steer(Request request, boolean pause) {
    Wave wave = state.control().releases().wave();
    long version = request.queryLong("version", wave == null ? 0 : wave.version());
    ControlAnswers.await(sender(request).propose(new Command.Steer(version, pause)));
    return Response.json(Map.of("version", version, "paused", pause));
  }

  /** A long rebuild answers 202 for the caller to ask again. */
  private Response rollback(Request request) {
    String name = TicketRoutes.rollbackId(request, state.control().history());
    CompletableFuture<Optional<Published>> built =
        rollbacks
            .start(
                name,
                request.queryLong("to", 0),
                request.queryFlag("one_wave"),
                request.queryFlag("allow_misfits"),
                state.features().contains(Features.RELEASE_5) ? request.caller() : "",
                request.queryFlag("undo_reverts") ? _ -> {} : undoneReverts::check)
            .thenApply(Optional::of);
    // Each request is the caller's word, and a 202 asks for the next. The id names the ticket.
    Consent consent = rollbacks.consent(name);
    consent.nextQuestion().thenRun(() -> built.complete(Optional.empty()));
    consent.give(null);
    return ControlAnswers.await(
            built.completeOnTimeout(Optional.empty(), ANSWER_SECONDS, TimeUnit.SECONDS))
        .map(version ->
            Response.json(
                Map.of(
                    "version",
                    version.number(),
                    "rollback_of",
                    version.terms().rollbackOf(),
                    "id",
                    version.terms().id())))
        .orElseGet(() ->
            Response.json(Map.of("building", true, "rollback_of", rollbacks.target(name)))
                .withStatus(202));
  }

  private Response adopt(Request request) {
    Control control = state.control();
    if (control.history().live().isEmpty()) {
      throw new NotAllowedException(
          "no_version", "publish a table first: there is nothing for subscribers to load");
    }
    List<FormerFolders.Folder> former = folders.heard();
    AdoptionCost cost = adoptionCost(former);
    boolean giveUp = request.queryFlag("give_up");
    if (!giveUp) {
      requireNoLoss(cost);
    }
    // Otherwise it could reach only those of which nothing is known.
    if (giveUp || cost.subscribers() > 0) {
      ControlAnswers.await(
          sender(request)
              .propose(Adoption.open(cost, watch.survey(), seed.get(), giveUp ? null : taken())));
    }
    folders.giveUp(former);
    return Response.json(cost);
  }

  /** A subscriber's table may be the last copy of saved changes, and of their order. */
  private void requireNoLoss(AdoptionCost cost) {
    if (cost.givesUpData()) {
      throw new NotAllowedException(
          "would_give_up",
          "nothing was done: subscribers have, or may have, changes that this table lacked. To give them up, add --give-up (give_up=true over HTTP). To keep them, back up the furthest with `tidemark backup --subscriber`, and restore that into empty origins"
              + ownChanges());
    } else if (!cost.serversWithMore().isEmpty()) {
      throw new NotAllowedException(
          "would_give_up",
          "nothing was done: the table servers %s keep a former log that has, or may have, changes that this table lacked. To delete it, add --give-up (give_up=true over HTTP)"
              .formatted(String.join(", ", cost.serversWithMore())));
    } else if (!Boolean.TRUE.equals(cost.sparesUnheard())) {
      throw new NotAllowedException("would_give_up", AdoptionCost.CANNOT_SPARE);
    } else if (cost.completeInMs() > 0) {
      throw new ApiException(
          503,
          "unavailable",
          "subscribers are still being counted: ask again in %d ms".formatted(cost.completeInMs()));
    }
  }

  /** What emptying these origins would lose in its turn, and how to keep it. */
  private String ownChanges() {
    RestorePoint restored = seed.get();
    if (restored == null) {
      return ". Those must be others: whatever only these origins have is lost if you empty them";
    }
    String advice = "";
    if (restored.lastDirectErasure() > 0) {
      advice +=
          ". Keys were erased since this restore, and would come back: first stop the writers, run `tidemark backup --only-erasures`, and give that to `restore --erasures`";
    }
    if (restored.lastDirectWrite() > 0) {
      advice +=
          ". Direct writes were saved since this restore, and would be lost: first stop the writers, and keep the output of `tidemark log --after 0 --positions`. Afterwards write again those of its changes that no source, named writer or load resends";
    }
    return advice;
  }

  private Response weighAdoption() {
    ControlAnswers.await(proposer.sync());
    return Response.json(adoptionCost(folders.heard()));
  }

  private AdoptionCost adoptionCost(List<FormerFolders.Folder> former) {
    UUID logId = Objects.requireNonNull(state.applied().catalog()).logId();
    HeldState taken = taken();
    return Adoption.cost(
            watch.survey(), logId, taken, state.features().contains(Features.RELEASE_5))
        .withServers(
            FormerFolders.serversOf(former, _ -> true),
            FormerFolders.serversOf(
                former, folder -> folder.state() == null || !folder.state().isWithin(taken)));
  }

  private HeldState taken() {
    return Adoption.taken(seed.get(), copied.getAsLong(), state.control().history());
  }
}
