package io.tidemark.client.scan;

import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import io.tidemark.client.scan.ScanWire.Outcome;
import io.tidemark.client.scan.ScanWire.Request;
import io.tidemark.client.scan.ScanWire.Summary;
import io.tidemark.core.Failures;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.HeldRow;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agent's side of its attached readers' scans. Safe on any thread. */
public final class ScanServer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(ScanServer.class);

  private static final int MOST_SCANS = 64;
  private static final int REQUEST_BYTES = 4096;
  private static final Duration RETRY = Duration.ofSeconds(1);

  private final Path folder;
  private final Path socket;
  private final Function<String, Scan> scanOfTable;
  private final Deque<AutoCloseable> listening = new ArrayDeque<>();
  private final Set<SocketChannel> readers = ConcurrentHashMap.newKeySet();
  private boolean warned;
  private boolean closed;

  /** Only the writer of the folder's tables may make one. */
  public ScanServer(Path folder, Function<String, Scan> scanOfTable) {
    this.folder = folder;
    this.scanOfTable = scanOfTable;
    socket = ScanWire.socketIn(folder);
  }

  /** Starts to listen, also if its socket has been deleted. Failing to costs only the scans. */
  public synchronized void keepListening() {
    if (closed || (!listening.isEmpty() && Files.exists(socket)) || !Files.exists(folder)) {
      return;
    }
    stopListening();
    try {
      Files.deleteIfExists(socket);
      var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
      listening.add(server);
      server.bind(UnixDomainSocketAddress.of(socket));
      openToReaders();
      Thread.ofPlatform().name("tidemark-scans").daemon().start(() -> accept(server));
      warned = false;
    } catch (IOException e) {
      stopListening();
      if (!warned) {
        log.warn("attached readers cannot scan, as {} cannot be made: {}", socket, e.toString());
      }
      warned = true;
    }
  }

  /** Connecting takes the right to write, which goes to the group if the umask lets it read. */
  private void openToReaders() throws IOException {
    Set<PosixFilePermission> rights = Files.getPosixFilePermissions(socket);
    if (rights.contains(GROUP_READ)) {
      rights.add(GROUP_WRITE);
    }
    rights.removeAll(Set.of(OTHERS_READ, OTHERS_WRITE));
    Files.setPosixFilePermissions(socket, rights);
  }

  private void accept(ServerSocketChannel server) {
    while (server.isOpen()) {
      try {
        admit(server.accept());
      } catch (IOException e) {
        LockSupport.parkNanos(server.isOpen() ? RETRY.toNanos() : 0);
      }
    }
  }

  /** Some past the limit get a thread, to be told of it. */
  private synchronized void admit(SocketChannel reader) throws IOException {
    if (closed || readers.size() >= 2 * MOST_SCANS) {
      reader.close();
    } else {
      readers.add(reader);
      Thread.ofPlatform().name("tidemark-scan").daemon().start(() -> serve(reader));
    }
  }

  private void serve(SocketChannel reader) {
    Scan scan = null;
    try (reader) {
      while (true) {
        Decoder request = ScanWire.receive(reader, REQUEST_BYTES);
        Encoder answer = new Encoder().constant(Outcome.DONE);
        try {
          if (scan == null) {
            scan = open(request);
            Summary.encode(scan, answer);
          } else {
            answer(scan, request, answer);
          }
        } catch (RuntimeException e) {
          answer.length(0).constant(Outcome.of(e)).string(Failures.describe(e));
        }
        ScanWire.send(reader, answer);
      }
    } catch (IOException e) {
      // The reader has closed its scan, or died.
    } finally {
      readers.remove(reader);
      if (scan != null) {
        scan.close();
      }
    }
  }

  private Scan open(Decoder request) {
    if (readers.size() > MOST_SCANS) {
      throw new NotReadyException("the agent has " + MOST_SCANS + " scans open already");
    }
    return scanOfTable.apply(request.format("request for a scan", ScanWire.FORMAT).string());
  }

  private static void answer(Scan scan, Decoder request, Encoder out) {
    switch (request.constant(Request.values())) {
      case READ -> {
        int shard = request.upTo(Shards.COUNT - 1);
        RowChunk chunk = scan.read(shard, shard + 1);
        out.raw(chunk.entries(), 0, chunk.length());
      }
      case HOLD -> {
        int shard = request.upTo(Shards.COUNT - 1);
        spell(scan.hold(shard, shard + 1).rows(), out);
      }
      case FIND -> spell(scan.find(List.of(request.bytes())), out);
      case HIDE_EXPIRED -> Summary.encode(scan.hideExpiredBy(request.varint()), out);
    }
  }

  private static void spell(List<HeldRow> rows, Encoder out) {
    rows.forEach(row -> row.spell(out.varint(row.length())));
  }

  private void stopListening() {
    Failures.closeAll(listening);
    listening.clear();
  }

  /** Ends all scans. The socket's file stays, as the next agent may have replaced it. */
  @Override
  public synchronized void close() {
    closed = true;
    listening.addAll(readers);
    stopListening();
  }
}
