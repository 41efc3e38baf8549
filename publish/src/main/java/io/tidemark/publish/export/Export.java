package io.tidemark.publish.export;

import io.tidemark.api.publish.Partitions;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.version.VersionChain;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowJson;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionView;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** A version's exact state at a position: one of its chains, rolled forward. */
public record Export(long version, VersionChain chain, long position) {
  /** How long a lost snapshot is given to be cut again. */
  private static final Duration REPLACEMENT = Duration.ofMinutes(1);

  private static final Duration POLL = Duration.ofMillis(500);

  public static Export at(long position, long head, Versions versions) {
    return at(position, head, null, versions);
  }

  /**
   * Finds a chain that ends at or before the position: the live version's if there is one, and
   * otherwise that of the version which was live when this very position was cut.
   *
   * @param cut the name of the one that is meant; null for any
   */
  public static Export at(long position, long head, @Nullable String cut, Versions versions) {
    Seam.check(Stamp.at(position), 0, head, Map.of());
    Published live =
        versions
            .history()
            .live()
            .orElseThrow(() ->
                new NotAllowedException(
                    "no_version",
                    "no version is live yet, so there are no rows: `tidemark log` has the changes"));
    return find(position, cut, versions)
        .orElseThrow(() ->
            new NotAllowedException(
                "state_gone",
                "no cut holds position %d, and version %d has no sound snapshot that old: take a new cut"
                    .formatted(position, live.number())));
  }

  /** As {@link #at} for any cut, but empty where that refuses. */
  public static Optional<Export> find(long position, VersionView versions) {
    return find(position, null, versions);
  }

  private static Optional<Export> find(long position, @Nullable String cut, VersionView versions) {
    Published live = versions.history().live().orElse(null);
    if (live == null) {
      return Optional.empty();
    }
    var found = new ArrayList<Export>();
    if (live.chain() != null) {
      found.add(new Export(live.number(), live.chain(), position));
    }
    for (Hold hold : versions.holds()) {
      boolean cutHere =
          hold.kind() == Hold.Kind.CUT
              && hold.position() == position
              && (cut == null || cut.equals(hold.name()));
      if (hold.chain() != null && (cutHere || hold.version() == live.number())) {
        found.add(new Export(hold.version(), hold.chain(), position));
      }
    }
    found.removeIf(export ->
        export.chain.last().position() > position
            || (export.version == live.number() && live.position() > position));
    // Damage has no say in the choice of the version, since an older one has other rows.
    long newest = found.stream().mapToLong(Export::version).max().orElse(0);
    return found.stream()
        .filter(export -> export.version == newest)
        .filter(export -> export.chain.manifests().stream().noneMatch(versions::isLost))
        .max(Comparator.comparingLong(export -> export.chain.snapshot().position()));
  }

  /** Writes the rows as JSON Lines. If the snapshot turns out to be lost, another takes over. */
  public void writeTo(OutputStream out, BuildSite site, Job job) throws IOException {
    var sent = new AtomicInteger();
    try {
      writeRest(sent, out, site, job);
    } catch (NotAllowedException e) {
      if (!e.code().equals(Versions.TABLE_LOST)) {
        throw e;
      }
      substitute(site.versions(), job).orElseThrow(() -> e).writeRest(sent, out, site, job);
    }
  }

  /** A fresh snapshot is cut at the head, so it serves only if nothing has been written since. */
  private Optional<Export> substitute(Versions versions, Job job) {
    long deadline = System.nanoTime() + REPLACEMENT.toNanos();
    while (true) {
      boolean idle = job.await(versions.sync()) == position;
      Optional<Export> other = find(position, versions).filter(found -> found.version == version);
      if (other.isPresent() || !idle || System.nanoTime() - deadline > 0) {
        return other;
      }
      job.check();
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** {@code sent} counts the partitions that are out. */
  private void writeRest(AtomicInteger sent, OutputStream out, BuildSite site, Job job)
      throws IOException {
    int first = sent.get();
    try (var table = new StoredChain(site, chain, Chunks.Fetch.TABLE, job);
        var _ = LogLease.forExport(site, chain.snapshot().position(), chain.manifests(), job)) {
      long time = table.timeAt(table.rollTo(position, job));
      site.workers()
          .eachPartition(
              job,
              "exporting",
              Partitions.COUNT - first,
              table.weight().copies(5),
              partition -> () -> lines(table.read(first + partition, null), time),
              lines -> {
                send(lines, out);
                sent.incrementAndGet();
              });
    }
  }

  private static ByteArrayOutputStream lines(Rows rows, long time) {
    rows.sweep(_ -> time);
    return lines(rows.all());
  }

  /** These rows as JSON Lines. */
  public static ByteArrayOutputStream lines(Collection<EncodedRow> rows) {
    var lines = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonStreams.generator(lines)) {
      for (EncodedRow row : rows) {
        RowJson.writeRow(json, row.array(), row.offset(), row.length());
        json.writeRaw('\n');
      }
    }
    return lines;
  }

  public static void send(ByteArrayOutputStream lines, OutputStream out) {
    try {
      lines.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
