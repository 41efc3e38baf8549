package io.tidemark.publish.past;

import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Past;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.work.Job;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The past as one reader finds it, with a hold on the chains that it reads. */
public final class HeldPast implements AutoCloseable {
  private final Times times;
  private final LogLease lease;

  private HeldPast(Times times, LogLease lease) {
    this.times = times;
    this.lease = lease;
  }

  /** For a reader of all that is kept. */
  public static HeldPast all(BuildSite site, LongSupplier unixMillis, Job job) {
    return of(site, unixMillis, job, Times::eras);
  }

  /** For a reader of the table at one time. Refuses a time that is not kept. */
  public static HeldPast at(long time, BuildSite site, LongSupplier unixMillis, Job job) {
    return of(
        site,
        unixMillis,
        job,
        times -> List.of(times.eras().get(times.eraAt(times.checked(time)))));
  }

  private static HeldPast of(
      BuildSite site, LongSupplier unixMillis, Job job, Function<Times, List<Past.Era>> read) {
    for (int attempt = 1; ; attempt++) {
      Times times = Times.of(site, unixMillis, job);
      List<VersionChain> chains = read.apply(times).stream().map(Past.Era::chain).toList();
      try {
        return new HeldPast(times, LogLease.forChains(site, chains, job));
      } catch (NotAllowedException e) {
        // The past was shortened just now.
        if (attempt == LogLease.ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  public Times times() {
    return times;
  }

  @Override
  public void close() {
    lease.close();
  }
}
