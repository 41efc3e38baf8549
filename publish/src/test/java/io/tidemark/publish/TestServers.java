package io.tidemark.publish;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.Slice;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.parts.ServerRows;
import io.tidemark.publish.remote.BuildService;
import io.tidemark.publish.remote.RemoteBuilders;
import io.tidemark.publish.upload.Intake;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;

/**
 * Table servers in this process, which share an origin's log, chunks and tables, and hear only
 * bytes from it.
 */
final class TestServers implements RemoteBuilders, ServerRows, AutoCloseable {
  /** None unless the table is to count as placed. */
  volatile List<Builder> builders = List.of();

  /** Servers that do not answer. */
  final Set<String> down = ConcurrentHashMap.newKeySet();

  private final TestOrigin origin;
  private final BuildService service;
  private final Map<Long, Scan> scans = new ConcurrentHashMap<>();
  private final AtomicLong pins = new AtomicLong();

  TestServers(TestOrigin origin, Path scratch) {
    this.origin = origin;
    service = new BuildService(this, scratch);
  }

  /** Divides the groups unevenly among so many. */
  void divideAmong(int count) {
    IntUnaryOperator start =
        server -> server + (Groups.COUNT - count) * server * server / (count * count);
    builders =
        IntStream.range(0, count)
            .mapToObj(i ->
                new Builder(
                    new Node("server-" + i, Role.TABLE_SERVER, "", "", "", "", Slice.WHOLE),
                    Groups.range(start.applyAsInt(i), start.applyAsInt(i + 1))))
            .toList();
  }

  Intake intake(String share) {
    return service.intake(share);
  }

  @Override
  public boolean isPlaced() {
    return !builders.isEmpty();
  }

  @Override
  public List<Builder> divide(Set<String> without) {
    return builders.stream()
        .map(each ->
            without.contains(each.server().name())
                ? new Builder(builders.getFirst().server(), each.groups())
                : each)
        .toList();
  }

  @Override
  public CompletableFuture<Pinned> pin(long version, List<Builder> readers) {
    return origin
        .scan(version, 0)
        .thenApply(scan -> {
          long id = pins.incrementAndGet();
          scans.put(id, scan);
          return new Pinned(
              id,
              scan.position(),
              scan.rows(),
              scan.rowBytes(),
              scan.shardDigests(),
              () -> scans.remove(id).close());
        });
  }

  @Override
  public InputStream call(Node server, byte[] message, boolean streams) throws IOException {
    if (down.contains(server.name())) {
      throw new IOException("connection refused");
    }
    Pipe pipe = Pipe.open();
    Thread.startVirtualThread(() -> {
      try (OutputStream out = Channels.newOutputStream(pipe.sink())) {
        service.serve(message, out);
      } catch (IOException e) {
        // The origin has hung up.
      }
    });
    return Channels.newInputStream(pipe.source());
  }

  @Override
  public Chunks chunks() {
    return origin.chunks;
  }

  @Override
  public Groups groups() {
    return Groups.ALL;
  }

  /** As on a real server, it lacks the changes of other shares' groups. */
  @Override
  public PartLog log(int part) {
    Groups own =
        builders.stream()
            .filter(builder -> builder.part() == part)
            .map(Builder::groups)
            .reduce(Groups.NONE, Groups::or);
    return new Excerpts(origin, new Selection(own, true));
  }

  @Override
  public Scan pinned(long pin, int shard) {
    return scans.get(pin);
  }

  private record Excerpts(TestOrigin origin, Selection own) implements PartLog {
    @Override
    public Catalog catalog() {
      return origin.catalog();
    }

    @Override
    public long head() {
      return origin.log.head();
    }

    @Override
    public Iterator<Batch> batches(long after, long through) {
      Iterator<Batch> whole = origin.log.batches(after, through);
      return StreamSupport.stream(Spliterators.spliteratorUnknownSize(whole, 0), false)
          .map(batch -> BatchIndex.of(batch).excerpt(own))
          .iterator();
    }
  }

  @Override
  public void close() {
    service.close();
  }
}
