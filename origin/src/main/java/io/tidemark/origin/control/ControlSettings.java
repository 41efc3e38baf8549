package io.tidemark.origin.control;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The pace of the leader's decisions.
 *
 * @param waveInterval how long the canaries, and then each wave, run before the next wave starts
 * @param patience how long a wave waits for subscribers that are heard from but do not switch
 * @param relaySilence after which a relay is no longer offered as a parent
 * @param rosterExpiry after which a silent node makes room in a roster that is full
 * @param snapshotFloorBytes less log than this never calls for a fresh snapshot
 * @param maxUnreadyPercent how many of a slice's hosts in a zone may be drained at once; 0 leaves
 *     that to the {@link DrainPilot}
 */
public record ControlSettings(
    Duration logRetention,
    Duration waveInterval,
    Duration patience,
    Duration relaySilence,
    Duration rosterExpiry,
    long snapshotFloorBytes,
    double maxUnreadyPercent) {
  public static ControlSettings of(Duration logRetention, Duration waveInterval) {
    Duration patience =
        Collections.max(List.of(Duration.ofMinutes(2), waveInterval.multipliedBy(10)));
    return new ControlSettings(
        logRetention,
        waveInterval,
        patience,
        Duration.ofSeconds(30),
        Duration.ofDays(7),
        32 << 20,
        0);
  }

  public ControlSettings withMaxUnready(double percent) {
    return new ControlSettings(
        logRetention,
        waveInterval,
        patience,
        relaySilence,
        rosterExpiry,
        snapshotFloorBytes,
        percent);
  }
}
