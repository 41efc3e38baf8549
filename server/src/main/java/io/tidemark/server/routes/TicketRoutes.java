package io.tidemark.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.status.TableList;
import io.tidemark.api.status.WriterList;
import io.tidemark.core.Limits;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.Tickets;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.ledger.Proposal;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Opens, renews and ends {@link Tickets}, and refuses harmful orders that come without one. */
public record TicketRoutes(CommandSender proposer, LongSupplier ledgerMillis) {
  private static final Duration LIFETIME = Duration.ofSeconds(15);
  private static final Duration ROLLBACK_LIFETIME = Duration.ofSeconds(45);
  private static final Duration LONGEST_LIFETIME = Duration.ofDays(1);

  /** How much of an offered ticket's name stands for the caller's {@code id}. */
  private static final int ID_CHARS = 18;

  public void register(HttpServer http) {
    register(http, "/v1/tickets", Permission.PUBLISH, _ -> {});
    for (String path :
        List.of(
            "/v1/rollout/resume",
            "/v1/adopt",
            WriterList.RESTRICTIONS_PATH + "/copy",
            "/v1/sources/retire",
            "/v1/set-aside/replay",
            "/v1/set-aside/dismiss")) {
      http.require("POST", path, request -> require(http, request, LIFETIME));
    }
    http.require(
        "DELETE", WriterList.RESTRICTIONS_PATH, request -> require(http, request, LIFETIME));
    http.require("POST", "/v1/rollback", request -> require(http, request, ROLLBACK_LIFETIME));
    http.require(
        "DELETE",
        "/v1/cuts/{cut}",
        request -> {
          // A later cut can have the same position, but has a name of its own.
          if (request.pathParameter("cut").matches("\\d+")) {
            require(http, request, LIFETIME);
          }
        });
  }

  /**
   * The default table's tickets, for those who may change other tables and not that one.
   *
   * @param logOf the log of the table that a request names. A drop's ticket outlasts the drop, so
   *     the offered URL names that log, and a late copy spares a new table of the same name
   */
  void registerForTables(
      HttpServer wholeNode, Consumer<String> onEnded, Function<Request, UUID> logOf) {
    register(wholeNode, TableList.TICKETS_PATH, Permission.ADMIN, onEnded);
    wholeNode.require(
        "DELETE",
        TableList.PATH + "/{name}",
        request -> {
          boolean asItIs = of(request) != null || request.query("log_id") != null;
          require(wholeNode, request, LIFETIME, asItIs ? "" : "&log_id=" + logOf.apply(request));
        });
  }

  private void require(HttpServer http, Request request, Duration lifetime) {
    require(http, request, lifetime, "");
  }

  /** A caller that has given up does not follow the answer, so its late request does nothing. */
  private void require(HttpServer http, Request request, Duration lifetime, String moreQuery) {
    if (of(request) != null) {
      return;
    }
    String id = request.query("id");
    String drawn = UUID.randomUUID().toString();
    String ticket = id == null ? drawn : prefixFor(id) + drawn.substring(ID_CHARS);
    long millis = lifetime(request, lifetime);
    open(ticket, millis);
    URI own = URI.create(http.url());
    String host = Objects.requireNonNullElse(request.header("Host"), own.getRawAuthority());
    String uri = request.uri();
    // A request that comes through a proxy may name its host already.
    String url = uri.startsWith("/") ? own.getScheme() + "://" + host + uri : uri;
    throw new ApiException(
            428,
            "ticket_required",
            "nothing was done, as this order would do harm if it came late: send the same request to `url` within %d ms"
                .formatted(millis))
        .with("url", url + (uri.contains("?") ? "&" : "?") + "ticket=" + ticket + moreQuery)
        .with("ticket", ticket);
  }

  private static String prefixFor(String id) {
    return UUID.nameUUIDFromBytes(id.getBytes(UTF_8)).toString().substring(0, ID_CHARS);
  }

  /**
   * The id of the version that a rollback makes, which names its ticket. A caller that starts again
   * with the same {@code id} is offered another ticket, and must still find the first one's
   * version.
   */
  static String rollbackId(Request request, VersionHistory history) {
    String own = Tickets.rollbackId(Objects.requireNonNull(of(request)));
    String id = request.query("id");
    if (id == null || id.isEmpty()) {
      return own;
    }
    Limits.checkId(id);
    String offered = Tickets.rollbackId(prefixFor(id));
    return history.all().stream()
        .map(version -> version.terms().id())
        // Release 0.4.1 made a rollback that had no ticket under the second of these.
        .filter(made -> made.startsWith(offered) || made.equals("rollback-" + id))
        .findFirst()
        .orElse(own);
  }

  private void register(
      HttpServer http, String path, Permission permission, Consumer<String> onEnded) {
    http.post(path, permission, this::open);
    http.post(
        path + "/{ticket}",
        permission,
        request ->
            answer(
                named(request),
                new Command.RenewTicket(named(request), lifetime(request, LIFETIME))));
    http.delete(
        path + "/{ticket}",
        permission,
        request -> {
          Response ended = answer(named(request), new Command.EndTicket(named(request)));
          onEnded.accept(named(request));
          return ended;
        });
  }

  /** The ticket that a request acts under, if any. */
  static @Nullable String of(Request request) {
    String ticket = request.query("ticket");
    return ticket == null ? null : checked(ticket);
  }

  static Proposal under(Request request, Proposal proposal) {
    String ticket = of(request);
    return ticket == null ? proposal : new Proposal.Ticketed(ticket, proposal);
  }

  /** The name is drawn here, so that a late copy of this request opens a ticket that nobody has. */
  private Response open(Request request) {
    String drawn = UUID.randomUUID().toString();
    String name = request.queryFlag("for_commit") ? Tickets.forCommit(drawn) : drawn;
    open(name, lifetime(request, LIFETIME));
    return Response.json(Map.of("ticket", name));
  }

  private void open(String name, long lifetimeMillis) {
    ControlAnswers.await(proposer.sync());
    ControlAnswers.await(
        proposer.propose(new Command.OpenTicket(name, ledgerMillis.getAsLong(), lifetimeMillis)));
  }

  private Response answer(String name, Command command) {
    ControlAnswers.await(proposer.propose(command));
    return Response.json(Map.of("ticket", name));
  }

  private static String named(Request request) {
    return checked(request.pathParameter("ticket"));
  }

  private static String checked(String ticket) {
    if (!ticket.matches("[0-9a-f-]{36}")) {
      throw ApiException.badRequest("a ticket is what POST /v1/tickets answers");
    }
    return ticket;
  }

  private static long lifetime(Request request, Duration otherwise) {
    long millis = request.queryLong("lifetime_ms", otherwise.toMillis());
    if (millis <= 0 || millis > LONGEST_LIFETIME.toMillis()) {
      throw ApiException.badRequest("a ticket lasts from 1ms to 1d");
    }
    return millis;
  }
}
