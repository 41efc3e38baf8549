package io.tidemark.server.routes;

import io.tidemark.api.status.TableList;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Opens, renews and ends {@link io.tidemark.origin.control.Tickets}. */
public record TicketRoutes(CommandSender proposer, LongSupplier ledgerMillis) {
  private static final Duration LIFETIME = Duration.ofSeconds(15);
  private static final Duration LONGEST_LIFETIME = Duration.ofDays(1);

  public void register(HttpServer http) {
    register(http, "/v1/tickets", Permission.PUBLISH, _ -> {});
  }

  /** The default table's tickets, for those who may change other tables and not that one. */
  void registerForTables(HttpServer wholeNode, Consumer<String> onEnded) {
    register(wholeNode, TableList.TICKETS_PATH, Permission.ADMIN, onEnded);
  }

  private void register(
      HttpServer http, String path, Permission permission, Consumer<String> onEnded) {
    http.post(path, permission, this::open);
    http.post(
        path + "/{ticket}",
        permission,
        request ->
            answer(named(request), new Command.RenewTicket(named(request), lifetime(request))));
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
    String name = UUID.randomUUID().toString();
    long lifetime = lifetime(request);
    ControlAnswers.await(proposer.sync());
    return answer(name, new Command.OpenTicket(name, ledgerMillis.getAsLong(), lifetime));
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

  private static long lifetime(Request request) {
    long millis = request.queryLong("lifetime_ms", LIFETIME.toMillis());
    if (millis <= 0 || millis > LONGEST_LIFETIME.toMillis()) {
      throw ApiException.badRequest("a ticket lasts from 1ms to 1d");
    }
    return millis;
  }
}
