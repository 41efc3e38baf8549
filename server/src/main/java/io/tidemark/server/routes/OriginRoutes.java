package io.tidemark.server.routes;

import io.tidemark.api.status.OriginList;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.core.Node;
import io.tidemark.net.Address;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.member.MemberChanges;
import io.tidemark.origin.member.MemberPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Lists, adds and removes origins. A change answers 202 until it is done, and is safe to repeat.
 */
public record OriginRoutes(MemberChanges changes, CommandSender proposer) {
  private static final Duration BETWEEN_STEPS = Duration.ofMillis(50);
  private static final Duration ANSWER_AFTER = Duration.ofSeconds(1);

  public void register(HttpServer http) {
    http.get(OriginList.PATH, Permission.OBSERVE, _ -> Response.json(list()));
    http.post(OriginList.PATH + "/add", Permission.ADMIN, this::add);
    http.post(OriginList.PATH + "/remove", Permission.ADMIN, this::remove);
  }

  /**
   * It needs no leader, as an emptied origin asks it while the others wait for that very origin.
   */
  private OriginList list() {
    RaftStatus status = changes.membership().status();
    UUID logId = status.logId();
    if (logId == null) {
      throw ApiException.unavailable("this origin is in no cluster yet; try another");
    }
    MemberPlan plan = changes.plan();
    var origins = new ArrayList<OriginList.Origin>();
    plan.members()
        .addresses()
        .forEach((name, address) -> {
          Node node = changes.state().control().roster().nodes().get(name);
          origins.add(
              new OriginList.Origin(
                  name,
                  address,
                  node == null ? null : node.http(),
                  plan.members().counts(name),
                  name.equals(status.leader()),
                  plan.ailments().get(name)));
        });
    return new OriginList(logId, !plan.settled(), origins);
  }

  private Response add(Request request) {
    String name = required(request, "name");
    Node.checkNames(name, Node.DEFAULT_REGION, Node.DEFAULT_REGION);
    Address address = Address.parse(required(request, "address"));
    if (address.port() == 0) {
      throw ApiException.badRequest("the other origins cannot dial " + address);
    }
    boolean force = request.queryFlag("force");
    return advance(request, name, () -> changes.add(name, address.toString(), force));
  }

  private Response remove(Request request) {
    String name = required(request, "name");
    boolean force = request.queryFlag("force");
    return advance(request, name, () -> changes.remove(name, force));
  }

  private static String required(Request request, String parameter) {
    String value = request.query(parameter);
    if (value == null || value.isEmpty()) {
      throw ApiException.badRequest("`%s` is needed".formatted(parameter));
    }
    return value;
  }

  private Response advance(
      Request request, String name, Supplier<CompletableFuture<Optional<String>>> step) {
    CommandSender sender = proposer.under(TicketRoutes.of(request));
    long start = System.nanoTime();
    while (true) {
      ControlAnswers.await(sender.sync());
      Optional<String> awaited;
      try {
        awaited = ControlAnswers.await(step.get());
      } catch (NotAllowedException e) {
        throw ControlAnswers.refused(e);
      }
      if (awaited.isEmpty()) {
        return Response.json(list());
      }
      if (System.nanoTime() - start > ANSWER_AFTER.toNanos()) {
        boolean silent = RaftStatus.SILENT.equals(changes.plan().troubles().get(name));
        return Response.json(Map.of("waiting_for", awaited.get(), "silent", silent))
            .withStatus(202);
      }
      LockSupport.parkNanos(BETWEEN_STEPS.toNanos());
    }
  }
}
