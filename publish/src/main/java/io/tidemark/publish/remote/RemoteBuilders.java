package io.tidemark.publish.remote;

import io.tidemark.core.Node;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.control.Versions;
import io.tidemark.store.NotReadyException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The table servers of a placed table, as an origin has them build. Safe on any thread. */
public interface RemoteBuilders {

  boolean isPlaced();

  /**
   * Gives each group to one server that holds it, but none to those with these names.
   *
   * @throws NotReadyException if some group has no such server just now
   */
  List<Builder> divide(Set<String> without);

  /** As {@link Versions#scan} at the head, and each of these servers has pinned its groups. */
  CompletableFuture<Pinned> pin(long version, List<Builder> readers);

  /**
   * Has the server's {@link BuildService} serve a message, once. A read fails if that falls silent.
   *
   * @param streams whether the answer may be long, or be long in coming
   */
  InputStream call(Node server, byte[] message, boolean streams) throws IOException;
}
