package io.tidemark.publish.merge;

import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Published;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.merge.EarlierRows.Dated;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Versions' rows at the last links of their chains, which is where they were published unless they
 * have been stored afresh. Nothing is read until a row is wanted. Safe on any thread.
 */
final class PastVersions implements Closeable {
  private record Opened(StoredChain rows, long time) {}

  private final RowSite site;
  private final Job job;
  private final Map<Long, Optional<Opened>> opened = new HashMap<>();

  PastVersions(RowSite site, Job job) {
    this.site = site;
    this.job = job;
  }

  /** Empty if the version is no longer stored. */
  Optional<Dated> read(long version, int partition, Keys keys) {
    return opened(version).map(one -> new Dated(one.rows.read(partition, keys), one.time));
  }

  private synchronized Optional<Opened> opened(long version) {
    return opened.computeIfAbsent(
        version,
        _ ->
            site.versions()
                .history()
                .get(version)
                .map(Published::chain)
                .filter(_ -> !site.versions().hasLostChain(version))
                .map(this::open));
  }

  private Opened open(VersionChain chain) {
    long position = chain.last().position();
    // The site's workers may all be waiting here.
    try (Workers own = Workers.forThisMachine()) {
      var stored = StoredChain.at(site.with(own), chain, position, job);
      long time = stored.timeAt(position);
      return new Opened(stored, time == 0 ? Long.MAX_VALUE : time);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (Opened one : opened.values().stream().flatMap(Optional::stream).toList()) {
      one.rows.close();
    }
  }
}
