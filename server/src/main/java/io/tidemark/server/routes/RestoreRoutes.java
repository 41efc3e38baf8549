package io.tidemark.server.routes;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Bookmark;
import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Features;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.DeclaredFeed;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.ledger.Ledger;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.origin.ledger.StandbyState;
import io.tidemark.publish.CopiedReverts;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.erasure.CleanCursors;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives a backup its cursors, and seeds an empty cluster with them. Each route is safe to repeat.
 *
 * @param awaitsRestore whether a cluster that is empty takes no writes until it is seeded
 */
public record RestoreRoutes(Consensus member, BuildSite site, boolean awaitsRestore) {
  private static final Duration DEADLINE = Duration.ofSeconds(3);

  /** Room for all that sources may have set aside, in Base64. */
  private static final int REQUEST_BYTES = 32 << 20;

  private static final int CURSOR_BYTES = 256;

  public void register(HttpServer http) {
    http.get("/v1/cursors", Permission.PUBLISH, this::cursors);
    http.get("/v1/runs", Permission.PUBLISH, this::runs);
    http.get(Bookmark.EARLIER_FOLLOWERS_PATH, Permission.WRITE, _ -> earlierFollowers());
    http.get("/v1/seed", Permission.OBSERVE, _ -> describe());
    http.post("/v1/seed", Permission.ADMIN, this::startRestore);
    http.post("/v1/seed/finish", Permission.ADMIN, this::finish);
  }

  /**
   * What writes wait for, in words, or null. The ledger alone keeps them out of a seed; this also
   * keeps connectors from acting on a list of sources that is not whole.
   */
  public @Nullable String awaited() {
    RestorePoint seed = member.seed();
    if (seed != null) {
      return seed.finished() ? null : "`tidemark restore` to finish (run it again if it stopped)";
    }
    return awaitsRestore && member.head() == 0 && site.versions().history().all().isEmpty()
        ? "`tidemark restore`, as it was started with --await-restore"
        : null;
  }

  private Response cursors(Request request) {
    sync();
    if (awaited() != null) {
      throw new ApiException(409, "seeding", "this cluster is waiting for " + awaited());
    }
    request.hold(heapBytes(member.cursors(0)));
    CapturedState answer;
    try {
      answer = CleanCursors.take(member::liveState, site);
    } catch (RuntimeException e) {
      throw Errors.explain(e);
    }
    // A cluster that takes the rows has this feature too, and so can read the field.
    CapturedState whole =
        site.catalog().features().contains(Features.RELEASE_5_1)
            ? answer.after(CopiedReverts.of(answer.version(), site.versions().history()))
            : answer;
    return Response.streaming(Response.JSON, out -> Json.write(out, whole));
  }

  /** The cursors with nothing but the bookmarks, which a follower asks for often. */
  private Response runs(Request request) {
    UUID logId = sync();
    var answer = new LogCursors(logId, member.bookmarks(request.queryFlag("finished")));
    return Response.streaming(Response.JSON, out -> Json.write(out, answer));
  }

  private Response earlierFollowers() {
    UUID logId = sync();
    Cursors all = member.bookmarks(false);
    List<Cursors.Bookmark> earlier =
        all.bookmarks().stream()
            .filter(each -> Bookmark.isOfEarlierFollower(each.name(), each.note()))
            .toList();
    return Response.json(
        new LogCursors(logId, new Cursors(all.position(), List.of(), List.of(), earlier)));
  }

  /** About what these cursors take once they have their fingerprints. */
  private static long heapBytes(Cursors bare) {
    return (long) CURSOR_BYTES * (bare.sources().size() + bare.writers().size())
        + bare.writers().stream()
            .mapToLong(writer -> Long.BYTES * Math.min(writer.seq(), Ledger.NUMBERS_KEPT))
            .sum();
  }

  private Response startRestore(Request request) throws IOException {
    String id = request.requiredQuery("id");
    Limits.checkId(id);
    JsonNode body = Json.mapper().readValue(request.bytes(REQUEST_BYTES), JsonNode.class);
    if (body instanceof ObjectNode fields) {
      // The answer of /v1/cursors may be sent as it is.
      fields.remove(List.of("version", "age_ms", "history", "reverts"));
    }
    LogCursors part = Json.mapper().treeToValue(body, LogCursors.class);
    if (id.isEmpty() || part == null || part.logId() == null || part.cursors() == null) {
      throw ApiException.badRequest("a seed needs an id, a log_id and cursors");
    }
    long version = request.queryLong("version", 0);
    check(part.cursors());
    sync();
    RestorePoint seed = member.seed();
    Cursors cursors = part.cursors();
    if (seed != null && seed.id().equals(id) && site.versions().history().withId(id).isPresent()) {
      // As the ledger does under the strict rules.
      Set<String> known = member.starts().keySet();
      cursors =
          cursors.withSources(
              cursors.sources().stream().filter(each -> !known.contains(each.name())).toList());
    }
    return commit(new Proposal.StartRestore(id, part.logId(), cursors, version, history(request)));
  }

  private static EpochHistory history(Request request) {
    String hex = Objects.requireNonNullElse(request.query("history"), "");
    try {
      return EpochHistory.read(FieldReader.of(HexFormat.of().parseHex(hex)));
    } catch (IllegalArgumentException | MalformedException _) {
      throw ApiException.badRequest("history is not as `tidemark restore` gives it");
    }
  }

  /** What the ledger could not encode, or would later trip over, must not reach it. */
  private static void check(Cursors cursors) {
    boolean sound = cursors.position() >= 0;
    for (Cursors.Source source : cursors.sources()) {
      sound &= isName(source.name()) && source.identity() != null && source.setAside() >= 0;
      sound &= source.mark() != null && source.feed() != null;
      sound &= source.waiting().stream().allMatch(w -> w.error() != null && w.message() != null);
      sound &= source.offset() >= -1 && source.lastChange() >= -1;
    }
    for (Cursors.Writer writer : cursors.writers()) {
      sound &= isName(writer.name()) && writer.seq() >= 0;
      sound &= writer.fingerprints() != null && writer.fingerprints().length % Long.BYTES == 0;
    }
    for (Cursors.Bookmark bookmark : cursors.bookmarks()) {
      sound &= isName(bookmark.name()) && bookmark.seq() >= 0 && bookmark.note() != null;
    }
    for (DeclaredFeed feed : cursors.feeds()) {
      sound &= isName(feed.name()) && feed.sources().stream().allMatch(RestoreRoutes::isName);
    }
    for (TakeoverStatus there : cursors.standings()) {
      sound &= isName(there.source()) && there.feed() != null && there.unresolved() >= 0;
      sound &= there.startedBy() >= 0 && there.floor() >= -1;
    }
    if (!sound) {
      throw ApiException.badRequest("these are not cursors as /v1/cursors gives them");
    }

    Limits.check("a part of a seed", FieldWriter.toBytes(cursors::write).length, Limits.SEED_BYTES);
  }

  private static boolean isName(@Nullable String name) {
    return name != null && !WriteBody.checkedName("name", name).isEmpty();
  }

  /** A follower opens the log first, so that its table is current from the moment it exists. */
  private Response finish(Request request) {
    String id = request.requiredQuery("id");
    boolean tableLater = request.queryFlag("table_later");
    sync();
    RestorePoint seed = member.seed();
    if (seed == null || !seed.id().equals(id)) {
      throw new ApiException(404, "no_such_seed", "no seed with that id was started here");
    } else if (!seed.finished() && !tableLater && site.versions().history().withId(id).isEmpty()) {
      throw new ApiException(409, "no_version", "first publish the seed's table, with its id");
    }
    Outcome.Refused inUse = member.standby().refusalToResume();
    if (inUse != null) {
      throw WriteRoutes.error(inUse);
    }
    return commit(TicketRoutes.under(request, new Proposal.FinishRestore(id)));
  }

  private Response commit(Proposal proposal) {
    if (ControlAnswers.await(member.submit(proposal, DEADLINE))
        instanceof Outcome.Refused refused) {
      throw WriteRoutes.error(refused);
    }
    return describe();
  }

  private Response describe() {
    String logId = sync().toString();
    RestorePoint seed = member.seed();
    StandbyState standby = member.standby();
    Outcome.Refused refusal = standby.refusalToCopy();
    return Response.json(
        Json.object(
            "log_id",
            logId,
            "seed",
            seed,
            "has_own_data",
            standby.hasOwnData(),
            "takes_no_copies",
            refusal == null ? null : refusal.message()));
  }

  /** Applies all that was saved before now, and returns the log's id. */
  private UUID sync() {
    ControlAnswers.await(site.versions().sync());
    Catalog catalog = Objects.requireNonNull(site.versions().catalog());
    return catalog.logId();
  }
}
