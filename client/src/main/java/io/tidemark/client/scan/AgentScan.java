package io.tidemark.client.scan;

import io.tidemark.client.scan.ScanWire.Outcome;
import io.tidemark.client.scan.ScanWire.Request;
import io.tidemark.client.scan.ScanWire.Summary;
import io.tidemark.core.Failures;
import io.tidemark.core.Limits;
import io.tidemark.core.RowChunk;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.HeldChunk;
import io.tidemark.core.row.HeldRow;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.ViewExpiredException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** An attached reader's scan, which its agent holds. It also expires when that agent stops. */
public final class AgentScan extends Scan {
  /** For one answer. The first waits until the agent has counted the rows that have expired. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final SocketChannel agent;
  private volatile Summary summary;

  private AgentScan(SocketChannel agent, Summary summary) {
    this.agent = agent;
    this.summary = summary;
  }

  /**
   * Has the agent of a shared folder pin a table's newest state.
   *
   * @throws NotReadyException if no agent answers, or it does not serve the table yet
   */
  public static Scan open(Path folder, String table) {
    Path socket = ScanWire.socketIn(folder);
    try {
      SocketChannel agent = SocketChannel.open(StandardProtocolFamily.UNIX);
      CompletableFuture<Void> done = closeUnlessDone(agent);
      try {
        agent.connect(UnixDomainSocketAddress.of(socket));
        Encoder request = new Encoder().u8(ScanWire.FORMAT).string(table);
        return new AgentScan(agent, Summary.decode(exchange(agent, request)));
      } catch (IOException | RuntimeException e) {
        close(agent);
        throw e;
      } finally {
        done.complete(null);
      }
    } catch (IOException e) {
      throw new NotReadyException(
          "a scan needs the agent, which does not answer at %s (%s); forEachRow needs none"
              .formatted(socket, Failures.describe(e)));
    }
  }

  /** A blocking channel has no timeout of its own. */
  private static CompletableFuture<Void> closeUnlessDone(SocketChannel agent) {
    var done = new CompletableFuture<Void>();
    var _ =
        done.orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete((_, timeout) -> {
              if (timeout != null) {
                close(agent);
              }
            });
    return done;
  }

  private static Decoder exchange(SocketChannel agent, Encoder request) throws IOException {
    ScanWire.send(agent, request);
    Decoder answer = ScanWire.receive(agent, Integer.MAX_VALUE);
    return answer.constant(Outcome.values()).orThrow(answer);
  }

  private synchronized Decoder ask(Encoder request) {
    CompletableFuture<Void> done = closeUnlessDone(agent);
    try {
      return exchange(agent, request);
    } catch (IOException e) {
      close();
      throw new ViewExpiredException("the scan was closed, or its agent has stopped answering");
    } catch (Error e) {
      close(); // Half an answer may be unread.
      throw e;
    } finally {
      done.complete(null);
    }
  }

  /** Asks for a shard at a time, which bounds the agent's heap. */
  @Override
  public RowChunk read(int firstShard, int endShard) {
    var entries = new Encoder();
    for (int shard = firstShard; shard < endShard; shard++) {
      entries.raw(ask(new Encoder().constant(Request.READ).varint(shard)).rest());
    }
    return new RowChunk(firstShard, endShard, entries.toBytes());
  }

  @Override
  public HeldChunk hold(int firstShard, int endShard) {
    var rows = new ArrayList<HeldRow>();
    for (int shard = firstShard; shard < endShard; shard++) {
      addRows(ask(new Encoder().constant(Request.HOLD).varint(shard)), rows);
    }
    return new HeldChunk(firstShard, endShard, rows);
  }

  @Override
  public List<HeldRow> find(Iterable<byte[]> keys) {
    var rows = new ArrayList<HeldRow>();
    for (byte[] key : keys) {
      if (key.length <= Limits.KEY_BYTES) {
        addRows(ask(new Encoder().constant(Request.FIND).bytes(key)), rows);
      }
    }
    return rows;
  }

  private static void addRows(Decoder answer, List<HeldRow> rows) {
    while (answer.hasMore()) {
      byte[] row = answer.bytes();
      rows.add(HeldRow.of(row, 0, row.length, null));
    }
  }

  @Override
  public Scan hideExpiredBy(long seconds) {
    summary = Summary.decode(ask(new Encoder().constant(Request.HIDE_EXPIRED).varint(seconds)));
    return this;
  }

  @Override
  public long version() {
    return summary.version();
  }

  @Override
  public long position() {
    return summary.position();
  }

  @Override
  public long time() {
    return summary.time();
  }

  @Override
  public long rows() {
    return summary.rows();
  }

  @Override
  public long rowBytes() {
    return summary.rowBytes();
  }

  @Override
  public Digest digest() {
    return summary.digest();
  }

  @Override
  public List<Digest> shardDigests() {
    return summary.shardDigests();
  }

  @Override
  public long shardBytes(int shard) {
    return summary.shardBytes().get(shard);
  }

  @Override
  public void close() {
    close(agent);
  }

  private static void close(SocketChannel agent) {
    try {
      agent.close();
    } catch (IOException e) {
      // The agent lets go of the scan all the same.
    }
  }
}
