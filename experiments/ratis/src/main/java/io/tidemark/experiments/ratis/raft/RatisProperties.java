package io.tidemark.experiments.ratis.raft;

import io.tidemark.core.Limits;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Ratis's defaults are changed, and why. */
final class RatisProperties {
  static final SizeInBytes ENTRY_LIMIT = SizeInBytes.valueOf(Limits.BATCH_BYTES);

  /** Held, because the JDK forgets the level of a logger that nobody refers to. */
  private static final Logger GRPC_LOG = Logger.getLogger("org.apache.ratis.thirdparty");

  static {
    GRPC_LOG.setLevel(Level.SEVERE);
    // gRPC's shared threads are used, as Ratis's own would add two seconds to every shutdown.
    System.setProperty("org.apache.ratis.thirdparty.io.netty.eventLoopThreads", "4");
    // Otherwise a port in use would end the process from inside the library.
    ExitUtils.disableSystemExit();
  }

  private RatisProperties() {}

  static RaftProperties of(RaftSettings settings) {
    var properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(settings.folder().toFile()));
    elections(properties);
    log(properties, settings.snapshotBytes());
    network(properties, settings);
    // The ledger drops retries, so Ratis need not hold every answer for a minute.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1000));
    return properties;
  }

  private static void elections(RaftProperties properties) {
    // A follower gives pre-votes after this much silence, and an idle leader beats twice as often.
    Rpc.setTimeoutMin(properties, millis(Suspicion.MIN_PATIENCE - 2 * Suspicion.LOOK_EVERY));
    // LeaderWatch starts most elections. Ratis's own timer is drawn from a wide range, so that it
    // seldom fires in a short stall and a round of voting can outlast a slow disk.
    Rpc.setTimeoutMax(properties, millis(1000));
    Rpc.setFirstElectionTimeoutMin(properties, millis(250));
    Rpc.setFirstElectionTimeoutMax(properties, millis(450));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(1000));
    // A pause costs time and nothing else, so it is no reason to shut down.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
  }

  private static void log(RaftProperties properties, long snapshotBytes) {
    Log.Appender.setBufferByteLimit(properties, ENTRY_LIMIT);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(ENTRY_LIMIT.getSize() + 1024));
    Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
    Log.Appender.setRetryPolicy(properties, "1ms,10, 100ms,1000000000");
    // A follower would otherwise queue its appends. In that queue they can change places, a resent
    // one is acknowledged without being stored, and one failure fails all later ones.
    Log.setAppendEntriesComposeEnabled(properties, false);
    // These would add a synced entry for every commit.
    Log.setLogMetadataEnabled(properties, false);
    long segmentBytes = snapshotBytes / 4;
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(Math.min(segmentBytes, 1 << 20)));
    // Bounded by bytes alone, as each term starts a segment, however small.
    Log.setSegmentCacheNumMax(properties, 10_000);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("64MB"));
    // A dead member must not fill the disks of the living.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    // A loss of power can tear the last entry. RaftFolder has dealt with any other damage by now.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
  }

  private static void network(RaftProperties properties, RaftSettings settings) {
    RaftConfigKeys.Rpc.setType(properties, new PromptGrpc());
    GrpcConfigKeys.Server.setHost(properties, settings.listen().host());
    GrpcConfigKeys.Server.setPort(properties, settings.listen().port());
    GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf("8MB"));
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
