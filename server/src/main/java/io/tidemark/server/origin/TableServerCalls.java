package io.tidemark.server.origin;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Node;
import io.tidemark.core.TableName;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.member.Origin;
import io.tidemark.publish.remote.RemoteBuilders;
import io.tidemark.server.routes.BuildRoutes;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An origin's way to the table servers that build one of its tables. */
final class TableServerCalls implements RemoteBuilders, AutoCloseable {
  /** A server that is at work says so four times a second. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Origin origin;
  private final TableName table;
  private final @Nullable Credentials credentials;

  /** Made at the first call, as most tables are not placed. */
  private @Nullable Origins client;

  TableServerCalls(Origin origin, TableName table, @Nullable Credentials credentials) {
    this.origin = origin;
    this.table = table;
    this.credentials = credentials;
  }

  @Override
  public boolean isPlaced() {
    return origin.rows().isPlaced();
  }

  @Override
  public List<Builder> divide(Set<String> without) {
    return origin.rows().builders(without);
  }

  @Override
  public CompletableFuture<Pinned> pin(long version, List<Builder> readers) {
    return origin.versions().pin(version, readers);
  }

  @Override
  public InputStream call(Node server, byte[] message, boolean streams) throws IOException {
    try {
      Call call =
          Call.post(BuildRoutes.PATH)
              .query("streams", streams)
              .json(message)
              .patience(PATIENCE)
              .retryFor(Duration.ZERO);
      Reply reply =
          Origins.onceTaken(PATIENCE, () -> client(server).openAt(URI.create(server.http()), call));
      return new FilterInputStream(reply.body()) {
        @Override
        public void close() {
          reply.close();
        }
      };
    } catch (UnavailableException | RefusedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private synchronized Origins client(Node any) {
    if (client == null) {
      client =
          new Origins(List.of(any.http()), credentials, Set.of(Grant.TABLE_SERVER)).table(table);
    }
    return client;
  }

  @Override
  public synchronized void close() {
    Optional.ofNullable(client).ifPresent(Origins::close);
  }
}
