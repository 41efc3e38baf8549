package io.tidemark.publish.remote;

import io.tidemark.core.Failures;
import io.tidemark.net.FileTrees;
import io.tidemark.origin.parts.ServerRows;
import io.tidemark.publish.upload.Intake;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import io.tidemark.store.NotReadyException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A table server's side of one table's builds and rollbacks. Safe on any thread. */
public final class BuildService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BuildService.class);

  /** The most that a message may take: the audit's keys, or a manifest. */
  public static final int MESSAGE_BYTES = 64 << 20;

  /** A share whose origin has not watched it for this long is dropped. */
  private static final Duration UNWATCHED = Duration.ofSeconds(20);

  private static final Duration EVENT_INTERVAL = Duration.ofMillis(250);
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(20);

  private final ServerRows server;
  private final Path scratch;

  private final Workers workers = Workers.forThisMachine();
  private final Map<String, HiredShare> shares = new ConcurrentHashMap<>();

  /** Starts with an empty scratch folder, which is for this class alone. */
  public BuildService(ServerRows server, Path scratch) {
    this.server = server;
    this.scratch = scratch;

    try {
      FileTrees.delete(scratch);
    } catch (IOException e) {
      LOG.warn("an earlier process's spills stay on the disk: {}", e.toString());
    }
  }

  /** Where a build's rows are taken; null unless it is open for them here. */
  public @Nullable Intake intake(String build) {
    return Optional.ofNullable(shares.get(build)).map(HiredShare::intake).orElse(null);
  }

  /** Answers an origin's message, and blocks until that is done or the origin has hung up. */
  public void serve(byte[] message, OutputStream out) throws IOException {
    BuildWire.Failure failure = null;
    try {
      switch (BuildWire.read(message)) {
        case BuildWire.Hire hire -> hire(hire);
        case BuildWire.Run run -> run(run, out);
        case BuildWire.Watch watch ->
            out.write(
                BuildWire.write(
                    new BuildWire.Event<>(share(watch).watch(watch), null, false, null)));
        case BuildWire.Answer answer -> share(answer).hear(answer);
        case BuildWire.Dismiss dismiss -> shares.remove(dismiss.share());
      }
    } catch (RuntimeException e) {
      LOG.debug("a step of a build failed", e);
      failure = BuildWire.Failure.of(e);
    }
    out.write(BuildWire.write(new BuildWire.Event<>(null, null, true, failure)));
  }

  private HiredShare share(BuildWire.Message message) {
    return Optional.ofNullable(shares.get(message.share()))
        .orElseThrow(
            () -> new NotReadyException("it has restarted, or has dropped its share of the build"));
  }

  private void hire(BuildWire.Hire hire) {
    if (hire.format() != BuildWire.FORMAT) {
      throw new NotReadyException("its release builds in another way than the origin's");
    }
    var share = new HiredShare(server, hire.groups(), scratch, workers);
    shares.put(hire.share(), share);
    Thread.ofPlatform().name("build-share").daemon().start(() -> tend(hire.share(), share));
  }

  private void tend(String build, HiredShare share) {
    try {
      while (share.equals(shares.get(build)) && share.silence().compareTo(UNWATCHED) < 0) {
        Optional.ofNullable(share.intake()).ifPresent(Intake::flush);
        LockSupport.parkNanos(FLUSH_INTERVAL.toNanos());
      }
    } catch (RuntimeException e) {
      LOG.warn("a share of a build is dropped: {}", Failures.describe(e));
    } finally {
      shares.remove(build, share);
      share.close();
    }
  }

  private void run(BuildWire.Run run, OutputStream out) throws IOException {
    HiredShare share = share(run);
    Job job = share.job.branch();
    var lines = new ResultQueue<byte[]>();
    var done = new CompletableFuture<Boolean>();
    lines.endWith(done);
    // Not a virtual thread: it computes for seconds, and would keep requests off a carrier.
    Thread.ofPlatform()
        .name("build-task")
        .daemon()
        .start(() -> {
          try {
            share.run(
                run,
                job,
                result ->
                    lines.put(
                        BuildWire.write(new BuildWire.Event<>(result, null, false, null)), job));
            done.complete(true);
          } catch (Exception | Error e) {
            done.completeExceptionally(e);
          }
        });
    try {
      var taken = new ArrayList<byte[]>();
      for (; lines.take(EVENT_INTERVAL, taken::add); taken.clear()) {
        out.write(
            taken.isEmpty()
                ? BuildWire.write(new BuildWire.Event<>(null, job.progress(), false, null))
                : taken.getFirst());
        out.flush();
      }
    } finally {
      job.cancel();
    }
  }

  @Override
  public void close() {
    shares.values().forEach(HiredShare::close);
    shares.clear();
    workers.close();
  }
}
