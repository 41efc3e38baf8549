package io.tidemark.origin.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.net.Address;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Credentials;
import io.tidemark.node.http.HttpLimits;
import io.tidemark.node.http.HttpServer;
import io.tidemark.origin.ledger.ReplicatedState;
import io.tidemark.origin.writes.TableChecks;
import io.tidemark.server.routes.WriteRoutes;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.TableView;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One member on real sockets and files, with a real log and a replicated list of commands. */
final class TestMember implements AutoCloseable, ReplicatedState, TableChecks {
  final Consensus consensus;
  final OriginFeed feed;
  final List<String> commands = new CopyOnWriteArrayList<>();
  final List<Throwable> crashes = new CopyOnWriteArrayList<>();
  volatile long digestSalt;
  volatile boolean loading;

  private final Transport transport;
  private final HttpServer http;
  private final Bulk bulk;

  TestMember(
      ConsensusOptions options,
      Path folder,
      Credentials credentials,
      Faults faults,
      Predicate<String> ready)
      throws IOException {
    Node self = options.self();
    var disk = new FileDisk(folder);
    transport = new Transport(Address.parse(self.address()), credentials, crashes::add);
    http =
        new HttpServer(
            Address.parse(URI.create(self.http()).getAuthority()), null, 1, HttpLimits.defaults());
    bulk = new Bulk(transport.bulkEnv(), disk.folder("chunks"), self, BulkSettings.defaults());
    feed =
        new OriginFeed(
            transport.streamEnv(), disk.folder("log"), self, bulk, StreamSettings.defaults());
    var loops =
        new Consensus.Loops(
            faults.on(transport.newUrgentEnv("consensus")),
            transport.newUrgentEnv("checks"),
            transport.newEnv("heavy").loop());
    var highWater = new HighWater(loops.raft(), disk.folder("member"), disk.folder("chunks"));
    consensus =
        new Consensus(
            options, loops, faults.on(disk.folder("journal")), highWater, feed, this, this);
    new WriteRoutes(consensus).addTo(http);
    http.start();
    consensus.start(ready);
    transport.streamEnv().every(Duration.ofMillis(20), () -> announce(options));
  }

  /** Peers copy the log only from a feed that knows which log it holds. */
  private void announce(ConsensusOptions options) {
    UUID logId = consensus.logId();
    if (logId != null && feed.catalog() == null) {
      feed.catalog(new Catalog(logId, 1, List.of(options.self()), List.of(), 0, null, 0, 0));
    }
  }

  /** The keys of all changes in this member's log, which must pass its chain. */
  List<String> keys() {
    long head = consensus.head();
    feed.sync().join();
    var keys = new ArrayList<String>();
    long chain = Batch.FIRST_CHAIN;
    for (Iterator<Batch> batches = feed.batches(0, head); batches.hasNext(); ) {
      Batch batch = batches.next();
      assertThat(batch.after()).isEqualTo(keys.size());
      assertThat(batch.chainBefore()).isEqualTo(chain);
      chain = batch.chain();
      batch.changes().forEach(change -> keys.add(new String(change.key(), UTF_8)));
    }
    return keys;
  }

  <T> T onStream(Supplier<T> read) {
    return CompletableFuture.supplyAsync(read, transport.streamEnv().loop()).join();
  }

  @Override
  public byte[] apply(byte[] command, Context context) {
    commands.add(new String(command, UTF_8));
    return Long.toString(context.head()).getBytes(UTF_8);
  }

  @Override
  public byte[] snapshot() {
    return new Encoder().list(commands, (command, out) -> out.string(command)).toBytes();
  }

  @Override
  public void restore(byte[] snapshot) {
    commands.clear();
    commands.addAll(new Decoder(snapshot).list(Decoder::string));
  }

  @Override
  public long logAfter() {
    return 0;
  }

  @Override
  public List<StateDigest> digestsAt(long position) {
    return List.of(new StateDigest(1, position, new Digest(digestSalt, position)));
  }

  @Override
  public TableView liveView() {
    if (loading) {
      throw new NotReadyException("loading");
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    http.close();
    consensus.close().join();
    feed.close().join();
    bulk.close();
    transport.close();
    assertThat(crashes).isEmpty();
  }
}
