package io.tidemark.publish.merge;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Change;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.roll.Shortfall;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows as they were before the changes that a build lacks, and so before its job had a say. They
 * cost about as much as an export, so nothing is read until one is wanted. Safe on any thread.
 */
final class EarlierRows implements Closeable {
  /** How much of the log is read between two checks for a cancellation. */
  private static final long STEP = 1_000_000;

  /** How many changes are read before the stamp in the place of a stored table. */
  private static final long LOOK_BACK = 20_000_000;

  /** What the rows come from. */
  enum Kind {
    STORED,
    /** The log alone, which knows nothing of what builds or earlier changes gave a row. */
    LOGGED
  }

  private interface Reader {
    Rows read(int partition, Keys keys);
  }

  /** Some rows, and the Unix second of their position. */
  record Dated(Rows rows, long time) {}

  private record Stored(long version, VersionChain chain) {}

  private record Source(long position, Reader rows, LongSupplier time, Closeable files) {}

  private final RowSite site;
  private final Seam seam;
  private final Job job;
  private final Kind kind;
  private boolean opened;

  /** Whether the source is the live version, exactly at the stamp. */
  private volatile boolean exact;

  private @Nullable Source source;

  EarlierRows(RowSite site, Seam seam, Kind kind, Job job) {
    this.kind = kind;
    this.site = site;
    this.seam = seam;
    this.job = job;
  }

  /**
   * Shows each change at one of these positions with the row that it met, or null if it met none.
   * It skips those that are older than every stored table.
   */
  void visit(
      int partition,
      Keys keys,
      Shortfall.Stretch stretch,
      Set<Long> positions,
      BiConsumer<Logged, @Nullable EncodedRow> visitor) {
    Source from = positions.isEmpty() ? null : source();
    Rows rows = from == null ? null : unlessLost(from, partition, keys);
    if (from == null || rows == null) {
      return;
    }
    stretch.forEachPiece(piece -> {
      var waiting = new ArrayList<Change>();
      for (Logged logged : piece) {
        if (logged.position() > from.position()) {
          if (positions.contains(logged.position())) {
            rows.apply(waiting);
            waiting.clear();
            visitor.accept(logged, rows.get(EncodedRow.ofKey(logged.change().key())));
          }
          waiting.add(logged.change());
        }
      }
      rows.apply(waiting);
    });
  }

  /** The live version's rows as the stamp has them; null if no chain gives them any more. */
  @Nullable Dated atStamp(int partition, Keys keys, RollForward log) {
    Source from = keys.isEmpty() ? null : source();
    Rows rows = from == null || !exact ? null : unlessLost(from, partition, keys);
    if (from == null || rows == null) {
      return null;
    } else if (seam.last() > seam.first()) {
      log.stretch(partition, keys)
          .forEachPiece(piece ->
              rows.apply(
                  piece.stream()
                      .filter(one -> one.position() > from.position() && !seam.stamp().lacks(one))
                      .map(Logged::change)
                      .toList()));
    }
    return new Dated(rows, from.time().getAsLong());
  }

  /** A new table may be the cure for a lost one, so it must not wait for that. */
  private static @Nullable Rows unlessLost(Source from, int partition, Keys keys) {
    try {
      return from.rows().read(partition, keys);
    } catch (NotAllowedException e) {
      if (e.code().equals(Versions.TABLE_LOST)) {
        return null;
      }
      throw e;
    }
  }

  private synchronized @Nullable Source source() {
    if (!opened) {
      // The site's workers may all be waiting here.
      try (Workers own = Workers.forThisMachine()) {
        source = kind == Kind.STORED ? openStored(site.with(own)) : openLog(site.with(own));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      opened = true;
    }
    return source;
  }

  /** Whether {@link Kind#LOGGED} rows have had every change. */
  boolean logIsWhole() {
    return logStart() == 0;
  }

  private long logStart() {
    return Math.max(site.catalog().logAfter(), seam.first() - LOOK_BACK);
  }

  private Source openLog(RowSite own) throws IOException {
    var log = new RollForward(own, logStart());
    return rolled(
        new Source(seam.first(), log::alone, log::time, log),
        log.after(),
        to -> log.extend(to, new Job()));
  }

  private @Nullable Source openStored(RowSite own) throws IOException {
    VersionHistory history = site.versions().history();
    Stored chosen = chain(history).orElse(null);
    if (chosen == null) {
      return null;
    }
    VersionChain whole = chosen.chain();
    exact =
        whole.last().position() <= seam.first()
            && history.live().filter(live -> live.number() == chosen.version()).isPresent();
    long from = whole.snapshot().position();
    long position = Math.max(seam.first(), from);
    var start =
        new VersionChain(
            whole.snapshot(),
            whole.deltas().stream().takeWhile(delta -> delta.position() <= position).toList());
    var stored = new StoredChain(own, start, Chunks.Fetch.TABLE, job);
    return rolled(
        new Source(position, stored::read, () -> stored.timeAt(position), stored),
        from,
        to -> stored.rollTo(to, new Job()));
  }

  private Source rolled(Source fresh, long from, LongConsumer roller) throws IOException {
    try {
      for (long at = from; at < fresh.position(); at += STEP) {
        job.check();
        roller.accept(Math.min(at + STEP, fresh.position()));
      }
      return fresh;
    } catch (RuntimeException e) {
      fresh.files().close();
      throw e;
    }
  }

  /**
   * The first chain that starts before all that the build lacks, or else the one that starts
   * earliest. Each is of a version that has been live.
   */
  private Optional<Stored> chain(VersionHistory history) {
    long live = history.live().map(Published::number).orElse(0L);
    List<Long> builds = history.ancestry(live).stream().map(Published::number).toList();
    // A rollback has the rows of the build that it restored, and can outlast that one's chain.
    Stream<Published> versions =
        history.all().reversed().stream()
            .filter(version -> version.number() <= live)
            .filter(version ->
                builds.contains(history.buildBehind(version.number())) || version.number() == live);
    List<Hold> cuts =
        site.versions().holds().stream()
            .filter(hold -> hold.kind() == Hold.Kind.CUT)
            .sorted(Comparator.comparingLong(Hold::version).reversed())
            .toList();
    long cutVersion =
        cuts.stream()
            .filter(cut -> cut.position() == seam.stamp().at() && cut.position() <= seam.first())
            .mapToLong(Hold::version)
            .max()
            .orElse(0);
    return Stream.concat(
            versions
                .filter(version -> version.number() >= cutVersion)
                .flatMap(version -> ifSound(version.number(), version.chain())),
            cuts.stream().flatMap(cut -> ifSound(cut.version(), cut.chain())))
        .min(
            Comparator.comparingLong(
                each -> Math.max(seam.first(), each.chain().snapshot().position())));
  }

  private Stream<Stored> ifSound(long version, @Nullable VersionChain chain) {
    return chain == null || chain.manifests().stream().anyMatch(site.versions()::isLost)
        ? Stream.empty()
        : Stream.of(new Stored(version, chain));
  }

  @Override
  public synchronized void close() throws IOException {
    if (source != null) {
      source.files().close();
    }
  }
}
