package io.tidemark.server.origin;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.node.NodeOptions;
import io.tidemark.origin.consensus.ConsensusOptions;
import io.tidemark.origin.control.ControlSettings;
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Set;

/**
 * What an origin is told beside its {@link io.tidemark.node.NodeOptions}.
 *
 * @param peers each member's name and listening address, this one's included; empty for a cluster
 *     of one
 * @param startWithout members that are known to be dead, each as {@code NAME@TERM}
 * @param readdress where to dial in place of an address in the log
 * @param diskReserveBytes writes are refused unless a majority of origins has this much free
 * @param awaitRestore whether an empty cluster takes no writes until it has been seeded
 * @param preferredLeader whether it asks for the lead whenever it is fit for it
 * @param maxDowntime the longest outage that a lone origin takes the word of a clock that is not
 *     synchronised for; zero if it is not given
 * @param maxUnreadyPercent see {@link ControlSettings}
 */
public record OriginOptions(
    Map<String, String> peers,
    Set<String> startWithout,
    Map<String, String> readdress,
    int maxWriters,
    long diskReserveBytes,
    Duration logRetention,
    Duration waveInterval,
    BulkSettings bulk,
    boolean awaitRestore,
    boolean preferredLeader,
    Duration maxDowntime,
    double maxUnreadyPercent) {
  public static final Duration DEFAULT_LOG_RETENTION = Duration.ofDays(2);
  public static final Duration DEFAULT_WAVE_INTERVAL = Duration.ofSeconds(30);

  public static OriginOptions of(Map<String, String> peers) {
    return new OriginOptions(
        peers,
        Set.of(),
        Map.of(),
        ConsensusOptions.DEFAULT_MAX_WRITERS,
        ConsensusOptions.DEFAULT_RESERVE_BYTES,
        DEFAULT_LOG_RETENTION,
        DEFAULT_WAVE_INTERVAL,
        BulkSettings.defaults(),
        false,
        false,
        Duration.ZERO,
        0);
  }

  ControlSettings control() {
    return ControlSettings.of(logRetention, waveInterval).withMaxUnready(maxUnreadyPercent);
  }

  /** A machine that serves only itself has no other clock to be wrong against. */
  Duration believedDowntime(NodeOptions node) throws UnknownHostException {
    return maxDowntime.isZero() && node.listen().isLoopback() && node.http().isLoopback()
        ? ChronoUnit.FOREVER.getDuration()
        : maxDowntime;
  }

  public OriginOptions withTimes(Duration retention, Duration interval) {
    return new OriginOptions(
        peers,
        startWithout,
        readdress,
        maxWriters,
        diskReserveBytes,
        retention,
        interval,
        bulk,
        awaitRestore,
        preferredLeader,
        maxDowntime,
        maxUnreadyPercent);
  }
}
