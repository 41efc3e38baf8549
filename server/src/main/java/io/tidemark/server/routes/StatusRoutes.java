package io.tidemark.server.routes;

import io.tidemark.api.status.VersionList;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Published;
import io.tidemark.server.status.ClusterStatus;
import io.tidemark.server.status.FreshnessHistory;
import io.tidemark.server.status.Rollouts;
import io.tidemark.server.status.StatusAssembler;
import io.tidemark.server.status.VersionLists;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * The routes that show the fleet and its versions.
 *
 * @param others the named tables, which the verdict covers unless the request asks for one alone
 */
public record StatusRoutes(
    StatusAssembler observer,
    FreshnessHistory timeline,
    CommandSender proposer,
    Supplier<List<StatusAssembler>> others) {
  public void register(HttpServer http) {
    http.get("/v1/fleet", Permission.OBSERVE, this::fleet);
    http.get(
        "/v1/fleet/timeline",
        Permission.OBSERVE,
        _ -> Response.json(Map.of("samples", timeline.samples())));
    http.get("/v1/versions", Permission.OBSERVE, this::versions);
    http.get("/v1/rollout", Permission.OBSERVE, this::rollout);
  }

  /** Those that poll for the last few do not wait for a commit. */
  private Response versions(Request request) {
    ControlAnswers.await(proposer.sync());
    boolean committing =
        request.query("last") == null
            && !new PendingCommits(observer.state(), proposer, observer.wallMillis()).settle();
    List<VersionList.Entry> all =
        VersionLists.of(
            observer.state().control().history(),
            observer.table().builds() ? null : observer.table().figures().orElse(null));
    int last = Math.clamp(request.queryLong("last", all.size()), 0, all.size());
    var now = Instant.ofEpochMilli(observer.wallMillis().getAsLong());
    return Response.json(
        new VersionList(all.subList(all.size() - last, all.size()), now, committing));
  }

  /** Answers without a majority too, unless asked not to: that is when it is needed most. */
  private Response fleet(Request request) {
    StatusAssembler.Query defaults = StatusAssembler.Query.TOTALS;
    boolean all = request.query("table") == null || request.queryFlag("others");
    var query =
        new StatusAssembler.Query(
            Math.clamp(request.queryLong("worst", Integer.MAX_VALUE), 0, Integer.MAX_VALUE),
            Duration.ofMillis(
                request.queryLong("max_version_age_ms", defaults.maxVersionAge().toMillis())),
            Duration.ofMillis(
                request.queryLong("max_source_silence_ms", defaults.maxSourceSilence().toMillis())),
            table -> all && request.mayUse(table));
    List<StatusAssembler> covered =
        !all
            ? List.of()
            : others.get().stream()
                .filter(other -> !other.table().name().equals(observer.table().name()))
                .filter(other -> request.mayUse(other.table().name()))
                .sorted(Comparator.comparing(other -> other.table().name()))
                .toList();
    if (request.queryFlag("current")
        && !(observer.informed() && covered.stream().allMatch(StatusAssembler::informed))) {
      throw ApiException.unavailable(
          "this origin has only just started, or is cut off from the others");
    }
    return Response.json(
        ClusterStatus.of(observer, covered, query)
            .orElseThrow(
                () -> ApiException.unavailable("this origin has not joined its cluster yet")));
  }

  private Response rollout(Request request) {
    ControlState.Applied applied = synced();
    UUID logId = Objects.requireNonNull(applied.catalog()).logId();
    Optional<Published> version =
        request.query("version") == null
            ? Rollouts.newest(applied.control())
            : applied.control().history().get(request.queryLong("version"));
    return Response.json(
        Rollouts.status(
            version.orElseThrow(() ->
                new ApiException(
                    404,
                    "no_such_version",
                    applied.control().history().all().isEmpty()
                        ? "no table has been published yet"
                        : "there is no such version")),
            applied.control(),
            logId,
            observer.watch().survey(),
            observer.settings().waveInterval()));
  }

  private ControlState.Applied synced() {
    ControlAnswers.await(proposer.sync());
    return observer.state().applied();
  }
}
