package io.tidemark.server.routes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.core.Tick;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.consensus.Proofs;
import io.tidemark.origin.ledger.Feeds.Feed;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The HTTP side of continuous feeds. */
public record FeedRoutes(Consensus member) {
  private static final int BODY_BYTES = 4 << 20;

  /** With no moment, it only declares the feed. */
  private record Body(String feed, @Nullable Moment moment, Map<String, Long> ends) {}

  /** Hears where a feed's sources ended after a moment, though it has not saved so far. */
  public interface Unproved {
    void note(Feed feed, Moment moment, Map<String, Long> ends);
  }

  public void addTo(HttpServer server, Unproved unproved) {
    server.post(
        "/v1/feeds/token",
        Permission.WRITE,
        _ -> Response.json(Json.object("token", proofs().now().token())));
    var insistence = new Insistence();
    server.post(
        "/v1/feeds/proof", Permission.WRITE, request -> proof(request, insistence, unproved));
    server.post("/v1/copies/level", Permission.ADMIN, this::level);
    server.get("/v1/feeds", Permission.OBSERVE, _ -> list());
    server.get("/v1/following", Permission.OBSERVE, _ -> following());
  }

  /** The feeds, as this origin knows them now. */
  public List<FleetStatus.Feed> feeds() {
    Proofs proofs = member.proofs();
    return proofs.feeds().stream()
        .map(feed ->
            new FleetStatus.Feed(
                feed.name(), List.copyOf(feed.sources()), millis(proofs.lagNanos(feed))))
        .toList();
  }

  /** Null for {@link Tick#UNPROVED}. */
  static @Nullable Long millis(long lagNanos) {
    return lagNanos == Tick.UNPROVED ? null : Math.ceilDiv(lagNanos, 1_000_000);
  }

  /** Blocks until this origin has applied all that was acknowledged. */
  public void catchUp() {
    WriteRoutes.requireCaughtUp(member);
    ControlAnswers.await(member.current());
  }

  private Response list() {
    catchUp();
    return Response.json(Json.object("feeds", feeds()));
  }

  /** For the follower of a cluster that itself follows one. */
  private Response following() {
    Proofs proofs = proofs();
    ControlAnswers.await(member.current());
    return Response.json(
        Json.object("lag_ms", millis(proofs.copyLagNanos()), "standings", proofs.standings()));
  }

  private Response proof(Request request, Insistence insistence, Unproved unproved)
      throws Exception {
    byte[] bytes = request.bytes(BODY_BYTES);
    Body body = JsonStreams.whole(bytes, 0, bytes.length, FeedRoutes::read);
    Copying.checkName(request.rights(), body.feed);
    body.ends.keySet().forEach(source -> Copying.checkName(request.rights(), source));
    Proofs proofs = proofs();
    // A rewind, a new source or a retirement that this origin lacks would make its answer false.
    ControlAnswers.await(member.current());
    Optional<Feed> known = proofs.feed(body.feed);
    Set<String> declared = known.map(Feed::sources).orElse(Set.of());
    if (body.moment != null) {
      requireAll(declared, body.ends.keySet());
    }
    List<String> added =
        body.ends.keySet().stream().filter(name -> !declared.contains(name)).toList();
    Moment proved = body.moment != null && proofs.saved(body.ends) ? body.moment : null;
    if (body.moment != null && proved == null && known.isPresent()) {
      unproved.note(known.get(), body.moment, body.ends);
    }
    var newNames = new ArrayList<>(added);
    if (known.isEmpty()) {
      newNames.add(body.feed);
    }
    long retirement = proofs.lastRetirement(newNames);
    if (retirement > request.queryLong("retirement", 0)
        && !insistence.insists(retirement + " " + body.feed, System.nanoTime())) {
      throw retired(retirement);
    }
    if ((proved != null || known.isEmpty() || !added.isEmpty())
        && proofs.record(body.feed, added, proved == null ? Moment.NONE : proved).get()
            instanceof Outcome.Refused refused) {
      throw WriteRoutes.error(refused);
    }
    var all = new HashSet<>(declared);
    all.addAll(added);
    return Response.json(Json.object("proved", proved != null, "offsets", proofs.offsets(all)));
  }

  /** A late request looks like a feed that has started again, but nobody reads its answer. */
  private static ApiException retired(long retirement) {
    return new ApiException(
            409,
            "feed_retired",
            "the feed, or a source that it names, was retired. To declare it again, send the same with ?retirement="
                + retirement)
        .with("retirement", retirement);
  }

  /** A follower's word, which holds as of {@code lag_ms} before its token. */
  private Response level(Request request) throws Exception {
    long lagMillis = request.queryLong("lag_ms");
    if (lagMillis < 0 || lagMillis > Integer.MAX_VALUE) {
      throw new FormatException("lag_ms is out of range");
    }
    Moment moment = moment(request.requiredQuery("token")).before(MILLISECONDS.toNanos(lagMillis));
    if (proofs()
            .level(
                request.queryLong("through"), moment, Math.max(0, request.queryLong("time_ms", 0)))
            .get()
        instanceof Outcome.Refused refused) {
      throw WriteRoutes.error(refused);
    }
    return Response.json(Json.object());
  }

  /** Otherwise two provers, each with half of the sources, would each hide the other's lag. */
  private static void requireAll(Set<String> declared, Set<String> given) {
    if (given.isEmpty()) {
      throw new FormatException("a proof needs the end of at least one source");
    }
    for (String source : declared) {
      if (!given.contains(source)) {
        throw new ApiException(
                409,
                "missing_source",
                "the proof leaves out %s: give the end of every source of the feed, or retire that one"
                    .formatted(source))
            .with("source", source);
      }
    }
  }

  private Proofs proofs() {
    WriteRoutes.requireCaughtUp(member);
    return member.proofs();
  }

  private static Body read(JsonParser in) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, "the body must be a JSON object");
    String feed = "";
    Moment moment = null;
    var ends = new HashMap<String, Long>();
    for (String field; (field = in.nextName()) != null; ) {
      in.nextToken();
      switch (field) {
        case "feed" -> feed = text(in, field);
        case "token" -> moment = in.hasToken(JsonToken.VALUE_NULL) ? null : moment(text(in, field));
        case "ends" -> readEnds(in, ends);
        default -> throw new FormatException("a proof has only the fields feed, token and ends");
      }
    }
    return new Body(WriteBody.checkedName("feed", feed), moment, ends);
  }

  private static String text(JsonParser in, String field) {
    JsonStreams.expect(in, JsonToken.VALUE_STRING, field + " must be a string");
    return in.getString();
  }

  private static Moment moment(String token) {
    try {
      return Moment.fromToken(token);
    } catch (IllegalArgumentException e) {
      throw new FormatException(String.valueOf(e.getMessage()), e);
    }
  }

  private static void readEnds(JsonParser in, Map<String, Long> ends) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, "ends must map each source to its last offset");
    for (String source; (source = in.nextName()) != null; ) {
      in.nextToken();
      long end = ChangeJson.readLong(in, "an end");
      if (end < -1 || ends.put(WriteBody.checkedName("source", source), end) != null) {
        throw new FormatException("each source has one end, which is at least -1");
      }
    }
  }
}
