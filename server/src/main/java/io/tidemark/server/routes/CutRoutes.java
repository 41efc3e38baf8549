package io.tidemark.server.routes;

import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Tenures;
import io.tidemark.publish.build.BuildSite;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes, lists and releases cuts. A cut is a hold on the head and on the live version's snapshot.
 */
public record CutRoutes(BuildSite site) {
  private static final Duration LIFETIME = Duration.ofDays(2);
  private static final Duration LONGEST_LIFETIME = Duration.ofDays(30);

  /** Keeps the names that callers choose apart from those of other holds. */
  private static final String PREFIX = "cut-";

  /** {@code awaited} names the restore that the cluster waits for, or gives null. */
  public void register(
      HttpServer http, Supplier<@Nullable String> awaited, CommandSender proposer) {
    http.post(
        "/v1/cuts",
        Permission.PUBLISH,
        request -> take(request, awaited, proposer.under(TicketRoutes.of(request))));
    http.get("/v1/cuts", Permission.OBSERVE, _ -> list(cuts()));
    http.delete(
        "/v1/cuts/{cut}",
        Permission.PUBLISH,
        request -> release(request, proposer.under(TicketRoutes.of(request))));
  }

  private Response take(Request request, Supplier<@Nullable String> awaited, CommandSender sender) {
    String name = Objects.requireNonNullElse(request.query("name"), PREFIX + UUID.randomUUID());
    long millis = request.queryLong("lifetime_ms", LIFETIME.toMillis());
    if (!name.matches(PREFIX + "[\\w-]{1,64}")) {
      throw ApiException.badRequest(
          "a cut's name is " + PREFIX + " and up to 64 letters, digits or dashes");
    } else if (millis == 0 || millis > LONGEST_LIFETIME.toMillis()) {
      throw ApiException.badRequest("a cut lasts from 1ms to " + LONGEST_LIFETIME.toDays() + "d");
    }
    ControlAnswers.await(site.versions().sync());
    String restore = awaited.get();
    if (restore != null) {
      throw new ApiException(409, "seeding", "this cluster is waiting for " + restore);
    }
    ControlAnswers.await(
        sender.propose(
            new Command.TakeHold(name, Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, List.of(), millis)));
    Hold cut =
        site.versions().holds().stream()
            .filter(each -> each.name().equals(name))
            .findAny()
            .orElseThrow(() ->
                new ApiException(409, "hold_expired", "the cut ended as soon as it was taken"));
    var fields = describe(cut);
    fields.put("chain", ExportRoutes.chainAt(cut.position(), site));
    fields.put("point", site.sources().history().head().toString());
    return Response.json(fields);
  }

  /**
   * Records that a cut was read, which a later publish's stamp is checked by. Its first mark gives
   * the version that its job has, and any other version that is exported gets a further one.
   *
   * @param named null if the reader does not say which cut it means. It may then be any job's
   *     there, or none's, so it gives none of them a later version than its own
   */
  void markRead(long position, long version, @Nullable String named) {
    List<Hold> holds = site.versions().holds();
    // One that only a cut still keeps is that cut's own.
    long kept =
        site.versions().history().get(version).filter(known -> known.chain() != null).isPresent()
            ? version
            : Hold.NO_VERSION;
    List<Hold> meant =
        holds.stream()
            .filter(cut -> cut.kind() == Hold.Kind.CUT && cut.position() == position)
            .filter(cut -> named == null || cut.name().equals(named))
            .toList();
    for (Hold cut : meant) {
      boolean marked = holds.stream().anyMatch(hold -> hold.marksAsRead(cut));
      long read = Tenures.asRead(cut, holds).version();
      // A cut from before the first table has no version of its own to go by.
      if (marked && read == Hold.NO_VERSION && kept != Hold.NO_VERSION) {
        ControlAnswers.await(site.versions().release(cut.readMark()));
        marked = false;
      }
      if (!marked && (named != null || read == Hold.NO_VERSION)) {
        mark(cut, cut.readMark(), kept);
        continue;
      } else if (!marked) {
        mark(cut, cut.readMark(), Hold.NO_VERSION);
      }
      if (kept != Hold.NO_VERSION && kept != read) {
        mark(cut, cut.rereadMark(kept), kept);
      }
    }
  }

  /** A cut that has ended meanwhile takes its mark with it, and needs none. */
  private void mark(Hold cut, String name, long version) {
    try {
      ControlAnswers.await(
          site.versions().hold(name, Hold.Kind.READ, cut.position(), version, LONGEST_LIFETIME));
    } catch (RuntimeException e) {
      if (cuts().stream().anyMatch(held -> held.name().equals(cut.name()))) {
        throw e;
      }
    }
  }

  private Response release(Request request, CommandSender proposer) {
    String wanted = request.pathParameter("cut");
    List<Hold> matching =
        cuts().stream()
            .filter(
                cut -> wanted.equals(cut.name()) || wanted.equals(Long.toString(cut.position())))
            .toList();
    if (matching.isEmpty()) {
      throw new ApiException(
          404, "no_such_cut", "no cut has that name or position: see `tidemark cut list`");
    }
    matching.forEach(
        cut -> ControlAnswers.await(proposer.propose(new Command.Release(cut.name()))));
    return list(matching);
  }

  private List<Hold> cuts() {
    ControlAnswers.await(site.versions().sync());
    return site.versions().holds().stream()
        .filter(hold -> hold.kind() == Hold.Kind.CUT)
        .sorted(Comparator.comparingLong(Hold::takenMillis))
        .toList();
  }

  private Response list(List<Hold> cuts) {
    return Response.json(Json.object("cuts", cuts.stream().map(this::describe).toList()));
  }

  private Map<String, @Nullable Object> describe(Hold cut) {
    return Json.object(
        "position", cut.position(),
        "name", cut.name(),
        "log_id", Objects.requireNonNull(site.versions().catalog()).logId().toString(),
        "read", site.versions().holds().stream().anyMatch(hold -> hold.marksAsRead(cut)),
        "version", cut.version() == Hold.NO_VERSION ? null : cut.version(),
        "taken", Instant.ofEpochMilli(cut.takenMillis()).toString(),
        "expires", Instant.ofEpochMilli(cut.expiresMillis()).toString());
  }
}
