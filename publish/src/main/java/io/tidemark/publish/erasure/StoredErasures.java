package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureEvent;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.api.write.Copy;
import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Batch;
import io.tidemark.core.BatchId;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.Shipment;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.work.Job;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads and replaces the origins' list of erased keys, which lies in chunks under a manifest. */
public record StoredErasures(BuildSite site, Job job) {
  private static final int CHUNK_BYTES = 1 << 20;

  /**
   * The list at a position that this origin has applied, or at a later one if the stored list has
   * passed it. The caller keeps the log held.
   */
  public ErasureList at(long position) {
    return at(site.erasures().state(), position, _ -> {});
  }

  /** The same from a given state. The consumer gets the erased keys that only the log had. */
  public ErasureList at(Erasures state, long position, Consumer<byte[]> unlisted) {
    return advanced(
        site, job, stored(state, site, job), state.listedAt(), state, position, unlisted);
  }

  /** The same for the keys of a site's groups. Its history takes the log of them all. */
  public static ErasureList keysAt(long position, RowSite site, Job job) {
    Erasures state = site.erased();
    return advanced(
        site, job, stored(state, site, job), state.listedAt(), state, position, _ -> {});
  }

  private static ErasureList stored(Erasures state, RowSite site, Job job) {
    Transfer stored = state.list();
    return stored == null
        ? ErasureList.empty(site.catalog().logId())
        : read(stored.manifest(), site, job);
  }

  /** An earlier list of this history, carried to a position by the log, which must be held. */
  public ErasureList carriedOn(
      ErasureList earlier, Erasures state, long position, Consumer<byte[]> unlisted) {
    ErasureList list = advanced(site, job, earlier, earlier.position(), state, position, unlisted);
    return watchedAfter(earlier.position(), list, state);
  }

  private ErasureList watchedAfter(long after, ErasureList list, Erasures state) {
    var watcher = new Watcher(site, job);
    return Math.min(list.position(), state.last()) > after
        ? watcher.watch(list, after)
        : watcher.watchBacklogs(list);
  }

  private static ErasureList advanced(
      RowSite site,
      Job job,
      ErasureList list,
      long after,
      Erasures state,
      long position,
      Consumer<byte[]> unlisted) {
    long through = Math.min(position, state.last());
    var updates = new ArrayList<ErasureList.Entry>();
    var events = new ArrayList<ErasureEvent>();
    site.workers()
        .eachStretch(
            job,
            site.log(),
            after,
            through,
            batches -> find(batches, after, through, list.hasher(), site.groups().isAll()),
            found -> {
              updates.addAll(found.updates());
              events.addAll(found.events());
              found.keys().forEach(unlisted);
            });
    return list.with(updates, Math.max(position, after)).with(list.erasureHistory().plus(events));
  }

  /** The same for a list that is stored or backed up, which a restore must be able to go by. */
  public ErasureList watched(Erasures state, long position, Consumer<byte[]> unlisted) {
    return watchedAfter(state.listedAt(), at(state, position, unlisted), state);
  }

  private record Found(
      List<ErasureList.Entry> updates, List<byte[]> keys, List<ErasureEvent> events) {}

  private static Found find(
      List<Batch> batches, long after, long through, KeyHash.Hasher hasher, boolean whole) {
    var found = new Found(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    Consumer<Logged> note =
        logged -> {
          Change change = logged.change();
          if (change.op().isListed()) {
            boolean erases = change.op() == Change.Op.ERASE;
            long position = erases ? logged.position() : ErasureList.NOT_ERASED;
            found.updates().add(new ErasureList.Entry(hasher.of(change.key()), position));
            if (erases) {
              found.keys().add(change.key());
            }
          }
        };
    for (Batch batch : batches) {
      int before = found.updates().size();
      Logged.forEach(batch, after, through, note);
      if (whole && found.updates().size() > before) {
        found.events().addAll(events(batch));
      }
    }
    return found;
  }

  /** See {@link ErasureEvent#followed}. */
  public static long followed(Batch.Contents contents) {
    return contents.stated().sources().stream()
        .filter(source -> source.name().equals(Copy.SOURCE))
        .mapToLong(Cursors.Source::offset)
        .findAny()
        .orElse(ErasureEvent.NOT_COPIED);
  }

  private static List<ErasureEvent> events(Batch batch) {
    Batch.Contents contents = batch.contents();
    long followed = followed(contents);
    var events = new ArrayList<ErasureEvent>();
    long after = batch.after();
    for (Write write : contents.writes()) {
      int count = write.changes().size();
      if (Write.anyErasure(List.of(write))) {
        events.add(
            new ErasureEvent(after, after + count, batch.through(), BatchId.of(batch), followed));
      }
      after += count;
    }
    return events;
  }

  private static ErasureList read(ChunkId manifest, RowSite site, Job job) {
    try (Download download = site.chunks().fetch(manifest, Chunks.Fetch.TABLE, _ -> true)) {
      List<ByteArrayInputStream> pieces =
          job.awaitPartOf(manifest, site.versions(), download.manifest()).chunks().stream()
              .map(_ -> job.awaitPartOf(manifest, site.versions(), download.next()).orElseThrow())
              .sorted(Comparator.comparingLong(piece -> piece.chunk().from()))
              .map(piece -> new ByteArrayInputStream(piece.bytes()))
              .toList();
      return ErasureList.read(new SequenceInputStream(Collections.enumeration(pieces)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes a list durable on a majority, and puts it in force unless a newer one is. */
  public void replace(ErasureList list) throws IOException {
    replace(list, false);
  }

  public void replace(ErasureList list, boolean repairs) throws IOException {
    try (Chunks.Writer writer = site.chunks().write()) {
      var cutter = new Cutter(writer);
      list.writeTo(cutter);
      cutter.cut();
      var manifest = new Manifest(null, cutter.chunks);
      var transfer = new Transfer(writer.finish(manifest), 0, list.position(), manifest.bytes());
      job.await(
          site.versions()
              .replicate(Shipment.draw(new SecureRandom()), List.of(transfer.manifest())));
      CompletableFuture<?> listed =
          repairs
              ? site.erasures().relist(transfer, list.size())
              : site.erasures().list(transfer, list.size());
      job.await(listed);
    }
  }

  /** Cuts a stream into chunks, each of which says what range of its bytes it holds. */
  private static final class Cutter extends OutputStream {
    private final Chunks.Writer writer;
    private final ByteArrayOutputStream next = new ByteArrayOutputStream();
    private final List<Manifest.Chunk> chunks = new ArrayList<>();

    Cutter(Chunks.Writer writer) {
      this.writer = writer;
    }

    @Override
    public void write(int value) {
      next.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (next.size() >= CHUNK_BYTES) {
        cut();
      }
      next.write(bytes, offset, length);
    }

    void cut() throws IOException {
      byte[] bytes = next.toByteArray();
      long from = chunks.isEmpty() ? 0 : chunks.getLast().to();
      chunks.add(
          new Manifest.Chunk(
              ChunkId.of(bytes), bytes.length, bytes.length, from, from + bytes.length));
      writer.add(chunks.getLast(), bytes);
      next.reset();
    }
  }
}
