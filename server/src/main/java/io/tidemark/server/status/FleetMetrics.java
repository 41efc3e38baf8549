package io.tidemark.server.status;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.core.Restriction;
import io.tidemark.node.Metrics;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Published;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fleet's status as metrics. No series is per subscriber, so their number stays small. */
public final class FleetMetrics {
  private static final long REUSE_NANOS = Duration.ofMillis(200).toNanos();

  private static final StatusAssembler.Query EVERYONE =
      new StatusAssembler.Query(
          Integer.MAX_VALUE,
          StatusAssembler.Query.TOTALS.maxVersionAge(),
          StatusAssembler.Query.TOTALS.maxSourceSilence());

  private final StatusAssembler observer;
  private Optional<FleetStatus> status = Optional.empty();
  private long statusNanos;

  public FleetMetrics(StatusAssembler observer) {
    this.observer = observer;
  }

  public void register(Metrics metrics) {
    metrics.gauge(
        "origin_in_touch",
        "1 while this origin's ticks are being committed.",
        () -> observer.watch().current() ? 1 : 0);
    gauge(
        metrics,
        "fleet_verdict",
        "0 ok, 1 warning, 2 critical.",
        fleet -> fleet.verdict().ordinal());
    labelled(
        metrics,
        "fleet_subscribers",
        "Subscribers in each state.",
        "state",
        fleet -> fleet.totals().states());
    labelled(
        metrics,
        "fleet_relays",
        "Relays in each state.",
        "state",
        fleet -> Census.totals(fleet.relays()).states());
    labelled(
        metrics,
        "fleet_problem_nodes",
        "Nodes of each role that are heard from and have a problem.",
        "role",
        fleet ->
            Map.of(
                "origin",
                fleet.origins().stream().filter(origin -> !origin.reason().isEmpty()).count(),
                "relay",
                troubled(fleet.relays()),
                "subscriber",
                troubled(fleet.subscribers())));
    gauge(
        metrics,
        "fleet_outdated_subscribers",
        "Subscribers left on an old version.",
        fleet -> fleet.totals().outdated());
    labelled(
        metrics,
        "fleet_staleness_seconds",
        "The log's part of staleness, as the subscribers last reported it; +Inf when unknown.",
        "rank",
        fleet -> spread(fleet.totals().reportedMs()));
    gauge(
        metrics,
        "fleet_ready_origins",
        "Origins that this one knows to be ready.",
        fleet -> fleet.origins().stream().filter(origin -> origin.state().equals("ready")).count());
    gauge(metrics, "fleet_origins", "Origins in the cluster.", fleet -> fleet.origins().size());
    labelled(metrics, "fleet_nodes", "Nodes on each release.", "release", FleetStatus::releases);
    gauge(
        metrics,
        "fleet_certificate_expiry_timestamp_seconds",
        "When the first certificate of any node expires; +Inf without TLS.",
        fleet ->
            fleet.firstExpiry() == null
                ? Double.POSITIVE_INFINITY
                : fleet.firstExpiry().at().getEpochSecond());
    gauge(
        metrics,
        "fleet_expiring_certificates",
        "Nodes whose certificate should have been renewed.",
        FleetStatus::expiringCertificates);
    gauge(
        metrics,
        "live_version",
        "The live version; 0 before the first publish.",
        FleetStatus::version);
    gauge(
        metrics,
        "version_age_seconds",
        "Time since the live table was published; NaN while its builds are frozen.",
        fleet ->
            fleet.versionAgeMs() == null || restricted(fleet, Restriction.Kind.BUILDS) > 0
                ? Double.NaN
                : fleet.versionAgeMs() / 1e3);
    gauge(
        metrics,
        "table_size_bytes",
        "What the table takes of a host that holds it whole.",
        fleet -> orNaN(fleet.tables().getFirst().sizeBytes()));
    gauge(
        metrics,
        "table_max_size_bytes",
        "Its limit; NaN if it has none.",
        fleet ->
            orNaN(
                Optional.ofNullable(
                        Restriction.find(
                            fleet.tables().getFirst().restrictions(), Restriction.Kind.SIZE))
                    .map(Restriction::maxBytes)
                    .orElse(null)));
    gauge(
        metrics,
        "fleet_short_of_memory_subscribers",
        "Subscribers with under a fifth of their memory cap left.",
        fleet -> fleet.tables().getFirst().shortOfMemory());
    labelled(
        metrics,
        "restrictions",
        "The blocks, freezes and limits of size in force.",
        "kind",
        fleet ->
            Stream.of(Restriction.Kind.values())
                .collect(
                    Collectors.toMap(Restriction.Kind::toString, kind -> restricted(fleet, kind))));
    labelled(
        metrics,
        "source_silence_seconds",
        "Time since each source last wrote, but for those of continuous feeds.",
        "source",
        fleet ->
            FleetStatus.unproved(fleet.sources(), fleet.feeds()).stream()
                .collect(
                    Collectors.toMap(FleetStatus.Source::name, source -> source.silentMs() / 1e3)));
    gauge(
        metrics,
        "set_aside_records",
        "Records that feeds could not use, and that wait to be replayed or dismissed.",
        fleet -> fleet.sources().stream().mapToLong(FleetStatus.Source::unresolved).sum());
    labelled(
        metrics,
        "feed_lag_seconds",
        "How far each continuous feed may be behind; +Inf when unknown.",
        "feed",
        fleet ->
            fleet.feeds().stream()
                .collect(Collectors.toMap(FleetStatus.Feed::name, feed -> seconds(feed.lagMs()))));
    gauge(
        metrics,
        "rollout_serving_subscribers",
        "Subscribers on the version that is, or was last, rolled out.",
        fleet -> fleet.rollout() == null ? 0 : fleet.rollout().serving());
    metrics.gauge(
        "rollout_age_seconds",
        "Time since the rollout in progress began; 0 if there is none.",
        () ->
            observer
                .state()
                .control()
                .releases()
                .rolling()
                .map(version -> (observer.wallMillis().getAsLong() - version.statusMillis()) / 1e3)
                .orElse(0.0));
    metrics.gauge(
        "last_build_stopped",
        "1 if the newest build was vetoed, or rolled back during its rollout.",
        () -> lastBuildStopped() ? 1 : 0);
    metrics.gauge(
        "erasure_delays",
        "Things that keep erased rows on the disks for too long, or are going to.",
        () -> observer.erasureDelays(observer.state().control()).all().size());
    metrics.gauge(
        "holds",
        "Holds on the log, by kind.",
        "kind",
        () ->
            observer.state().control().holds().all().stream()
                .map(Hold::kind)
                .collect(
                    Collectors.groupingBy(
                        kind -> kind.name().toLowerCase(Locale.ROOT), Collectors.counting())));
  }

  private static double orNaN(@Nullable Long bytes) {
    return bytes == null ? Double.NaN : bytes;
  }

  private static long restricted(FleetStatus fleet, Restriction.Kind kind) {
    return fleet.tables().getFirst().restrictions().stream()
        .filter(each -> each.kind() == kind)
        .count();
  }

  private boolean lastBuildStopped() {
    return observer.state().control().history().all().reversed().stream()
        .filter(version -> version.terms().rollbackOf() == 0)
        .findFirst()
        .map(Published::status)
        .filter(Published.Status::stopped)
        .isPresent();
  }

  private static Map<String, Double> spread(FleetStatus.@Nullable Spread millis) {
    return millis == null
        ? Map.of()
        : Map.of(
            "p50",
            seconds(millis.p50()),
            "p99",
            seconds(millis.p99()),
            "max",
            seconds(millis.max()));
  }

  private static double seconds(@Nullable Long millis) {
    return millis == null ? Double.POSITIVE_INFINITY : millis / 1e3;
  }

  private static long troubled(List<FleetStatus.Member> members) {
    return members.stream()
        .filter(
            member -> !member.state().equals(FleetStatus.SILENT) && !member.problems().isEmpty())
        .count();
  }

  private void gauge(
      Metrics metrics, String name, String help, ToDoubleFunction<FleetStatus> value) {
    metrics.gauge(name, help, () -> status().map(value::applyAsDouble).orElse(Double.NaN));
  }

  private void labelled(
      Metrics metrics,
      String name,
      String help,
      String label,
      Function<FleetStatus, Map<String, ? extends Number>> values) {
    metrics.gauge(
        name,
        help,
        label,
        () -> status().isEmpty() ? Map.of() : values.apply(status().orElseThrow()));
  }

  /** The metrics of one scrape share one pass over the fleet. */
  private synchronized Optional<FleetStatus> status() {
    long now = System.nanoTime();
    if (status.isEmpty() || now - statusNanos > REUSE_NANOS) {
      status = observer.status(EVERYONE);
      statusNanos = now;
    }
    return status;
  }
}
