package io.tidemark.server.routes;

import io.tidemark.api.status.WriterList;
import io.tidemark.core.Features;
import io.tidemark.core.Restriction;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.FeatureGate;
import io.tidemark.origin.control.NotAllowedException;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/** Lists a table's writers, and sets and lifts its restrictions. Each route is safe to repeat. */
public record RestrictionRoutes(
    Consensus member, ControlState state, CommandSender proposer, FeatureGate features) {
  private static final int BODY_BYTES = 1 << 20;

  public void register(HttpServer http) {
    http.get(WriterList.PATH, Permission.OBSERVE, _ -> writers());
    http.get(WriterList.RESTRICTIONS_PATH, Permission.OBSERVE, _ -> answer(current()));
    http.post(WriterList.RESTRICTIONS_PATH, Permission.ADMIN, this::set);
    http.delete(WriterList.RESTRICTIONS_PATH, Permission.ADMIN, this::lift);
    http.post(WriterList.RESTRICTIONS_PATH + "/copy", Permission.ADMIN, this::copy);
  }

  /** Lifts those whose time has come. For a chore. */
  public void liftEnded() {
    List<Restriction> ended =
        state.restrictions().stream()
            .filter(each -> each.untilMs() != 0 && each.untilMs() <= member.unixMillis())
            .toList();
    if (!ended.isEmpty() && member.isLeader()) {
      proposer.propose(new Command.Restrict(ended, List.of())).join();
    }
  }

  private List<Restriction> current() {
    ControlAnswers.await(proposer.sync());
    return state.restrictions();
  }

  private static Response answer(List<Restriction> all) {
    return Response.json(Json.object("restrictions", all));
  }

  private Response writers() {
    List<Restriction> all = current();
    long now = member.unixMillis();
    List<WriterList.Writer> writers =
        member.activity().reversed().stream()
            .map(each ->
                new WriterList.Writer(
                    each.name(),
                    Math.round(10 * each.rate(now)) / 10.0,
                    each.changes(),
                    Instant.ofEpochMilli(each.lastMillis()),
                    each.lastPosition(),
                    all.stream().anyMatch(block -> block.blocks(each.name()))))
            .sorted(Comparator.comparingDouble(WriterList.Writer::rate).reversed())
            .toList();
    return Response.json(new WriterList(writers, all));
  }

  private Response set(Request request) {
    current();
    long now = member.unixMillis();
    long until = request.queryLong("until_ms", 0);
    if (until != 0 && until <= now) {
      throw ApiException.badRequest("the time at which it ends has passed");
    }
    String reason = Objects.requireNonNullElse(request.query("reason"), "");
    long maxBytes = request.queryLong("max_bytes", 0);
    return change(
        request,
        List.of(),
        allowedKinds(request).stream()
            .map(kind -> new Restriction(kind, writer(request), maxBytes, now, until, reason))
            .toList());
  }

  private Response lift(Request request) {
    List<Restriction.Kind> kinds = allowedKinds(request);
    List<Restriction> lifted =
        current().stream()
            .filter(each -> kinds.contains(each.kind()) && each.writer().equals(writer(request)))
            .toList();
    return change(request, lifted, List.of());
  }

  /** Takes another cluster's in place of its own, for a restore or a standby. */
  private Response copy(Request request) throws IOException {
    Restriction[] theirs = Json.mapper().readValue(request.bytes(BODY_BYTES), Restriction[].class);
    if (theirs == null || Arrays.asList(theirs).contains(null)) {
      throw ApiException.badRequest("the body must be a list of restrictions");
    }
    List<Restriction> own = current();
    if (request.queryFlag("following") && member.standby().takenOver()) {
      throw new ApiException(
          409, "taken_over", "this table has taken over, and keeps its own restrictions");
    }
    if (!Restriction.limitAlike(own, List.of(theirs))) {
      requireMayLimit(request);
      return change(request, own, List.of(theirs));
    }
    // Sending the limit again could undo a change of it that was made meanwhile.
    return change(request, Restriction.stops(own), Restriction.stops(List.of(theirs)));
  }

  /** The limit protects the hosts, which other tables share. */
  private static void requireMayLimit(Request request) {
    request.rights().requireUnrestrictedAdmin("changing a limit of size");
  }

  private Response change(Request request, List<Restriction> lifted, List<Restriction> set) {
    if (!lifted.isEmpty() || !set.isEmpty()) {
      try {
        features.require(Features.RELEASE_5);
      } catch (NotAllowedException e) {
        throw ControlAnswers.refused(e);
      }
      ControlAnswers.await(
          proposer.under(TicketRoutes.of(request)).propose(new Command.Restrict(lifted, set)));
    }
    return Response.json(
        Json.object(
            "restrictions", state.restrictions(), "lifted", lifted, "position", member.head()));
  }

  private static String writer(Request request) {
    return Objects.requireNonNullElse(request.query("writer"), "");
  }

  private static List<Restriction.Kind> allowedKinds(Request request) {
    List<Restriction.Kind> kinds = kinds(request);
    if (kinds.contains(Restriction.Kind.SIZE)) {
      requireMayLimit(request);
    }
    return kinds;
  }

  private static List<Restriction.Kind> kinds(Request request) {
    try {
      return Stream.of(request.requiredQuery("kind").split(",", -1))
          .map(word -> Restriction.Kind.valueOf(word.toUpperCase(Locale.ROOT)))
          .toList();
    } catch (IllegalArgumentException _) {
      throw ApiException.badRequest("kind is one or more of " + List.of(Restriction.Kind.values()));
    }
  }
}
